package dev.tercet.checker;

import dev.tercet.checker.Event.Attempt;
import dev.tercet.checker.Event.Batch;
import dev.tercet.checker.Event.LookUp;
import dev.tercet.checker.Event.Purpose;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Sends one site's batches, each in a task of its own, and follows each until its fate is known. */
final class Producer {
    static final int BATCHES_PER_S = 10;

    private static final String NAME = "checker";
    private static final int MAX_IN_FLIGHT = 128;
    private static final long RETRY_MS = 500;
    /** Long enough that no attempt can still be on its way to a disk when a look-up says 404. */
    private static final long QUIET_BEFORE_SETTLING_MS = 30_000;

    private final Recording recording;
    private final String site;
    private final int stream;
    private final Semaphore inFlight = new Semaphore(MAX_IN_FLIGHT);
    private final List<Batch> acknowledged = Collections.synchronizedList(new ArrayList<>());
    private final AtomicLong lastSequence = new AtomicLong();
    private final AtomicLong costlyBatches = new AtomicLong();
    private volatile boolean finishing;
    private long nextRecord;

    Producer(Recording recording, String site) {
        this.recording = recording;
        this.site = site;
        this.stream = recording.endpoints.sites().indexOf(site);
    }

    int weight() {
        return Traffic.weightOf(stream);
    }

    /** The next batch's task, unless too many are in flight. Only one thread may call this. */
    Optional<Recorder.Task> next(int size, boolean onlyRepeats) {
        if (!inFlight.tryAcquire()) {
            return Optional.empty();
        }
        long first = nextRecord;
        if (onlyRepeats) {
            first = ThreadLocalRandom.current().nextLong(Math.max(1, nextRecord - size));
        } else {
            nextRecord += size;
        }
        Batch batch = new Batch(site, nextSequence(), stream, first, size);
        return Optional.of(() -> {
            try {
                follow(batch);
            } finally {
                inFlight.release();
            }
        });
    }

    /** Follows one batch of the costly stream until it is saved or given up. Any number of threads may call this. */
    void sendCostly(int size) throws InterruptedException {
        // Each site takes every n-th batch of the stream, so that none is sent twice.
        long turn =
                costlyBatches.getAndIncrement() * recording.endpoints.sites().size() + stream;
        if (!save(new Batch(site, nextSequence(), Traffic.COSTLY_STREAM, turn * size, size))) {
            Thread.sleep(RETRY_MS);
        }
    }

    /** Returns what sends one batch that repeats the older half of what has been acknowledged. It changes no answer. */
    Recorder.Task repeats(int size) {
        List<Batch> all = List.copyOf(acknowledged);
        long[] old = all.subList(0, Math.ceilDiv(all.size(), 2)).stream()
                .flatMapToLong(batch -> LongStream.of(numbersOf(batch)))
                .limit(2L * size)
                .toArray();
        byte[] body = Format.BINARY.encode(
                IntStream.range(0, 2 * size).mapToLong(i -> old[i % old.length]).toArray());
        return () -> {
            Reply reply =
                    recording.endpoints.post(recording.endpoints.pick(site), "/v1/edges", Format.BINARY.type, body);
            recording.write(new Attempt(new Batch(site, 0, stream, 0, size), Purpose.REPEATS, reply));
            Thread.sleep(reply.succeeded() ? 0 : RETRY_MS);
        };
    }

    /** Sequences may have gaps. */
    private long nextSequence() {
        return lastSequence.addAndGet(chance(0.1) ? 5 : 1);
    }

    /** From now on, batches that are surely not saved are given up. */
    void finish() {
        finishing = true;
    }

