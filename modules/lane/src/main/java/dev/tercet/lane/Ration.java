package dev.tercet.lane;

/**
 * Keeps a lane near its usual rate while T is far behind. A site's feeds come back from an outage with a backlog of
 * their own; taken at once, it would fill a few epochs so full that T loses ground there, and every site is refused.
 */
final class Ration {
    static final long FAR_BEHIND_MILLIS = 15_000;
    private static final long PERIOD_MILLIS = 5_000;

    private final long configuredPerS;
    private long periodStartMillis;
    private long periodRecords;
    private long usualPerS;
    private boolean periodWasFresh = true;

    /** @param configuredPerS this lane's share of its site's rate, or 0 if that is not known */
    Ration(long configuredPerS, long nowMillis) {
        this.configuredPerS = configuredPerS;
        this.periodStartMillis = nowMillis;
    }

    boolean allowsMore(long nowMillis, long lagMillis) {
        long elapsedMillis = nowMillis - periodStartMillis;
        if (elapsedMillis >= PERIOD_MILLIS) {
            if (periodWasFresh) {
                usualPerS = periodRecords * 1_000 / elapsedMillis;
            }
            periodStartMillis = nowMillis;
            periodRecords = 0;
            periodWasFresh = true;
        }
        if (lagMillis < FAR_BEHIND_MILLIS) {
            return true;
        }
        periodWasFresh = false;
        long allowedPerS = Math.max(configuredPerS * 5 / 4, 2 * usualPerS);
        return configuredPerS == 0 || periodRecords < allowedPerS * PERIOD_MILLIS / 1_000;
    }

    void admitted(int records) {
        periodRecords += records;
    }
}
