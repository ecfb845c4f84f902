package dev.tercet.feed;

import dev.tercet.platform.Backoff;
import dev.tercet.platform.Platform;
import java.util.function.BooleanSupplier;

/**
 * Tells when a route is too slow for a reader that is behind to catch up. It compares the epochs gained with the time
 * spent waiting for them; time that the reader spends on its own work is not the route's fault.
 */
final class ThroughputCheck {
    /** A reader that is behind must gain on the clock by at least this factor. */
    private static final double MIN_SPEED = 1.25;

    private final Backoff spell;
    private final long epochMillis;
    private long startCursor;
    private long waitedMillis;
    private boolean wasBehind;

    ThroughputCheck(Platform platform, long epochMillis) {
        this.spell = new Backoff(
                platform.scheduler(),
                platform.tuning().feed().throughputMillis,
                platform.tuning().feed().maxThroughputMillis);
        this.epochMillis = epochMillis;
    }

    /** To be called for each new stream. */
    void restart(long cursor) {
        startCursor = cursor;
        waitedMillis = 0;
        wasBehind = false;
    }

    /** True when the reader was behind at both ends of a spell, and gained too little in it. */
    boolean isTooSlow(long cursor, long justWaitedMillis, BooleanSupplier isBehind) {
        waitedMillis += justWaitedMillis;
        if (waitedMillis < spell.millis()) {
            return false;
        }
        boolean behind = isBehind.getAsBoolean();
        boolean tooSlow = wasBehind && behind && (cursor - startCursor + 1) * epochMillis <= waitedMillis * MIN_SPEED;
        if (tooSlow) {
            spell.fail();
        } else if (!behind) {
            spell.reset();
        }
        restart(cursor);
        wasBehind = behind && !tooSlow;
        return tooSlow;
    }
}
