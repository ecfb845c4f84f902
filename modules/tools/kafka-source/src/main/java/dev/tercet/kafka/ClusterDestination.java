package dev.tercet.kafka;

import dev.tercet.api.Ingest;
import dev.tercet.api.Ingest.Receipt;
import dev.tercet.api.Status;
import dev.tercet.client.HeldBatches;
import dev.tercet.client.TercetClient;
import dev.tercet.client.TercetClient.Splitting;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Saves batches in a cluster. One that is too costly, or too large for the links, goes in halves, each once T has passed the one before.
 *
 * <p>Batches and their halves are named after their {@link Slice}, so that a late attempt or a replay keeps the first
 * stamp. An empty batch is saved under the name of one that goes in halves, so that it can never be saved whole as well.
 */
final class ClusterDestination implements Destination {
    private static final long POLL_MILLIS = 200;

    /** How many of a bundle's slices are sent at once, if they have to go one by one. */
    private static final int SLICES_AT_ONCE = 32;

    /** @param calledAt goes with whatever is saved under the name */
    private record Name(String producer, long sequence, long calledAt) {}

    private record Piece(Name name, Slice slice, Batch batch) {
        static Piece of(Slice slice, Batch batch) {
            return named(
                    slice.producer() + "-" + batch.first() + "-"
                            + batch.records().size(),
                    slice,
                    batch);
        }

        static Piece named(String producer, Slice slice, Batch batch) {
            return new Piece(new Name(producer, slice.sequence(), batch.calledAt()), slice, batch);
        }

        Piece part(int from, int to) {
            return of(slice, new Batch(batch.first() + from, range(batch.records(), from, to), batch.calledAt()));
        }
    }

    private final TercetClient client;
    private final Consumer<String> report;
    private final HeldBatches held;
    private final ErasedNumbers erased;

    /** One for each replayed part of a bundle, since each keeps only one batch under a name. */
    private final Set<HeldBatches> heldParts = ConcurrentHashMap.newKeySet();

    /** @param report is told, on any thread, of acknowledged records that the site had lost */
    ClusterDestination(TercetClient client, Consumer<String> report) {
        this.client = client;
        this.report = report;
        this.held = new HeldBatches(client, report);
        this.erased = new ErasedNumbers(client);
    }

    @Override
    public Saved save(Slice slice, Batch batch, Consumer<String> onRetry) {
        Saved saved = saveBatch(slice, batch, onRetry);
        held.awaitRoom();
        return saved;
    }

