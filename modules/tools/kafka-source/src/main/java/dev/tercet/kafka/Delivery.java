package dev.tercet.kafka;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.client.CallTimeLimits;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The next messages of some partitions, on their way in a thread of their own. The dead letters go first, and then one
 * batch has all the records and moves the offsets. If that is too costly, or too large for the links, it goes in halves,
 * each once T has passed the one before.
 */
final class Delivery {
    static final int BATCH_RECORDS = 100_000;

    /** A check against the erasures is used only while it leaves the batch so long to get its stamp. */
    private static final Duration TO_BE_STAMPED = Duration.ofSeconds(3);

    private static final String ERASED =
            "a number in it has been erased, and the message may have been saved before that";

    /**
     * @param skipped the messages that rightly held no call
     * @param reasons how many dead letters had each
     * @param reached the offset of each partition. It is empty if an offset was elsewhere, and so nothing is known of the rest
     */
    record Outcome(long records, long skipped, Map<String, Long> reasons, Map<Partition, String> reached) {}

    /**
     * A range of a good message's records, or none, and the way that they take their partition.
     *
     * @param before decides whether they are repeats
     */
    private record Step(Partition partition, Place before, Place after, Message.@Nullable Good good, int from, int to) {
        OptionalLong repeatedSince() {
            return good == null ? OptionalLong.empty() : before.repeatedSince(good.original());
        }

        LongStream numbers() {
            return good == null
                    ? LongStream.empty()
                    : IntStream.range(2 * from, 2 * to)
                            .mapToLong(end -> end % 2 == 0
                                    ? good.records().first(end / 2)
                                    : good.records().second(end / 2));
        }
    }

    /** A number of a batch that is being retried has been erased. */
    private static final class Outdated extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final String topicId;
    private final String group;
    private final List<Partition.Cut> cuts;
    private final Destination destination;
    private final DeadLetters letters;
    private final FutureTask<Outcome> task;
    private volatile @Nullable String retryReason;

    // Only its own thread uses these.
    private final Map<Partition, String> stored = new HashMap<>();
    private final Map<String, Long> reasons = new HashMap<>();
    private final Map<Long, Long> erased = new HashMap<>();
    private final Set<Message.Good> setAside = Collections.newSetFromMap(new IdentityHashMap<>());
    private long checkedThrough;
    private long savedRecords;

    /** @param cuts of partitions that share a lane */
    Delivery(String topicId, String group, List<Partition.Cut> cuts, Destination destination, DeadLetters letters) {
        this.topicId = topicId;
        this.group = group;
        this.cuts = List.copyOf(cuts);
        this.destination = destination;
        this.letters = letters;
        task = new FutureTask<>(this::deliver);
    }

    void start() {
        Thread.startVirtualThread(task);
    }

    List<Partition.Cut> cuts() {
        return cuts;
    }

    /** Why Tercet has not taken the batch that is being retried, if there is one. */
    Optional<String> retryReason() {
        return Optional.ofNullable(retryReason);
    }

    /** Nothing until it has ended. Throws if it has failed. */
    Optional<Outcome> outcome() {
        return resultOf(task);
    }

    void cancel() {
        task.cancel(true);
    }

    /** Nothing until the work has ended. Throws if it has failed. */
    static <T> Optional<T> resultOf(Future<T> work) {
        return switch (work.state()) {
            case SUCCESS -> Optional.of(work.resultNow());
            case RUNNING, CANCELLED -> Optional.empty();
            case FAILED ->
                throw work.exceptionNow() instanceof TercetException refusal
                        ? refusal
                        : new TercetException(ErrorCode.NO_REPLY, "cannot deliver messages: " + work.exceptionNow());
        };
    }

    private Outcome deliver() throws InterruptedException {
        List<DeadLetters.Sent> sent = new ArrayList<>();
        List<Step> steps = new ArrayList<>();
        long skipped = 0;
        for (Partition.Cut cut : cuts) {
            Optional.ofNullable(cut.stored()).ifPresent(offset -> stored.put(cut.partition(), offset));
            Place place = cut.from();
            steps.add(new Step(cut.partition(), place, place, null, 0, 0));
            for (Message message : cut.messages()) {
                place = place.meeting(message);
                if (message instanceof Message.Bad(var original, var problem) && original.offset() >= place.read()) {
                    sent.add(letters.send(original, problem.getMessage()));
                    reasons.merge(problem.reason(), 1L, Long::sum);
                } else if (message instanceof Message.Skip skip && skip.to().offset() > place.read()) {
                    skipped += skip.messages();
                }
                steps.add(stepOf(cut.partition(), place, message));
                place = steps.getLast().after;
            }
        }
        for (DeadLetters.Sent letter : sent) {
            letter.await();
        }
        cuts.stream()
                .map(Partition.Cut::opening)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(this::open);
        try {
            save(steps);
            return new Outcome(savedRecords, skipped, reasons, stored);
        } catch (TercetException e) {
            requireConflict(e);
            return new Outcome(savedRecords, 0, reasons, Map.of());
        }
    }

    private void open(Offsets.Advance opening) {
        try {
            destination.save(
                    new Offsets.Head(opening, List.of()),
                    new Edges(0),
                    () -> Ingest.ANY_TIME,
                    why -> retryReason = why);
        } catch (TercetException e) {
            requireConflict(e);
        }
    }

    private static void requireConflict(TercetException e) {
        if (e.code() != ErrorCode.CONFLICT) {
            throw e;
        }
    }

