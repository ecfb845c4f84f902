package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds counts at past epochs. A subscriber's past counts are its present counts less its later changes. Each change
 * points to the one before, so the cost depends on how often the subscriber changed, not on how far back the epoch is.
 */
final class Lookup {
    /** A page of an export is looked up while the node's other tasks wait, so it must be short. */
    private static final int MAX_SCANNED = 25_000;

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
            List<Walk> walks = store.settled(() ->
                    numbers.stream().map(number -> new Walk(number, epochs)).toList());
            List<Walk> moving =
                    walks.stream().filter(walk -> walk.changed > oldest).toList();
            if (!moving.isEmpty()) {
                Span span = store.log().span();
                Map<Integer, List<Walk>> byShard = moving.stream()
                        .collect(Collectors.groupingBy(walk -> walk.shard, TreeMap::new, Collectors.toList()));
                scheduler.offload(() -> byShard.forEach((shard, group) -> walkBack(span, shard, group, oldest)));
            }
            walks.forEach(walk -> walk.settleFrom(Long.MIN_VALUE));
            return IntStream.range(0, epochs.size())
                    .mapToObj(index ->
                            walks.stream().map(walk -> walk.found[index]).toList())
                    .toList();
        });
    }

    TallyCalls.Scanned scan(TallyCalls.AskScan ask) {
        int limit = Math.min(ask.limit(), MAX_SCANNED);
        List<Long> numbers = new ArrayList<>();
        long[] next = store.settled(() -> {
            long id = ask.id();
            for (long shard = ask.shard(); shard < Table.SHARDS; shard++, id = 0) {
                Records records = store.table().shard((int) shard).records();
                for (; id < records.size(); id++) {
                    if (numbers.size() == limit) {
                        return new long[] {shard, id};
                    }
                    numbers.add(records.get((int) id, Records.NUMBER));
                }
            }
            return new long[0];
        });
        List<Counts> counts = subscribers(numbers, List.of(ask.epoch())).getFirst();
        long[] rows = IntStream.range(0, numbers.size())
                .filter(i -> counts.get(i).edges() > 0)
                .boxed()
                .flatMapToLong(i -> LongStream.of(
                        numbers.get(i), counts.get(i).triangles(), counts.get(i).edges()))
                .toArray();
        return new TallyCalls.Scanned(rows, next.length == 0 ? null : next);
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
    private final class Walk {
        private final List<Long> epochs;
        private final Counts[] found;
        private final int shard;
        private final int id;
        private Counts counts = Counts.ZERO;

        /** No change that has yet to be undone is after this epoch. */
        private long changed = Long.MIN_VALUE;

        private int unsettled;

        Walk(long number, List<Long> epochs) {
            this.epochs = epochs;
            found = new Counts[epochs.size()];
            unsettled = epochs.size();
            shard = store.table().shardOf(number);
            id = store.table().shard(shard).find(number);
            if (id >= 0) {
                Records records = store.table().shard(shard).records();
                counts = new Counts(records.get(id, Records.TRIANGLES), records.get(id, Records.CONTACTS));
                changed = records.get(id, Records.CHANGED);
            }
        }

        /** Undoes the subscriber's change in this entry, if it has one. Returns whether there may be earlier changes. */
        boolean undo(Entry entry, @Nullable Block block) {
            int row = block == null ? -1 : block.find(id);
            if (block == null || row < 0) {
                changed = entry.previous();
                return true;
            }
            settleFrom(entry.epoch());
            counts = new Counts(counts.triangles() - block.closed(row), counts.edges() - block.contacts(row));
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
