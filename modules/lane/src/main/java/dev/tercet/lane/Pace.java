package dev.tercet.lane;

import java.util.TreeMap;

/**
 * Decides whether a lane may take more work. There is one rule: <b>the records above T must be fewer than T passes in a
 * few seconds</b>, at the speed that it has shown for this lane. No rate is configured: a record that closes a million
 * triangles, a starved link and a busy processor all slow T, and only that is looked at.
 *
 * <p>The speed is measured from the moment at which the newest counted batch came in, up to now. So it is not overstated
 * when T leaps, and it fades while T stands still. A lane that was idle has shown none, and is lent some for a start.
 */
final class Pace {
    /** The work that the busiest lane may hold, and so the age at which T settles under overload. */
    private static final long BUSIEST_HORIZON_MILLIS = 3_500;

    /** All lanes wait for the same T, so those that may wait longer grow at the others' cost until shares are even. */
    private static final long QUIETEST_HORIZON_MILLIS = 5_000;

    /** A few records may pass in an instant when the other lanes happen to be empty. That proves little. */
    private static final long MIN_MEASURE_MILLIS = 600;

    private static final long TRICKLE_RECORDS = 10_000;
    private static final long IDLE_MILLIS = 6_000;
    private static final long START_MILLIS = 4_000;
    private static final long MIN_START_RECORDS = 50_000;
    private static final long MAX_START_RECORDS = 2_000_000;
    private static final long START_RECORDS_PER_THREAD = 300_000;

    /** A first load also meets cold code. Compiling it, and the protocol, keep about this many threads from counting. */
    private static final int BUSY_THREADS = 2;

    private static final int MAX_STAMPS = 20_000;

    /** How things stood when the last batch with some stamp came in. */
    private record Admitted(long atMillis, long throughRecords, long passedRecords) {}

    private final long startRecords;
    private final TreeMap<Long, Admitted> admittedThroughStamp = new TreeMap<>();
    private Admitted newestCounted;
    private long admittedRecords;
    private long nowMillis;
    private long horizonMillis = BUSIEST_HORIZON_MILLIS;
    private long busyMillis;
    private long startingUntilMillis = Long.MIN_VALUE;

    Pace(int threads, long nowMillis) {
        this.startRecords =
                Math.clamp((threads - BUSY_THREADS) * START_RECORDS_PER_THREAD, MIN_START_RECORDS, MAX_START_RECORDS);
        this.nowMillis = nowMillis;
        newestCounted = new Admitted(nowMillis, 0, 0);
        busyMillis = nowMillis - IDLE_MILLIS;
    }

    /**
     * To be called several times a second.
     *
     * @param watermark T, as a stamp
     * @param share this lane's recent rate, as a share of the busiest lane's
     */
    void observe(long atMillis, long watermark, double share) {
        nowMillis = atMillis;
        if (recordsInHand() > 0) {
            busyMillis = nowMillis;
        }
        horizonMillis = QUIETEST_HORIZON_MILLIS - (long) (share * (QUIETEST_HORIZON_MILLIS - BUSIEST_HORIZON_MILLIS));
        while (!admittedThroughStamp.isEmpty() && admittedThroughStamp.firstKey() <= watermark) {
            newestCounted = admittedThroughStamp.pollFirstEntry().getValue();
        }
    }

    /** Whether one more batch, of any size, may come in. */
    boolean allowsMore() {
        long passed = newestCounted.throughRecords - newestCounted.passedRecords;
        long proven = passed * horizonMillis / Math.max(MIN_MEASURE_MILLIS, nowMillis - newestCounted.atMillis);
        return recordsInHand() < Math.max(proven, nowMillis < startingUntilMillis ? startRecords : TRICKLE_RECORDS);
    }

    void admitted(long stamp, int records) {
        if (recordsInHand() == 0 && nowMillis - busyMillis >= IDLE_MILLIS) {
            startingUntilMillis = nowMillis + START_MILLIS;
        }
        admittedRecords += records;
        if (admittedThroughStamp.size() >= MAX_STAMPS) {
            admittedThroughStamp.pollLastEntry();
        }
        admittedThroughStamp.put(stamp, new Admitted(nowMillis, admittedRecords, newestCounted.throughRecords));
    }

    private long recordsInHand() {
        return admittedRecords - newestCounted.throughRecords;
    }
}