    private static Step stepOf(Partition partition, Place before, Message message) {
        Place after = before.after(message);
        if (message instanceof Message.Good good) {
            int size = good.records().size();
            return new Step(
                    partition,
                    before,
                    after,
                    good,
                    Math.min(before.takenOf(good.original().offset()), size),
                    size);
        }
        return new Step(partition, before, after, null, 0, 0);
    }

    /** Returns the last stamp. */
    private long save(List<Step> steps) throws InterruptedException {
        int records = steps.stream().mapToInt(step -> step.to - step.from).sum();
        if (records <= 2 * BATCH_RECORDS) {
            try {
                return saveChecked(steps);
            } catch (TercetException e) {
                if (e.code() != ErrorCode.TOO_LARGE || records <= 1) {
                    throw e;
                }
            }
        }
        List<Step> first = new ArrayList<>();
        List<Step> second = new ArrayList<>();
        int left = records / 2;
        for (Step step : steps) {
            if (left <= 0) {
                second.add(step);
            } else if (step.good == null || step.to - step.from <= left) {
                first.add(step);
            } else {
                int middle = step.from + left;
                Place between = step.before.within(step.good, middle);
                first.add(new Step(step.partition, step.before, between, step.good, step.from, middle));
                second.add(new Step(step.partition, step.before, step.after, step.good, middle, step.to));
            }
            left -= step.to - step.from;
        }
        long stamp = save(first);
        retryReason = "a batch is being sent in pieces";
        destination.awaitCounted(stamp);
        return save(second);
    }

    /** A check holds for some seconds, and a batch may be refused for hours. So an attempt may need a new one. */
    private long saveChecked(List<Step> steps) throws InterruptedException {
        List<Step> repeats =
                steps.stream().filter(step -> step.repeatedSince().isPresent()).toList();
        var _ = findsNewErasures(repeats);
        while (true) {
            setErasedAside(repeats);
            try {
                return saveWhole(steps, () -> {
                    boolean isOld = checkedThrough - TO_BE_STAMPED.toMillis() < destination.now();
                    if (isOld && findsNewErasures(repeats)) {
                        throw new Outdated();
                    }
                    return checkedThrough;
                });
            } catch (Outdated again) {
                // If an earlier attempt was saved after all, the next is a conflict.
            }
        }
    }

    private boolean findsNewErasures(List<Step> repeats) {
        OptionalLong since = repeats.stream()
                .flatMapToLong(step -> step.repeatedSince().stream())
                .min();
        ErasedNumbers.Found found = since.isEmpty()
                ? new ErasedNumbers.Found(Map.of(), Ingest.ANY_TIME)
                : destination.erasedAmong(
                        repeats.stream().flatMapToLong(Step::numbers).toArray(), since.getAsLong());
        boolean areNew = !erased.entrySet().containsAll(found.done().entrySet());
        erased.putAll(found.done());
        checkedThrough = found.through();
        return areNew;
    }

    private void setErasedAside(List<Step> repeats) throws InterruptedException {
        List<DeadLetters.Sent> sent = new ArrayList<>();
        for (Step step : repeats) {
            if (step.good != null
                    && step.numbers().anyMatch(number -> isErased(number, step))
                    && setAside.add(step.good)) {
                sent.add(letters.send(step.good.original(), ERASED));
                reasons.merge(ERASED, 1L, Long::sum);
            }
        }
        for (DeadLetters.Sent letter : sent) {
            letter.await();
        }
    }

    private boolean isErased(long number, Step step) {
        return !erased.isEmpty()
                && erased.getOrDefault(number, -1L) >= step.repeatedSince().orElse(Long.MAX_VALUE);
    }

    private long saveWhole(List<Step> steps, LongSupplier latestStamp) {
        Dates kept = CallTimeLimits.keptAt(destination.now());
        SortedMap<Long, Edges> byTime = new TreeMap<>();
        Map<Partition, Place> ends = new LinkedHashMap<>();
        for (Step step : steps) {
            ends.put(step.partition, step.after);
            if (step.good != null) {
                long calledAt = step.good.calledAt();
                long time = calledAt == Ingest.ANY_TIME ? calledAt : CallTimeLimits.ofBatch(calledAt, kept);
                copy(step, step.good.records(), byTime.computeIfAbsent(time, _ -> new Edges(0)));
            }
        }
        Edges records = new Edges(0);
        List<Offsets.Run> runs = new ArrayList<>();
        byTime.forEach((time, same) -> {
            records.addAll(same);
            if (time != Ingest.ANY_TIME && same.size() > 0) {
                runs.add(new Offsets.Run(same.size(), time));
            }
        });
        Map<Partition, String> reached = new LinkedHashMap<>();
        ends.forEach((partition, place) -> reached.put(partition, place.textAfter(stored.get(partition))));
        List<Offsets.Move> moves = reached.entrySet().stream()
                .map(end -> new Offsets.Move(end.getKey().name.partition(), stored.get(end.getKey()), end.getValue()))
                .toList();
        long stamp = destination.save(
                new Offsets.Head(new Offsets.Advance(topicId, group, moves), runs),
                records,
                latestStamp,
                why -> retryReason = why);
        retryReason = null;
        savedRecords += records.size();
        stored.putAll(reached);
        return stamp;
    }

    private void copy(Step step, Edges records, Edges into) {
        for (int i = step.from; i < step.to; i++) {
            if (!isErased(records.first(i), step) && !isErased(records.second(i), step)) {
                into.add(records.first(i), records.second(i));
            }
        }
    }
}
