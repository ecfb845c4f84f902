package dev.tercet.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For fault tests: the milliseconds to add to this node's clock, from a file. The file is polled in the background, so
 * that reading the clock never waits for a disk.
 */
final class ClockOffset implements LongSupplier, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClockOffset.class);
    private static final long POLL_MS = 200;

    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("clock").factory());
    private volatile long millis;

    /** @param file null for no offset */
    ClockOffset(@Nullable Path file) {
        if (file != null) {
            read(file);
            poller.scheduleWithFixedDelay(() -> read(file), POLL_MS, POLL_MS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public long getAsLong() {
        return millis;
    }

    @Override
    public void close() {
        poller.shutdown();
    }

    private void read(Path file) {
        try {
            millis = Long.parseLong(Files.readString(file).strip());
        } catch (IOException | NumberFormatException e) {
            LOG.debug("Keeping the clock offset of {} ms: {}", millis, e.toString());
        }
    }
}