    @Override
    public Saved saveBundle(List<Share> shares, boolean isWhole, Consumer<String> onRetry) {
        Saved saved = Saved.all(byMinute(shares).entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        SLICES_AT_ONCE, minute -> saveMinute(minute.getKey(), minute.getValue(), isWhole, onRetry)))
                .toList());
        held.awaitRoom();
        return saved;
    }

    private static Map<Long, List<Share>> byMinute(List<Share> shares) {
        Map<Long, List<Share>> byMinute = new TreeMap<>();
        for (Share share : shares) {
            share.batches().stream()
                    .collect(Collectors.groupingBy(Batch::calledAt))
                    .forEach((minute, batches) -> byMinute.computeIfAbsent(minute, _ -> new ArrayList<>())
                            .add(new Share(share.slice(), batches)));
        }
        return byMinute;
    }

    /** A batch has one date, so each minute's calls are a bundle of their own, with the minute in its name. */
    private Saved saveMinute(long calledAt, List<Share> shares, boolean isWhole, Consumer<String> onRetry) {
        Slice any = shares.getFirst().slice();
        boolean isDated = calledAt != Ingest.ANY_TIME;
        if (isDated && shares.stream().anyMatch(share -> share.slice().isReadDifferently())) {
            // These calls may have been of another minute, which was never saved.
            return saveEach(shares, onRetry);
        }
        Name name = new Name(any.producer() + (isDated ? "-at-" + calledAt : ""), any.bundle(), calledAt);
        if (isForgotten(name, shares.stream().map(Share::slice).toList())) {
            return Saved.nothing();
        }
        if (isWhole) {
            return saveWhole(name, shares, onRetry);
        }
        HeldBatches holder = new HeldBatches(client, report);
        Saved part = savePart(name, shares, holder, onRetry);
        heldParts.add(holder);
        return new Saved(part.stamp(), part.confirmed().whenComplete((_, _) -> heldParts.remove(holder)));
    }

    @Override
    public Map<Long, Long> erasedAmong(Supplier<List<Long>> numbers, long sinceMillis) {
        return erased.among(numbers, sinceMillis);
    }

    @Override
    public long now() {
        return client.now();
    }

    @Override
    public void confirmNow() {
        // Each batch's own future tells of a failure.
        Thread.startVirtualThread(new FutureTask<>(
                () -> {
                    // What these send again is held with the rest.
                    heldParts.forEach(HeldBatches::confirmAll);
                    held.confirmAll();
                },
                null));
    }

    private Saved saveWhole(Name name, List<Share> shares, Consumer<String> onRetry) {
        Edges all = new Edges(0);
        shares.forEach(share -> all.addAll(share.records()));
        return sendWhole(name, all, onRetry)
                .map(receipt -> hold(held, name, receipt, () -> saveWhole(name, shares, _ -> {})))
                .orElseGet(() -> saveEach(shares, onRetry));
    }

    /** If an empty batch cannot take the bundle's name, then the bundle has it, and these records are saved. */
    private Saved savePart(Name name, List<Share> shares, HeldBatches holder, Consumer<String> onRetry) {
        // One refusal is the usual answer here, and no reason to pause.
        AtomicInteger refusals = new AtomicInteger();
        Consumer<String> afterTheFirst = why -> {
            if (refusals.getAndIncrement() > 0) {
                onRetry.accept(why);
            }
        };
        while (sendUnlessTaken(name, new Edges(0), afterTheFirst).isEmpty()) {
            OptionalLong stamp = client.stampOf(client.homeSite(), name.producer, name.sequence);
            if (stamp.isPresent()) {
                int records = shares.stream()
                        .mapToInt(share -> share.records().size())
                        .sum();
                return hold(
                        holder,
                        name,
                        new Receipt(stamp.getAsLong(), records),
                        () -> savePart(name, shares, holder, _ -> {}));
            }
        }
        return saveEach(shares, onRetry);
    }

    private Saved saveEach(List<Share> shares, Consumer<String> onRetry) {
        return Saved.all(shares.stream()
                .gather(Gatherers.mapConcurrent(
                        SLICES_AT_ONCE,
                        share -> Saved.all(share.batches().stream()
                                .map(batch -> saveBatch(share.slice(), batch, onRetry))
                                .toList())))
                .toList());
    }

    private Saved saveBatch(Slice slice, Batch batch, Consumer<String> onRetry) {
        Piece whole = batch.first() == 0 ? Piece.named(slice.producer(), slice, batch) : Piece.of(slice, batch);
        if (isForgotten(whole.name, List.of(slice))) {
            return Saved.nothing();
        }
        Saved saved = saveInPieces(whole, onRetry);
        if (slice.wasAcknowledged() && saved.stamp() > slice.savedBy()) {
            report.accept("the site lacked a batch of " + batch.records().size()
                    + " records whose messages were acknowledged by " + slice.savedBy()
                    + "; they are saved again, with the stamp " + saved.stamp());
        }
        return saved;
    }

    private Saved saveInPieces(Piece piece, Consumer<String> onRetry) {
        int size = piece.batch.records().size();
        Optional<Receipt> whole = sendWhole(piece.name, piece.batch.records(), onRetry);
        if (whole.isPresent()) {
            return hold(held, piece.name, whole.get(), () -> saveInPieces(piece, _ -> {}));
        } else if (size == 1) {
            // The messages were read differently before, as they are after a compaction or with other options.
            return saveInPieces(Piece.named("kafka-" + UUID.randomUUID(), piece.slice, piece.batch), onRetry);
        }
        onRetry.accept("a batch is being sent in pieces");
        Saved firstHalf = saveInPieces(piece.part(0, size / 2), onRetry);
        awaitCounted(firstHalf.stamp());
        return Saved.all(List.of(firstHalf, saveInPieces(piece.part(size / 2, size), onRetry)));
    }

    /** What has to be sent again is confirmed only once that copy is. */
    private static Saved hold(HeldBatches holder, Name name, Receipt receipt, Supplier<Saved> saveAgain) {
        AtomicReference<Saved> again = new AtomicReference<>(Saved.nothing());
        CompletionStage<Void> released = holder.hold(name.producer, name.sequence, receipt, () -> {
            Saved copy = saveAgain.get();
            again.set(copy);
            return copy.stamp();
        });
        return new Saved(
                receipt.stamp(),
                released.thenCompose(_ -> Objects.requireNonNull(again.get()).confirmed())
                        .toCompletableFuture());
    }

    /** Returns nothing if these records can never be saved under this name. */
    private Optional<Receipt> sendWhole(Name name, Edges records, Consumer<String> onRetry) {
        try {
            return sendUnlessTaken(name, records, onRetry, Splitting.ALWAYS);
        } catch (TercetException e) {
            if (e.code() != ErrorCode.TOO_LARGE || records.size() == 1) {
                throw e;
            }
        }
        // The empty batch comes too late if the partition's last consumer has just saved the records whole.
        return sendUnlessTaken(name, new Edges(0), onRetry).isPresent()
                ? Optional.empty()
                : sendUnlessTaken(name, records, onRetry);
    }

    private Optional<Receipt> sendUnlessTaken(Name name, Edges records, Consumer<String> onRetry) {
        return sendUnlessTaken(name, records, onRetry, Splitting.NEVER);
    }

    private Optional<Receipt> sendUnlessTaken(Name name, Edges records, Consumer<String> onRetry, Splitting splitting) {
        try {
            return Optional.of(client.save(name.producer, name.sequence, records, name.calledAt, onRetry, splitting));
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Whether the site no longer knows a batch that it has acknowledged. */
    private boolean isForgotten(Name name, List<Slice> slices) {
        if (slices.stream().noneMatch(slice -> slice.mayBeForgottenAt(now()))
                || !slices.stream().allMatch(Slice::wasAcknowledged)) {
            return false;
        }
        try {
            client.stampOf(client.homeSite(), name.producer, name.sequence);
            return false;
        } catch (TercetException e) {
            if (e.code() != ErrorCode.HISTORY_GONE) {
                throw e;
            }
            return true;
        }
    }

    static Edges range(Edges records, int from, int to) {
        Edges range = new Edges(to - from);
        for (int i = from; i < to; i++) {
            range.add(records.first(i), records.second(i));
        }
        return range;
    }

    /** A producer's token may read the status, but not ask a question. Ingest goes on while T is frozen. */
    private void awaitCounted(long stamp) {
        for (Status status = client.status();
                status.watermark() < stamp && status.state() != Status.State.FROZEN;
                status = client.status()) {
            try {
                Thread.sleep(POLL_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException("the source is stopping");
            }
        }
    }
}
