package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.TreeMap;

/**
 * <b>Room that a full lane keeps for batches that are much smaller than the others.</b> A large batch overdraws the
 * {@link BacklogLimit} for seconds, and the next one takes the room as soon as there is any. Without a reserve, a producer
 * of small batches would get in only by luck.
 */
final class Reserve {
    private final AdmissionTuning tuning;
    private final TreeMap<Long, Long> usedByStamp = new TreeMap<>();
    private long used;
    private int largest;
    private long largestUntilMillis = Long.MIN_VALUE;

    Reserve(AdmissionTuning tuning) {
        this.tuning = tuning;
    }

    /** Notes a batch that was offered to the lane, whether or not it gets in. */
    void note(long nowMillis, int records) {
        if (2L * records >= largest || nowMillis >= largestUntilMillis) {
            largest = nowMillis < largestUntilMillis ? Math.max(largest, records) : records;
            largestUntilMillis = nowMillis + tuning.catchUpMillis;
        }
    }

    /** An erasure has no records, but need not be small. */
    boolean isSmall(long records) {
        return records > 0 && records * tuning.reserveOneIn <= largest;
    }

    /** @param backlog all of the lane's records above T */
    boolean hasRoom(long records, long backlog) {
        return isSmall(records) && (used + records) * tuning.reserveOneIn <= Math.max(largest, backlog);
    }

    void take(long stamp, int records) {
        used += records;
        usedByStamp.merge(stamp, (long) records, Long::sum);
    }

    /** @param watermark T, as a stamp */
    void observe(long watermark) {
        while (!usedByStamp.isEmpty() && usedByStamp.firstKey() <= watermark) {
            used -= usedByStamp.pollFirstEntry().getValue();
        }
    }
}
