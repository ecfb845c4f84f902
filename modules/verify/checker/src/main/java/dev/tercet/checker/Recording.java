package dev.tercet.checker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** What the producers and analysts of one recorder share: the history file, and hints for choosing questions. */
final class Recording implements AutoCloseable {
    final Endpoints endpoints;
    final Traffic traffic;
    final AtomicLong newestStamp = new AtomicLong();
    final AtomicLong firstWatermark = new AtomicLong();
    final AtomicLong newestWatermark = new AtomicLong();
    final AtomicInteger newestVertex = new AtomicInteger(Traffic.HUBS);

    final Set<String> editedAlerts = ConcurrentHashMap.newKeySet();

    final Set<String> refusalCodes = ConcurrentHashMap.newKeySet();
    /** Attempts of a {@link Flood} that were refused because counting was behind, or, for repeats, the buffers were full. */
    final AtomicLong floodRefusals = new AtomicLong();

    /** The batches of repeats that were saved, and those that were not, since {@link #absorbsRepeats} last asked. */
    private final AtomicLong repeatsSaved = new AtomicLong();

    private final AtomicLong repeatsNotSaved = new AtomicLong();

    private final Writer history;
    private final ExecutorService computing =
            Executors.newFixedThreadPool(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4));

    Recording(Endpoints endpoints, Traffic traffic, Path history) throws IOException {
        this.endpoints = endpoints;
        this.traffic = traffic;
        this.history = Files.newBufferedWriter(history);
    }

    boolean absorbsRepeats() {
        long notSaved = repeatsNotSaved.getAndSet(0);
        return repeatsSaved.getAndSet(0) > 0 && notSaved == 0;
    }

    void write(Event event) {
        if (event instanceof Event.Attempt attempt && attempt.purpose() == Event.Purpose.REPEATS) {
            (attempt.acknowledged() ? repeatsSaved : repeatsNotSaved).incrementAndGet();
        }
        if (event instanceof Event.Attempt attempt && attempt.refused()) {
            String code = attempt.reply().text("code");
            refusalCodes.add(code);
            boolean ofRepeats = attempt.purpose() == Event.Purpose.REPEATS;
            if (code.equals("falling_behind")
                    ? ofRepeats || attempt.batch().isCostly()
                    : ofRepeats && code.equals("buffers_full")) {
                floodRefusals.incrementAndGet();
            }
        }
        try {
            history.write(History.JSON.writeValueAsString(event) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Virtual threads are not preempted. Large batches that were made on them would keep the analysts from asking and
     * from reading their replies, and the cluster would get the blame.
     */
    <T> T compute(Callable<T> work) throws InterruptedException {
        try {
            return computing.submit(work).get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        }
    }

    /** A hub, someone who is being called just now, anyone, or a number never seen. */
    long anyNumber() {
        RandomGenerator random = ThreadLocalRandom.current();
        int newest = newestVertex.get();
        return switch (random.nextInt(8)) {
            case 0 -> traffic.numberOf(random.nextInt(Traffic.HUBS));
            case 1 -> random.nextLong(1, Traffic.LARGEST_NUMBER);
            case 2, 3 -> traffic.numberOf(random.nextInt(newest));
            default -> traffic.numberOf(random.nextInt(Math.max(0, newest - 10_000), newest));
        };
    }

    List<Long> someNumbers(int atMost) {
        return LongStream.generate(this::anyNumber)
                .limit(atMost)
                .distinct()
                .boxed()
                .toList();
    }

    @Override
    public void close() throws IOException {
        computing.shutdownNow();
        endpoints.close();
        history.close();
    }
}
