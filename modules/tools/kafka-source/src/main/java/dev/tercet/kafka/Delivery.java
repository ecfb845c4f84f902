package dev.tercet.kafka;

import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The messages of one slice or one bundle, on their way to Tercet and the dead-letter topic in a thread of their own. */
final class Delivery {
    private static final int BATCH_RECORDS = 100_000;
    private static final String ERASED =
            "a number in it has been erased, and the message may have been saved before that";

    /** @param reasons how many dead letters had each */
    record Totals(long records, Map<String, Long> reasons, Destination.Saved saved) {}

    private final Destination destination;
    private final FutureTask<Totals> task;
    private volatile @Nullable String retryReason;

    // These do not change once it is started.
    private List<Partition.Cut> cuts;
    private boolean isWhole;
    private boolean isStarted;

    /** @param isWhole whether these are all the slices of a new bundle, if they are in one */
    Delivery(List<Partition.Cut> cuts, boolean isWhole, Destination destination, DeadLetters deadLetters) {
        this.cuts = List.copyOf(cuts);
        this.isWhole = isWhole;
        this.destination = destination;
        task = new FutureTask<>(() -> deliver(deadLetters));
    }

    List<Partition.Cut> cuts() {
        return cuts;
    }

    /** Unless it is started. The next consumer of a partition that is left out must not find the bundle saved. */
    void keepOnly(Predicate<Partition> isOurs) {
        if (!isStarted && !cuts.stream().map(Partition.Cut::partition).allMatch(isOurs)) {
            cuts = cuts.stream().filter(cut -> isOurs.test(cut.partition())).toList();
            isWhole = false;
        }
    }

    /** Only once its slices are committed. */
    void start() {
        isStarted = true;
        Thread.startVirtualThread(task);
    }

    boolean isStarted() {
        return isStarted;
    }

    private Totals deliver(DeadLetters deadLetters) throws InterruptedException {
        List<DeadLetters.Sent> rejected = new ArrayList<>();
        Map<String, Long> reasons = new HashMap<>();
        List<Destination.Share> shares = new ArrayList<>();
        long records = 0;
        // One such slice can make its whole bundle go under other names.
        boolean mayBeRenamed =
                cuts.stream().anyMatch(cut -> cut.mayBeRenamedAt(destination.now()) || (!isWhole && cut.hasRepeats()));
        Map<Long, Long> erased = erasedNumbers(mayBeRenamed);
        for (Partition.Cut cut : cuts) {
            boolean isNew = !cut.slice().wasAcknowledged();
            if (!isNew && cut.slice().isReadDifferently()) {
                // Each message is saved or a dead letter. The site would not recognise these batches, and would stamp
                // them anew.
                continue;
            }
            SortedMap<Long, Edges> byMinute = new TreeMap<>();
            for (Message message : cut.messages()) {
                if (message instanceof Message.Good good) {
                    Edges parsed = good.recordsLeftBy(erased, cut.mayBeSavedSince(good, mayBeRenamed));
                    if (parsed.size() < good.records().size()) {
                        rejected.add(deadLetters.send(good.original(), ERASED));
                        reasons.merge(ERASED, 1L, Long::sum);
                    }
                    byMinute.computeIfAbsent(good.batchTimeIn(cut.slice()), _ -> new Edges(0))
                            .addAll(parsed);
                    records += isNew ? parsed.size() : 0;
                } else if (isNew && message instanceof Message.Bad(var original, var problem)) {
                    rejected.add(deadLetters.send(original, problem.getMessage()));
                    reasons.merge(problem.reason(), 1L, Long::sum);
                }
            }
            List<Destination.Batch> batches = batchesOf(byMinute);
            if (!batches.isEmpty()) {
                shares.add(new Destination.Share(cut.slice(), batches));
            }
        }
        Destination.Saved saved;
        if (shares.isEmpty()) {
            saved = Destination.Saved.nothing();
        } else if (shares.getFirst().slice().place() == 0) {
            saved = saveInBatches(shares.getFirst());
        } else {
            // Whoever finds the bundle saved will send no more of its messages, even if other options make them good.
            awaitAll(rejected);
            saved = destination.saveBundle(shares, isWhole, why -> retryReason = why);
            retryReason = null;
        }
        awaitAll(rejected);
        return new Totals(records, reasons, saved);
    }

    private Map<Long, Long> erasedNumbers(boolean mayBeRenamed) {
        long since = cuts.stream()
                .flatMapToLong(cut -> cut.messages().stream()
                        .filter(Message.Good.class::isInstance)
                        .mapToLong(message -> cut.mayBeSavedSince(message, mayBeRenamed)))
                .min()
                .orElse(Long.MAX_VALUE);
        return since == Long.MAX_VALUE ? Map.of() : destination.erasedAmong(this::numbers, since);
    }

    private List<Long> numbers() {
        return cuts.stream()
                .flatMap(cut -> cut.messages().stream())
                .flatMapToLong(message -> message instanceof Message.Good good ? good.numbers() : LongStream.empty())
                .distinct()
                .boxed()
                .toList();
    }

    private static void awaitAll(List<DeadLetters.Sent> letters) throws InterruptedException {
        for (DeadLetters.Sent sent : letters) {
            sent.await();
        }
        letters.clear();
    }

    /** They depend only on the messages, so a replay gives each the same name. */
    private static List<Destination.Batch> batchesOf(SortedMap<Long, Edges> byMinute) {
        List<Destination.Batch> batches = new ArrayList<>();
        long before = 0;
        for (var minute : byMinute.entrySet()) {
            Edges records = minute.getValue();
            for (int first = 0; first < records.size(); first += BATCH_RECORDS) {
                Edges some = ClusterDestination.range(records, first, Math.min(first + BATCH_RECORDS, records.size()));
                batches.add(new Destination.Batch(before + first, some, minute.getKey()));
            }
            before += records.size();
        }
        return batches;
    }

    private Destination.Saved saveInBatches(Destination.Share share) {
        List<Destination.Saved> saved = new ArrayList<>();
        for (Destination.Batch batch : share.batches()) {
            saved.add(destination.save(share.slice(), batch, why -> retryReason = why));
            retryReason = null;
        }
        return Destination.Saved.all(saved);
    }

    /** Whether every message is safe in Tercet or in the dead-letter topic. Throws if that can no longer happen. */
    boolean isAcknowledged() {
        return hasSucceeded(task);
    }

    /** Throws if it has failed. */
    static boolean hasSucceeded(Future<?> work) {
        return switch (work.state()) {
            case SUCCESS -> true;
            case RUNNING, CANCELLED -> false;
            case FAILED ->
                throw work.exceptionNow() instanceof TercetException refusal
                        ? refusal
                        : new TercetException(ErrorCode.NO_REPLY, "cannot deliver messages: " + work.exceptionNow());
        };
    }

    /** Why Tercet has not taken the batch that is being retried, if there is one. */
    Optional<String> retryReason() {
        return Optional.ofNullable(retryReason);
    }

    /** What an earlier consumer had acknowledged is not counted again. */
    Totals totals() {
        return task.resultNow();
    }

    void cancel() {
        task.cancel(true);
    }
}
