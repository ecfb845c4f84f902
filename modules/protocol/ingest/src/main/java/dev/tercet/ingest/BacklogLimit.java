package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.TreeMap;

/**
 * <b>A lane's records above T must be fewer than T passes in a few seconds</b>, at the speed that it has shown for this
 * lane. No rate is configured: a costly record, a starved link and a busy processor all slow T, and only that counts.
 *
 * <p>The speed is measured from the arrival of the newest counted batch up to now, so it is not overstated when T
 * jumps, and it fades while T stands still. An idle lane has no measured speed, so it gets an initial allowance.
 * A lane that stays full keeps to a {@link Pace}.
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
    private final Pace pace;
    private final TreeMap<Long, Totals> totalsByStamp = new TreeMap<>();
    private Totals newestCounted;
    private long admitted;
    private long limit;

    private long least;
    private boolean isTrickle;
    private long busyMillis;
    private long startingUntilMillis = Long.MIN_VALUE;

    /** @param lanes of the whole cluster */
    BacklogLimit(AdmissionTuning tuning, int threads, int lanes, long nowMillis) {
        this.tuning = tuning;
        startRecords = Math.clamp(
                (threads - BUSY_THREADS) * tuning.startRecordsPerThread,
                Math.max(tuning.minBacklogRecords, tuning.minStartRecords / lanes),
                tuning.maxStartRecords);
        least = tuning.minBacklogRecords;
        pace = new Pace(tuning);
        newestCounted = new Totals(nowMillis, 0, 0);
        busyMillis = nowMillis - tuning.idleMillis;
    }

    /**
     * @param watermark T, as a stamp
     * @param share this lane's recent rate, as a share of the busiest lane's
     * @param overdueMillis how much longer than usual T has stood still, which makes the speed fade sooner
     * @param isWanted whether batches are waiting or being refused
     */
    void observe(long nowMillis, long watermark, double share, long overdueMillis, boolean isWanted) {
        if (backlog() > 0) {
            busyMillis = nowMillis;
        }
        boolean wasFull = isWanted && !hasRoom(nowMillis);
        while (!totalsByStamp.isEmpty() && totalsByStamp.firstKey() <= watermark) {
            if (wasFull) {
                pace.noteFull(nowMillis);
            }
            Totals passed = totalsByStamp.pollFirstEntry().getValue();
            adjustLeast(passed.admitted - newestCounted.admitted, nowMillis - passed.atMillis, isWanted);
            newestCounted = passed;
        }
        double backlogMillis = share * tuning.busiestBacklogMillis + (1 - share) * tuning.quietestBacklogMillis;
        long measuredMillis = Math.max(tuning.minMeasureMillis, nowMillis - newestCounted.atMillis + 2 * overdueMillis);
        double perMilli = (double) (newestCounted.admitted - newestCounted.counted) / measuredMillis;
        limit = (long) (perMilli * backlogMillis);
        pace.observe(nowMillis, limit(nowMillis) - backlog() + (long) (perMilli * tuning.paceMillis));
    }

    /**
     * In an overload, records that have waited too long make room for only half as many, so the lane still acknowledges
     * while its least backlog shrinks. Those that pass in time let it grow again, but slowly if T is late, since the
     * effect shows only a round later.
     */
    private void adjustLeast(long passed, long waitedMillis, boolean isWanted) {
        if (waitedMillis < tuning.quietestBacklogMillis) {
            long growth = waitedMillis < tuning.busiestBacklogMillis ? passed : Math.ceilDiv(passed, 4);
            least = Math.min(tuning.minBacklogRecords, least + growth);
        } else if (isWanted && waitedMillis > tuning.failoverMillis) {
            least = Math.max(tuning.trickleRecords, least - passed / 2);
        }
    }

    /** Whether one more batch may come in. It may overdraw the limit. */
    boolean hasRoom(long nowMillis) {
        return pace.applies(nowMillis) && backlog() > 0 ? pace.isDue() : backlog() < limit(nowMillis);
    }

    /** Whether a batch that waits behind this many records will soon come in, if T keeps its speed. */
    boolean hasRoomSoon(long nowMillis, long queuedRecords) {
        return hasRoom(nowMillis) || (pace.applies(nowMillis) && queuedRecords < pace.room());
    }

    boolean isPaced(long nowMillis) {
        return pace.applies(nowMillis);
    }

    /** Whether the lane has been full for so long that it is not just working off a pause. */
    boolean isOverloaded(long nowMillis) {
        return pace.fullMillis(nowMillis) >= tuning.overloadMillis;
    }

    private long limit(long nowMillis) {
        long unmeasured = nowMillis < startingUntilMillis ? startRecords : least;
        return Math.max(limit, isTrickle ? tuning.trickleRecords : unmeasured);
    }

    /** See {@link AdmissionController#wantsATrickle}. */
    void setTrickle(boolean value) {
        isTrickle = value;
    }

    /** @param overloaded then a lane with no measured speed gets no initial allowance, since counting has none to spare */
    void add(long nowMillis, long stamp, int records, boolean overloaded) {
        if (!overloaded && backlog() == 0 && nowMillis - busyMillis >= tuning.idleMillis) {
            startingUntilMillis = nowMillis + tuning.startMillis;
        }
        pace.take(records);
        admitted += records;
        put(stamp, new Totals(nowMillis, admitted, newestCounted.admitted));
    }

    /**
     * For a batch that came in through the {@link Reserve}. It is timed with the batch before it, or a large one that is
     * nearly counted would seem to have taken no time.
     */
    void addSmall(long stamp, int records) {
        admitted += records;
        Totals before = totalsByStamp.isEmpty()
                ? newestCounted
                : totalsByStamp.lastEntry().getValue();
        put(stamp, new Totals(before.atMillis, admitted, before.counted));
    }

    private void put(long stamp, Totals totals) {
        if (totalsByStamp.size() >= MAX_STAMPS) {
            totalsByStamp.pollLastEntry();
        }
        totalsByStamp.put(stamp, totals);
    }

    /** The rate that the initial allowance carries while T keeps up, with at least one thread counting. */
    double trustedPerS() {
        return 1_000.0 * Math.max(startRecords, tuning.startRecordsPerThread) / tuning.caughtUpMillis;
    }

    long backlog() {
        return admitted - newestCounted.admitted;
    }
}
