package dev.tercet.client;

import dev.tercet.model.Dates;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Which times a call can have had. Any other is a mistake, and would give its edge a wrong date. */
public final class CallTimeLimits {
    /** Anything earlier is a placeholder, such as 0, or is in another unit. */
    private static final Instant EARLIEST = Instant.parse("1990-01-01T00:00:00Z");

    private static final Duration MOST_AHEAD = Duration.ofDays(1);

    private CallTimeLimits() {}

    /** The dates that a cluster may still keep by the time a batch arrives, even if this machine's clock is ahead. */
    public static Dates keptAt(long nowMillis) {
        return Dates.keptAt(nowMillis - MOST_AHEAD.toMillis());
    }

    /**
     * The time of the batch that takes a call: its minute, or its day once no more is kept. A call that is too old to
     * keep its day still needs a date, since one without would leave a later date standing.
     */
    public static long ofBatch(long calledAt, Dates kept) {
        return Dates.stampOf(Math.max(kept.fade(Dates.of(calledAt)), kept.daysFrom() - Dates.DAY));
    }

    public static Optional<String> problemWith(Instant time) {
        if (time.isBefore(EARLIEST)) {
            return Optional.of("the time is before 1990, so it may be a placeholder");
        }
        return time.isAfter(Instant.now().plus(MOST_AHEAD))
                ? Optional.of("the time is over a day ahead of this machine's clock")
                : Optional.empty();
    }
}
