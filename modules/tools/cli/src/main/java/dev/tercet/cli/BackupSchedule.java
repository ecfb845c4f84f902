package dev.tercet.cli;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes one backup in each period. Periods count from 1970, and the place says whether the present one has its backup. So
 * all machines begin together, and a restart neither skips a backup nor adds one.
 */
final class BackupSchedule {
    private static final long FIRST_RETRY_MILLIS = 5_000;

    /** Only an operator can mend these. */
    private static final Set<ErrorCode> FINAL =
            Set.of(ErrorCode.BAD_REQUEST, ErrorCode.UNAUTHENTICATED, ErrorCode.FORBIDDEN, ErrorCode.NOT_FOUND);

    /**
     * @param storedMillis -1 if another is due at once
     * @param isMakeshift whether another may become due before the period ends
     */
    record Taken(long watermark, long storedMillis, boolean isMakeshift) {}

    private final long periodMillis;
    private final Supplier<Optional<Taken>> newest;
    private final Runnable backUp;
    private final Consumer<String> notes;
    private final AtomicLong watermark = new AtomicLong();
    private final AtomicLong failures = new AtomicLong();
    private long retryMillis = FIRST_RETRY_MILLIS;

    BackupSchedule(long periodMillis, Supplier<Optional<Taken>> newest, Runnable backUp, Consumer<String> notes) {
        this.periodMillis = periodMillis;
        this.newest = newest;
        this.backUp = backUp;
        this.notes = notes;
    }

    void bindTo(MeterRegistry meters) {
        Gauge.builder("tercet.backup.watermark.timestamp.seconds", () -> watermark.get() / 1e3)
                .description("Of the cluster's newest backup in the place; 0 if it has none")
                .register(meters);
        Gauge.builder("tercet.backup.period.seconds", () -> periodMillis / 1e3).register(meters);
        FunctionCounter.builder("tercet.backup.failures", failures, AtomicLong::get)
                .register(meters);
    }

    /** Takes a backup if one is due. Returns the milliseconds until the next call. */
    long step(long nowMillis) {
        try {
            Taken last = newest.get().orElse(new Taken(0, -1, false));
            watermark.set(last.watermark);
            long dueMillis = (Math.floorDiv(last.storedMillis, periodMillis) + 1) * periodMillis;
            if (nowMillis >= dueMillis) {
                backUp.run();
            }
            retryMillis = FIRST_RETRY_MILLIS;
            return Math.clamp(dueMillis - nowMillis, 0, last.isMakeshift ? FIRST_RETRY_MILLIS : Long.MAX_VALUE);
        } catch (TercetException | UncheckedIOException e) {
            if (e instanceof TercetException refusal && FINAL.contains(refusal.code())) {
                throw e;
            }
            failures.incrementAndGet();
            long pauseMillis = Math.min(retryMillis, periodMillis);
            retryMillis = 2 * pauseMillis;
            notes.accept("Trying again in " + pauseMillis / 1_000 + " s, since " + e.getMessage());
            return pauseMillis;
        }
    }
}
