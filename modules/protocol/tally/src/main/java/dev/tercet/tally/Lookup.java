package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
     * While T is frozen, the way back to it grows for hours, but the same epoch is asked about again and again. So the
     * outcome of a walk this long is remembered.
     */
    private static final int LONG_WALK_STEPS = 256;

    private static final int MAX_REMEMBERED = 1_024;

    private record Question(long number, List<Long> epochs) {}

    private final SequencedMap<Question, List<Counts>> remembered = new LinkedHashMap<>();
    private final Scheduler scheduler;
    private final Store store;
    private final long origin;

    Lookup(Scheduler scheduler, Store store, long origin) {
        this.scheduler = scheduler;
        this.store = store;
        this.origin = origin;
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
        return epochs.getFirst() >= historyEnd ? find.get() : scheduler.offload(find);
    }

    /**
     * By epoch, then by number.
     *
     * @param epochs ascending, and all applied
     */
    List<List<Counts>> subscribers(List<Long> numbers, List<Long> epochs) {
        long oldest = Math.max(epochs.getFirst(), origin);
        return store.log().reading(oldest, pinned -> {
            requireHistory(pinned, oldest);
            List<List<Counts>> known = numbers.stream()
                    .map(number -> remembered.get(new Question(number, epochs)))
                    .toList();
            List<List<Walk>> walks = store.settled(() -> IntStream.range(0, numbers.size())
                    .mapToObj(i -> known.get(i) == null ? walksOf(numbers.get(i), epochs, oldest) : List.<Walk>of())
                    .toList());
            Map<Integer, List<Walk>> moving = walks.stream()
                    .flatMap(List::stream)
                    .filter(walk -> walk.changed > oldest)
                    .collect(Collectors.groupingBy(walk -> walk.shard, TreeMap::new, Collectors.toList()));
            if (!moving.isEmpty()) {
                Span span = store.log().span();
                scheduler.offload(() -> moving.forEach((shard, group) -> walkBack(span, shard, group, oldest)));
            }
            List<List<Counts>> byNumber = IntStream.range(0, numbers.size())
                    .mapToObj(i -> Objects.requireNonNullElseGet(
                            known.get(i), () -> finish(new Question(numbers.get(i), epochs), walks.get(i))))
                    .toList();
            return IntStream.range(0, epochs.size())
                    .mapToObj(index ->
                            byNumber.stream().map(counts -> counts.get(index)).toList())
                    .toList();
        });
    }

    /** A subscriber who has left and come back has had several ids. Its counts are zero under all but one of them. */
    private List<Walk> walksOf(long number, List<Long> epochs, long oldest) {
        int index = store.table().shardOf(number);
        Shard shard = store.table().shard(index);
        List<Walk> walks = new ArrayList<>(1);
        int id = shard.find(number);
        if (id >= 0) {
            walks.add(new Walk(
                    index, id, shard.records().counts(id), shard.records().get(id, Records.CHANGED), epochs));
        }
        shard.tombstones()
                .of(number, oldest)
                .forEach(left -> walks.add(new Walk(index, left.id(), Counts.ZERO, left.changed(), epochs)));
        return walks;
    }

    private List<Counts> finish(Question question, List<Walk> walks) {
        walks.forEach(walk -> walk.settleFrom(Long.MIN_VALUE));
        List<Counts> byEpoch = IntStream.range(0, question.epochs.size())
                .mapToObj(index -> walks.stream().map(walk -> walk.found[index]).reduce(Counts.ZERO, Counts::plus))
                .toList();
        if (walks.stream().anyMatch(walk -> walk.steps >= LONG_WALK_STEPS)) {
            remembered.put(question, byEpoch);
            if (remembered.size() > MAX_REMEMBERED) {
                remembered.pollFirstEntry();
            }
        }
        return byEpoch;
    }

    static void requireHistory(Span span, long epoch) {
        if (epoch < span.floor()) {
            throw new TercetException(ErrorCode.HISTORY_GONE, "subscribers' counts are not kept that far back");
        }
    }

    /** Newest change first, so that a block is read once however many of the subscribers it holds. */
    private static void walkBack(Span span, int shard, List<Walk> group, long oldest) {
        PriorityQueue<Walk> queue = new PriorityQueue<>(Comparator.comparingLong(walk -> -walk.changed));
        queue.addAll(group);
        Stored current = null;
        Block block = null;
        while (!queue.isEmpty()) {
            Walk walk = queue.poll();
            Stored stored = span.atOrBefore(walk.changed);
            if (stored == null || stored.epoch() <= oldest) {
                continue;
            }
            if (!stored.equals(current)) {
                current = stored;
                block = stored.read(shard, 1)[0];
            }
            if (walk.undo(stored.entry(), block)) {
                queue.add(walk);
            }
        }
    }

    /** Undoes one subscriber's changes, newest first, and notes its counts at each epoch that was asked for. */
    private static final class Walk {
        private final int shard;
        private final int id;
        private final List<Long> epochs;
        private final Counts[] found;
        private Counts counts;

        /** No change that has yet to be undone is after this epoch. */
        private long changed;

        private int unsettled;
        private int steps;

        Walk(int shard, int id, Counts counts, long changed, List<Long> epochs) {
            this.shard = shard;
            this.id = id;
            this.counts = counts;
            this.changed = changed;
            this.epochs = epochs;
            found = new Counts[epochs.size()];
            unsettled = epochs.size();
        }

        /** Undoes the subscriber's change in this entry, if it has one. Returns whether there may be earlier changes. */
        boolean undo(Entry entry, @Nullable Block block) {
            steps++;
            int row = block == null ? -1 : block.find(id);
            if (block == null || row < 0) {
                changed = entry.previous();
                return true;
            }
            settleFrom(entry.epoch());
            counts = new Counts(counts.triangles() - block.triangles(row), counts.edges() - block.contacts(row));
            changed = entry.epoch() - block.back(row);
            return block.back(row) != 0;
        }

        void settleFrom(long epoch) {
            while (unsettled > 0 && epochs.get(unsettled - 1) >= epoch) {
                found[--unsettled] = counts;
            }
        }
    }
}
