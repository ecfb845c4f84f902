package dev.tercet.model;

/** The rule for surges over whole UTC days. */
public final class DayWindow {
    public static final long DAY_MILLIS = 86_400_000;
    public static final int DAY_S = 86_400;
    public static final int MOST_DAYS = 30;

    private DayWindow() {}

    public static boolean isOne(int windowS) {
        return windowS % DAY_S == 0 && windowS >= DAY_S && windowS <= MOST_DAYS * DAY_S;
    }

    /**
     * The stamp after which a window begins that ends at this one: the last midnight that leaves it its full length.
     *
     * @param began it is no earlier than this, from when the cluster has kept days
     */
    public static long since(long stamp, int windowS, long began) {
        long midnight = Math.floorDiv(stamp - 1_000L * windowS, DAY_MILLIS) * DAY_MILLIS;
        return Math.min(stamp, Math.max(midnight, began));
    }
}
