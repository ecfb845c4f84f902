package dev.tercet.checker;

import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A load that overloads a cluster of any speed. A sender waits for each reply, so a fixed number of them would only be
 * slowed down by a fast cluster, and never refused. Here their number rises in every second without a refusal.
 */
public final class Flood implements AutoCloseable {
    private static final int FIRST_SENDERS_PER_SITE = 24;
    /** Keeps within a node's limit on connections. */
    private static final int MAX_SENDERS_PER_SITE = 1_024;

    private final Recording recording;
    private final List<Recorder.Task> sends;
    private final BooleanSupplier mayRise;
    private final Consumer<Recorder.Task> starter;
    private volatile boolean closed;

    /** @param sends for each site, what sends one batch */
    Flood(Recording recording, List<Recorder.Task> sends, BooleanSupplier mayRise, Consumer<Recorder.Task> starter) {
        this.recording = recording;
        this.sends = sends;
        this.mayRise = mayRise;
        this.starter = starter;
    }

    /** How often a batch of the flood has been refused because of the overload. */
    public long refusals() {
        return recording.floodRefusals.get();
    }

    void keepRising() throws InterruptedException {
        int senders = 0;
        int wanted = FIRST_SENDERS_PER_SITE;
        while (!closed) {
            for (; senders < wanted; senders++) {
                sends.forEach(send -> starter.accept(() -> keepSending(send)));
            }
            long before = refusals();
            Thread.sleep(1_000);
            if (mayRise.getAsBoolean() && refusals() == before) {
                wanted = Math.min(MAX_SENDERS_PER_SITE, wanted * 5 / 4);
            }
        }
    }

    private void keepSending(Recorder.Task send) throws InterruptedException, IOException {
        while (!closed) {
            send.run();
        }
    }

    /** Batches that are under way are still followed to their end. */
    @Override
    public void close() {
        closed = true;
    }
}
