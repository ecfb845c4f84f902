package dev.tercet.bookkeeper;

/**
 * Notices that a leader stands still again and again, each time too briefly for its followers to leave it. It then
 * commits so slowly that every request to the registry times out.
 */
final class Stalls {
    /** A leader that runs for two thirds of the time is prompt enough. */
    private static final double TOLERATED_SHARE = 0.5;
    /** One long stall is for the followers to judge. */
    private static final long LONGEST_COUNTED_MILLIS = 1000;
    /** Three long stalls in a row, or more short ones. */
    private static final long TOO_MUCH_MILLIS = 2000;

    private double lostMillis;

    /** Returns whether the leader should resign, given that a tick has taken this long. */
    boolean areTooMany(long tickMillis, long tookMillis) {
        long lateMillis = Math.min(tookMillis - tickMillis, LONGEST_COUNTED_MILLIS);
        lostMillis = Math.clamp(lostMillis + lateMillis - TOLERATED_SHARE * tickMillis, 0, TOO_MUCH_MILLIS);
        return lostMillis >= TOO_MUCH_MILLIS;
    }
}