    private void follow(Batch batch) throws InterruptedException {
        if (chance(0.02)) {
            attempt(batch, Purpose.MALFORMED);
        } else if (save(batch)) {
            acknowledged.add(batch);
            Batch old = acknowledged.get(ThreadLocalRandom.current().nextInt(acknowledged.size()));
            switch (ThreadLocalRandom.current().nextInt(25)) {
                case 0 -> attempt(batch, Purpose.RESEND);
                case 1 -> attempt(old, Purpose.RESEND);
                case 2 -> attempt(old, Purpose.CONFLICT);
                case 3 -> lookUp(batch);
                case 4 -> lookUp(old);
                default -> {}
            }
        } else if (chance(0.2)) {
            lookUp(batch);
        }
    }

    private boolean save(Batch batch) throws InterruptedException {
        byte[] body = bodyOf(batch, Purpose.SAVE);
        long lastDoubt = 0;
        while (true) {
            Attempt attempt = attempt(batch, Purpose.SAVE, body);
            if (attempt.acknowledged()) {
                recording.newestStamp.accumulateAndGet(attempt.reply().number("stamp"), Math::max);
                return true;
            }
            if (attempt.unknown()) {
                lastDoubt = attempt.reply().received();
            }
            if (lastDoubt == 0 && (finishing || chance(0.2))) {
                return false;
            }
            if (lastDoubt > 0 && (finishing || chance(0.05))) {
                Reply fate = lookUp(batch);
                boolean absent = fate.status() == 404 && fate.sent() > lastDoubt + QUIET_BEFORE_SETTLING_MS;
                if (finishing && (fate.succeeded() || absent)) {
                    recording.newestStamp.accumulateAndGet(fate.number("stamp"), Math::max);
                    return false;
                }
            }
            Thread.sleep(RETRY_MS);
        }
    }

    private Reply lookUp(Batch batch) throws InterruptedException {
        Reply reply = recording.endpoints.get(
                recording.endpoints.pickAnywhere(), "/v1/batches/%s/%s/%d".formatted(site, NAME, batch.sequence()));
        recording.write(new LookUp(batch, reply));
        return reply;
    }

    private Attempt attempt(Batch batch, Purpose purpose) throws InterruptedException {
        return attempt(batch, purpose, bodyOf(batch, purpose));
    }

    private Attempt attempt(Batch batch, Purpose purpose, byte[] body) throws InterruptedException {
        Reply reply = recording.endpoints.post(
                recording.endpoints.pick(site),
                "/v1/edges?producer=%s&sequence=%d".formatted(NAME, batch.sequence()),
                Format.suiting(batch).type,
                body);
        Attempt attempt = new Attempt(batch, purpose, reply);
        recording.write(attempt);
        return attempt;
    }

    private byte[] bodyOf(Batch batch, Purpose purpose) throws InterruptedException {
        return recording.compute(() -> Format.suiting(batch).encode(numbersFor(batch, purpose)));
    }

    private long[] numbersFor(Batch batch, Purpose purpose) {
        long[] numbers = numbersOf(batch);
        if (purpose == Purpose.CONFLICT) {
            // An edge that is nowhere else, so that it would show in the count.
            numbers[0] = 777_000_000_000_000L + batch.sequence();
        } else if (purpose == Purpose.MALFORMED) {
            numbers[numbers.length - 1] = chance(0.5) ? 0 : Traffic.LARGEST_NUMBER + 1;
        }
        return numbers;
    }

    private long[] numbersOf(Batch batch) {
        long[] numbers = new long[2 * batch.size()];
        int newest = 0;
        for (int i = 0; i < batch.size(); i++) {
            Traffic.Edge edge = recording.traffic.edge(batch.stream(), batch.first() + i);
            numbers[2 * i] = recording.traffic.numberOf(edge.a());
            numbers[2 * i + 1] = recording.traffic.numberOf(edge.b());
            newest = Math.max(newest, edge.a());
        }
        if (!batch.isCostly()) {
            recording.newestVertex.accumulateAndGet(newest, Math::max);
        }
        return numbers;
    }

    private static boolean chance(double probability) {
        return ThreadLocalRandom.current().nextDouble() < probability;
    }
}
