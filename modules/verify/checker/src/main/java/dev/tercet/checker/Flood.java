package dev.tercet.checker;

import java.util.List;
import java.util.function.Consumer;

/**
 * A load that overloads a cluster of any speed. A sender waits for each reply, so a fixed number of them would only be
 * slowed down by a fast cluster, and never refused. Here their number rises in every second without a refusal, and each
 * record of {@link Traffic#COSTLY_STREAM} costs more to count than the one before, though no more to send or to save.
 */
public final class Flood implements AutoCloseable {
    /** Small enough that no single batch is too costly, so only their rate is. */
    private static final int BATCH_RECORDS = 20_000;

    private static final int FIRST_SENDERS_PER_SITE = 24;
    /** Keeps within a node's limit on connections. From here on, only the records' cost rises. */
    private static final int MAX_SENDERS_PER_SITE = 1_024;

    private final Recording recording;
    private final List<Producer> producers;
    private final Consumer<Recorder.Task> starter;
    private volatile boolean closed;

    Flood(Recording recording, List<Producer> producers, Consumer<Recorder.Task> starter) {
        this.recording = recording;
        this.producers = producers;
        this.starter = starter;
    }

    /** How often a batch of the flood has been refused with {@code falling_behind}. */
    public long refusals() {
        return recording.floodRefusals.get();
    }

    void keepRising() throws InterruptedException {
        int senders = 0;
        int wanted = FIRST_SENDERS_PER_SITE;
        while (!closed) {
            for (; senders < wanted; senders++) {
                producers.forEach(producer -> starter.accept(() -> keepSending(producer)));
            }
            long before = refusals();
            Thread.sleep(1_000);
            if (refusals() == before) {
                wanted = Math.min(MAX_SENDERS_PER_SITE, wanted * 5 / 4);
            }
        }
    }

    private void keepSending(Producer producer) throws InterruptedException {
        while (!closed) {
            producer.sendCostly(BATCH_RECORDS);
        }
    }

    /** Batches that are under way are still followed to their end. */
    @Override
    public void close() {
        closed = true;
    }
}
