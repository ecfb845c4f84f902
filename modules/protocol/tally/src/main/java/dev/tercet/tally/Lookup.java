package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds counts at past epochs. A subscriber's past counts are its present counts less its later changes. Each change
 * points to the one before, so the cost depends on how often the subscriber changed, not on how far back the epoch is.
 */
final class Lookup {
    /**
     * While T is frozen, the way back to it grows for hours, but the same epoch is asked about again and again. So a walk
     * this long is remembered, as far as it got, and the next question goes on from there.
     */
    private static final int LONG_WALK_STEPS = 256;

    private static final int MAX_REMEMBERED = 1_024;

    /** What a step within a block that has been read counts for in a slice. */
    private static final int STEP_COST_BYTES = 64;

    private record Question(long number, List<Long> epochs, boolean gross) {}

    /** These walks never change. */
    private final SequencedMap<Question, List<Walk>> remembered = new LinkedHashMap<>();

    private final ReadBudget budget;
    private final long timeoutMillis;
    private final Store store;
    private final long origin;

    Lookup(Platform platform, ReadBudget budget, Store store) {
        this.budget = budget;
        this.timeoutMillis = platform.tuning().query().lookupTimeoutMillis;
        this.store = store;
        this.origin = store.identity().origin();
    }

    /** @param epochs ascending, and all applied */
    List<Counts> global(List<Long> epochs) {
        Span span = store.log().span();
        long historyEnd = span.historyEnd(origin);
        if (epochs.getFirst() < historyEnd && !store.identity().keepsGlobalHistory()) {
            throw new TercetException(ErrorCode.NOT_READY, "this tally keeps only the recent global counts");
        }
        Supplier<List<Counts>> find = () -> epochs.stream()
                .map(epoch -> epoch >= historyEnd
                        ? span.entryAt(epoch).global()
                        : store.globalHistory().at(epoch))
                .toList();
        return epochs.getFirst() >= historyEnd
                ? find.get()
                : budget.begin(timeoutMillis).offload(find);
    }

    /**
     * By epoch, then by number.
     *
     * @param epochs ascending, and all applied
     */
    List<List<Counts>> subscribers(List<Long> numbers, List<Long> epochs) {
        return subscribers(numbers, epochs, false);
    }

    /** @param gross whether the triangles that have departed stay away on the way back */
    List<List<Counts>> subscribers(List<Long> numbers, List<Long> epochs, boolean gross) {
        long oldest = Math.max(epochs.getFirst(), origin);
        Read read = budget.begin(timeoutMillis);
        List<Question> questions = numbers.stream()
                .map(number -> new Question(number, epochs, gross))
                .toList();
        return store.log().reading(oldest, pinned -> {
            requireHistory(pinned, oldest);
            List<List<Walk>> walks = store.settled(() ->
                    questions.stream().map(question -> resume(question, oldest)).toList());
            try {
                read.run(waysBack(walks, oldest));
            } finally {
                IntStream.range(0, questions.size()).forEach(i -> remember(questions.get(i), walks.get(i)));
            }
            return IntStream.range(0, epochs.size())
                    .mapToObj(index -> walks.stream()
                            .map(own -> own.stream().map(walk -> walk.at(index)).reduce(Counts.ZERO, Counts::plus))
                            .toList())
                    .toList();
        });
    }

    private List<Walk> resume(Question question, long oldest) {
        List<Walk> earlier = remembered.get(question);
        return earlier == null
                ? walksOf(question.number, question.epochs, question.gross, oldest)
                : earlier.stream().map(Walk::copy).toList();
    }

    private List<WayBack> waysBack(List<List<Walk>> walks, long oldest) {
        Span span = store.log().span();
        return walks.stream()
                .flatMap(List::stream)
                .filter(walk -> walk.changed() > oldest)
                .collect(Collectors.groupingBy(walk -> walk.shard(), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(group -> new WayBack(span, group, oldest))
                .toList();
    }

    /** A subscriber who has left and come back has had several ids. Its counts are zero under all but one of them. */
    private List<Walk> walksOf(long number, List<Long> epochs, boolean gross, long oldest) {
        int index = store.table().shardOf(number);
        Shard shard = store.table().shard(index);
        List<Walk> walks = new ArrayList<>(1);
        int id = shard.find(number);
        if (id >= 0) {
            walks.add(new Walk(
                    index, id, shard.records().counts(id), shard.records().changed(id), epochs, gross));
        }
        shard.tombstones()
                .of(number, oldest)
                .forEach(left -> walks.add(new Walk(index, left.id(), Counts.ZERO, left.changed(), epochs, gross)));
        return walks;
    }

    /** Of two that asked at the same time, the one that got further back is kept. */
    private void remember(Question question, List<Walk> walks) {
        if (walks.stream().anyMatch(walk -> walk.steps() >= LONG_WALK_STEPS)) {
            remembered.merge(question, walks, (old, _) -> reached(walks) < reached(old) ? walks : old);
            if (remembered.size() > MAX_REMEMBERED) {
                remembered.pollFirstEntry();
            }
        }
    }

    private static long reached(List<Walk> walks) {
        return walks.stream().mapToLong(walk -> walk.changed()).max().orElseThrow();
    }

    static void requireHistory(Span span, long epoch) {
        if (epoch < span.floor()) {
            throw new TercetException(ErrorCode.HISTORY_GONE, "subscribers' counts are not kept that far back");
        }
    }

    /** The walks in one shard. The newest change comes first, so a block is read once however many of them it holds. */
    private static final class WayBack implements Read.Job {
        private final PriorityQueue<Walk> queue =
                new PriorityQueue<>(Comparator.comparingLong(walk -> -walk.changed()));
        private final Span span;
        private final long oldest;
        private @Nullable Stored current;
        private @Nullable Block block;

        WayBack(Span span, List<Walk> walks, long oldest) {
            this.span = span;
            this.oldest = oldest;
            queue.addAll(walks);
        }

        @Override
        public long step(int threads) {
            Walk walk = queue.remove();
            Stored stored = span.atOrBefore(walk.changed());
            long cost = STEP_COST_BYTES;
            if (stored == null || stored.epoch() <= oldest) {
                walk.end();
                return cost;
            }
            if (current == null || stored.epoch() != current.epoch()) {
                block = stored.read(walk.shard(), 1)[0];
                current = stored;
                cost += stored.cost(walk.shard());
            }
            walk.undo(stored.entry(), block);
            if (walk.changed() > oldest) {
                queue.add(walk);
            }
            return cost;
        }

        @Override
        public boolean isDone() {
            return queue.isEmpty();
        }
    }
}
