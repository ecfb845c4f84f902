package dev.tercet.tally;

import dev.tercet.model.Settings;

/**
 * The stamps at which the whole graph's counts are kept: every one for a day before T, and whole minutes for ever.
 * Keeping every epoch would take 11 GB a year in each tally. Whole minutes take 19 MB.
 */
public record Retention(Settings settings, long watermarkStamp) {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long MINUTE_MILLIS = 60_000;

    /** Tallies thin their history this much later than they may, since an asker's T can be older than theirs. */
    private static final long SLACK_MILLIS = 3_600_000;

    /** The stamp at which a question about this one is answered. */
    public long roundDown(long stamp) {
        return stamp >= watermarkStamp - DAY_MILLIS ? stamp : stamp - Math.floorMod(stamp, MINUTE_MILLIS);
    }

    /** Whether a question may be asked about an epoch from {@code from} up to but not including {@code until}. */
    boolean needsAnyOf(long from, long until) {
        long lastStamp = settings.stampOf(until) - 1;
        return from < until && roundDown(lastStamp) >= settings.stampOf(from);
    }

    boolean mayThinBefore(long epoch) {
        return settings.stampOf(epoch) < watermarkStamp - DAY_MILLIS - SLACK_MILLIS;
    }
}
