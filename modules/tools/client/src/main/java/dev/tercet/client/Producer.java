package dev.tercet.client;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers records into batches and keeps a few in flight. When the cluster refuses, {@link #add} blocks. Thread-safe.
 *
 * <p>If a batch is not acknowledged, whatever the reason, every later call throws: nothing is dropped silently. The code
 * is IN_DOUBT if any such batch may have been saved. Acknowledged batches are {@linkplain HeldBatches held} for some
 * seconds, and sent again if their site has lost them.
 */
public final class Producer implements AutoCloseable {
    /**
     * @param batchesInFlight if it is more than one, up to eight small batches of dated calls count as one
     * @param linger how long a record may wait for its batch to fill
     */
    public record Options(int batchRecords, int batchesInFlight, Duration linger) {
        public static final Options DEFAULT = new Options(20_000, 8, Duration.ofMillis(50));
    }

    /**
     * @param records acknowledged so far
     * @param stamp the highest acknowledged: an answer at this watermark includes them all
     * @param retries attempts that were refused or went unanswered
     * @param lastSetback why the latest of those failed, or null
     */
    public record Progress(
            long records,
            long batches,
            long stamp,
            long retries,
            @Nullable String lastSetback) {}

    /** Sends one batch, as {@link TercetClient#save} does. */
    interface Sender {
        Ingest.Receipt save(
                String producer, long sequence, Edges records, List<Offsets.Run> runs, Consumer<String> onRetry);

        /** Whether a batch may have the calls of several minutes. */
        default boolean takesRuns() {
            return false;
        }
    }

    private record Cluster(TercetClient client) implements Sender {
        @Override
        public Ingest.Receipt save(
                String producer, long sequence, Edges records, List<Offsets.Run> runs, Consumer<String> onRetry) {
            return client.save(producer, sequence, records, runs, onRetry, TercetClient.Splitting.IF_UNSAVED);
        }

        /** A batch for each minute is only slower, so this does not wait for a cluster that is out of reach. */
        @Override
        public boolean takesRuns() {
            try {
                Integer format = client.withPatience(Duration.ZERO).identity().format();
                return format != null && format >= Offsets.FORMAT;
            } catch (TercetException unknown) {
                return false;
            }
        }
    }

    /** A producer that has failed has probably lost its site, so it does not wait for that again. */
    private static final Duration LAST_LOOK = Duration.ofSeconds(2);

    /** The minutes of a day. A lane's work on a batch grows with its runs. */
    private static final int MOST_RUNS = 1_440;

    /** Without runs, calls of many minutes make many small batches, so up to this many of those count as one in flight. */
    private static final int SHARES_OF_A_SLOT = 8;

    /** Made beforehand, since the usual cause is a full heap. */
    private final TercetException died =
            new TercetException(ErrorCode.IN_DOUBT, "an error, such as a full heap, ended the sending of a batch");

    private final Sender sender;
    private final HeldBatches held;
    private final Options options;
    // A fresh name, because batches are cut by timing and would differ under an old name's sequences.
    private final String name = "producer-" + UUID.randomUUID();
    private final AtomicLong pieces = new AtomicLong();
    private final int allShares;
    private final Semaphore shares;
    private final AtomicReference<Progress> progress = new AtomicReference<>(new Progress(0, 0, 0, 0, null));
    private volatile @Nullable TercetException refusal;
    private volatile @Nullable TercetException doubt;
    /** Each batch that may have been saved must be named, so that it can be settled. */
    private final Queue<String> doubts = new ConcurrentLinkedQueue<>();

    /** Null until it first matters. */
    private volatile @Nullable Boolean sendsRuns;

    private DatedRecords pending = new DatedRecords(0);
    private long sequence;

    /** Losses are logged as warnings, through {@link System.Logger}. */
    public Producer(TercetClient client, Options options) {
        this(
                client,
                options,
                loss -> System.getLogger(Producer.class.getName()).log(System.Logger.Level.WARNING, loss));
    }

    /** @param report see {@link HeldBatches#HeldBatches(TercetClient, Consumer)} */
    public Producer(TercetClient client, Options options, Consumer<String> report) {
        this(new Cluster(client), new HeldBatches(client, report), options);
    }

    Producer(Sender sender, HeldBatches held, Options options) {
        if (options.batchRecords < 1 || options.batchRecords > Ingest.MAX_RECORDS || options.batchesInFlight < 1) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "a batch holds 1 to " + Ingest.MAX_RECORDS + " records, and at least one must be in flight");
        }
        this.sender = sender;
        this.held = held;
        this.options = options;
        this.allShares = (int) Math.min((long) SHARES_OF_A_SLOT * options.batchesInFlight, Integer.MAX_VALUE);
        this.shares = new Semaphore(allShares);
    }

    public void add(long first, long second) {
        add(first, second, Ingest.ANY_TIME);
    }

    /**
     * Adds a call that was made at this time, in milliseconds since 1970. Calls that are added in order are sent
     * faster. Any order gives the same dates.
     */
    public synchronized void add(long first, long second, long calledAt) {
        if (failure() != null) {
            // This throws, once it is known what became of the batches that are still in flight.
            flush();
        }
        if (!Numbers.isValid(first) || !Numbers.isValid(second)) {
            throw new TercetException(
                    ErrorCode.BAD_RECORD, first + "," + second + " is not two numbers from 1 to " + Numbers.MAX);
        }
        if (calledAt != Ingest.ANY_TIME && calledAt != pending.lastCalledAt()) {
            CallTimeLimits.problemWith(Instant.ofEpochMilli(calledAt)).ifPresent(problem -> {
                throw new TercetException(
                        ErrorCode.BAD_RECORD, "as milliseconds since 1970, " + problem + ": " + calledAt);
            });
        }
        long minute = calledAt == Ingest.ANY_TIME ? calledAt : Dates.stampOf(Dates.of(calledAt));
        if (pending.beginsAnotherRun(minute) && !mayJoin(minute)) {
            // With one batch in flight, the caller may count on their order.
            dispatchIfStill(sequence, options.batchesInFlight > 1 && pending.runCount() == 1);
        }
        pending.add(first, second, minute);
        if (pending.size() >= options.batchRecords) {
            dispatch(SHARES_OF_A_SLOT);
        } else if (pending.size() == 1) {
            long lingering = sequence;
            CompletableFuture.delayedExecutor(
                            options.linger.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread)
                    .execute(() -> dispatchIfStill(lingering, false));
        }
    }

    /** Whether the pending batch can take a run of this minute. An undated record cannot be in a run. */
    private boolean mayJoin(long minute) {
        if (minute == Ingest.ANY_TIME || pending.lastCalledAt() == Ingest.ANY_TIME || pending.runCount() >= MOST_RUNS) {
            return false;
        }
        Boolean known = sendsRuns;
        if (known == null) {
            known = sender.takesRuns();
            sendsRuns = known;
        }
        return known;
    }

    /** Waits until everything added so far is acknowledged. */
    public synchronized Progress flush() {
        dispatchIfStill(sequence, false);
        shares.acquireUninterruptibly(allShares);
        shares.release(allShares);
        TercetException failure = failure();
        if (failure != null) {
            // A copy, because try-with-resources cannot add an exception to itself as suppressed.
            throw new TercetException(
                    failure.code(),
                    Stream.concat(doubts.stream(), Stream.of(failure.getMessage()))
                            .distinct()
                            .collect(Collectors.joining("; and ")));
        }
        return progress();
    }

    public Progress progress() {
        return Objects.requireNonNull(progress.get());
    }

    /** How many acknowledged records their site had lost, and have been saved again. */
    public long resentRecords() {
        return held.resentRecords();
    }

    /** Flushes, and then makes sure that the site still has the batches of the last seconds. */
    @Override
    public void close() {
        try {
            flush();
        } catch (TercetException failed) {
            held.confirmAll(LAST_LOOK);
            throw failed;
        }
        held.confirmAll();
    }

    private synchronized void dispatchIfStill(long lingering, boolean sharesASlot) {
        if (sequence == lingering && pending.size() > 0 && failure() == null) {
            dispatch(
                    sharesASlot
                            ? Math.ceilDiv(SHARES_OF_A_SLOT * pending.size(), options.batchRecords)
                            : SHARES_OF_A_SLOT);
        }
    }

    /** If this fails, the batch is either still pending or has failed the producer, and no slot is held for it. */
    private void dispatch(int taken) {
        DatedRecords batch = pending;
        long batchSequence = sequence;
        DatedRecords next = new DatedRecords(batch.size());
        Thread delivery = Thread.ofVirtual().name(name).unstarted(() -> deliver(batchSequence, batch, taken));
        shares.acquireUninterruptibly(taken);
        pending = next;
        sequence++;
        boolean started = false;
        try {
            delivery.start();
            started = true;
        } finally {
            if (!started) {
                doubt = died;
                shares.release(taken);
            }
        }
    }

    private void deliver(long batchSequence, DatedRecords batch, int taken) {
        TercetException failure = died;
        try {
            save(name, batchSequence, batch, false);
            held.awaitRoom();
            failure = null;
        } catch (TercetException e) {
            failure = e;
            if (e.code() == ErrorCode.IN_DOUBT) {
                doubts.add(e.getMessage());
            }
        } catch (RuntimeException e) {
            failure = new TercetException(ErrorCode.IN_DOUBT, "the batch may have been saved: " + e);
        } finally {
            if (failure != null && failure.code() == ErrorCode.IN_DOUBT) {
                doubt = failure;
            } else if (failure != null) {
                refusal = failure;
            }
            shares.release(taken);
        }
    }

    /**
     * A batch that is too much to count or to carry at once is sent in halves, which are numbered apart from whole batches.
     * So is one whose runs are refused, as by a node that has not yet heard of the cluster's new format.
     *
     * @param isResend whether its records have been counted as acknowledged already
     */
    private long save(String producer, long batchSequence, DatedRecords batch, boolean isResend) {
        try {
            long stamp = sender.save(producer, batchSequence, batch.records(), batch.runs(), this::countRetry)
                    .stamp();
            int records = isResend ? 0 : batch.size();
            int batches = isResend ? 0 : 1;
            progress.updateAndGet(p -> new Progress(
                    p.records + records, p.batches + batches, Math.max(p.stamp, stamp), p.retries, p.lastSetback));
            held.hold(
                    producer,
                    batchSequence,
                    new Ingest.Receipt(stamp, batch.size()),
                    () -> save(producer, batchSequence, batch, true));
            return stamp;
        } catch (TercetException e) {
            if (e.code() == ErrorCode.BAD_REQUEST && batch.runCount() > 1) {
                sendsRuns = false;
            } else if (e.code() != ErrorCode.TOO_LARGE || batch.size() == 1) {
                throw e;
            }
            countRetry("a batch is being sent in pieces");
            int half = batch.size() / 2;
            return Math.max(
                    save(name + "-pieces", pieces.getAndIncrement(), batch.piece(0, half), isResend),
                    save(name + "-pieces", pieces.getAndIncrement(), batch.piece(half, batch.size()), isResend));
        }
    }

    private void countRetry(String reason) {
        progress.updateAndGet(p -> new Progress(p.records, p.batches, p.stamp, p.retries + 1, reason));
    }

    private @Nullable TercetException failure() {
        TercetException unsent = doubt != null ? doubt : refusal;
        return unsent != null ? unsent : held.failure();
    }
}
