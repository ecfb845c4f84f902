package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.TreeMap;

/**
 * <b>A lane's records above T must be fewer than T passes in a few seconds</b>, at the speed that it has shown for this
 * lane. No rate is configured: a costly record, a starved link and a busy processor all slow T, and only that counts.
 *
 * <p>The speed is measured from the arrival of the newest counted batch up to now, so it is not overstated when T
 * jumps, and it fades while T stands still. An idle lane has no measured speed, so it gets an initial allowance.
 */
final class BacklogLimit {
    /** Compiling cold code and running the protocol keep about this many threads from counting. */
    private static final int BUSY_THREADS = 2;

    /** Bounds the memory while T is frozen. Beyond it, the newest stamps share one entry. */
    private static final int MAX_STAMPS = 20_000;

    /** The lane's totals when the last batch with some stamp arrived. */
    private record Totals(long atMillis, long admitted, long counted) {}

    private final AdmissionTuning tuning;
    private final long startRecords;
    private final TreeMap<Long, Totals> totalsByStamp = new TreeMap<>();
    private Totals newestCounted;
    private long admitted;
    private long limit;

    private long busyMillis;
    private long startingUntilMillis = Long.MIN_VALUE;

    BacklogLimit(AdmissionTuning tuning, int threads, long nowMillis) {
        this.tuning = tuning;
        startRecords = Math.clamp(
                (threads - BUSY_THREADS) * tuning.startRecordsPerThread,
                tuning.minStartRecords,
                tuning.maxStartRecords);
        newestCounted = new Totals(nowMillis, 0, 0);
        busyMillis = nowMillis - tuning.idleMillis;
    }

    /**
     * @param watermark T, as a stamp
     * @param share this lane's recent rate, as a share of the busiest lane's
     * @param overdueMillis how much longer than usual T has stood still, which makes the speed fade sooner
     */
    void observe(long nowMillis, long watermark, double share, long overdueMillis) {
        if (backlog() > 0) {
            busyMillis = nowMillis;
        }
        while (!totalsByStamp.isEmpty() && totalsByStamp.firstKey() <= watermark) {
            newestCounted = totalsByStamp.pollFirstEntry().getValue();
        }
        double backlogMillis = share * tuning.busiestBacklogMillis + (1 - share) * tuning.quietestBacklogMillis;
        long measuredMillis = Math.max(tuning.minMeasureMillis, nowMillis - newestCounted.atMillis + overdueMillis);
        limit = (long) ((newestCounted.admitted - newestCounted.counted) * backlogMillis / measuredMillis);
    }

    /** Whether one more batch may come in. It may overdraw the limit. */
    boolean hasRoom(long nowMillis) {
        return backlog() < limit(nowMillis);
    }

    long limit(long nowMillis) {
        return Math.max(limit, nowMillis < startingUntilMillis ? startRecords : tuning.minBacklogRecords);
    }

    /** @param overloaded then a lane with no measured speed gets no initial allowance, since counting has none to spare */
    void add(long nowMillis, long stamp, int records, boolean overloaded) {
        if (!overloaded && backlog() == 0 && nowMillis - busyMillis >= tuning.idleMillis) {
            startingUntilMillis = nowMillis + tuning.startMillis;
        }
        admitted += records;
        if (totalsByStamp.size() >= MAX_STAMPS) {
            totalsByStamp.pollLastEntry();
        }
        totalsByStamp.put(stamp, new Totals(nowMillis, admitted, newestCounted.admitted));
    }

    private long backlog() {
        return admitted - newestCounted.admitted;
    }
}
