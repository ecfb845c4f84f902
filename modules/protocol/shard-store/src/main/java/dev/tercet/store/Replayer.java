package dev.tercet.store;

import static dev.tercet.graph.PageReader.PAGE_BYTES;

import dev.tercet.feed.Chunk;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Holding;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;

/** Moves a replica's shards through its log, in either direction. Nothing may be staged. */
final class Replayer {
    private final Replica replica;
    private final Scheduler scheduler;
    private final Counters counters;
    private final MemoryShares memory;
    private final Debt debt;
    private final ChangeLog log;
    private final LoadedShards shards;
    private final long batchBytes;
    private final long undoBytes;
    private final long looseEntries;

    Replayer(Replica replica, Stores node) {
        this.scheduler = node.platform.scheduler();
        this.counters = node.platform.counters();
        this.replica = replica;
        this.memory = node.memory;
        this.debt = node.debt;
        this.log = replica.log;
        this.shards = replica.shards;
        this.looseEntries = node.tuning.looseEntries;
        this.batchBytes = Math.ceilDiv(node.platform.memoryBytes(), node.tuning.replayDivisor);
        this.undoBytes = Math.ceilDiv(node.platform.memoryBytes(), node.tuning.undoDivisor);
    }

    /** Brings those shards up to the epoch that stand before it, each from its own place. */
    void redo(List<LoadedShard> moving, long through) {
        long after = moving.stream().mapToLong(loaded -> loaded.epoch).min().orElse(through);
        log.forEach(after, through, items -> {
            for (int from = 0, to; from < items.size(); from = to) {
                to = endOfBatch(items, from, batchBytes);
                List<Chunk.Item> batch = items.subList(from, to);
                shards.locked(() -> shards.replay(moving, batch, replica.replayWorkers()));
                awaitRoom();
            }
        });
        shards.locked(() -> shards.reach(
                moving.stream().filter(loaded -> loaded.isBefore(through)).toList(), through));
    }

    /**
     * A log can only be read forward, so this reads it twice, and holds one chunk in memory at a time.
     *
     * @param from the epoch at which all shards stand
     */
    void undo(long from, long to) {
        List<Long> stops = new ArrayList<>(List.of(to));
        log.forEach(to, from, items -> stops.add(items.getLast().epoch()));
        stops.add(from);
        for (int i = stops.size() - 1; i > 0; i--) {
            long after = stops.get(i - 1);
            List<Chunk.Item> items = new ArrayList<>();
            log.forEach(after, stops.get(i), items::addAll);
            LongSummaryStatistics bytes =
                    items.stream().mapToLong(item -> item.payload().length).summaryStatistics();
            counters.hold(Holding.REWIND, bytes.getSum(), bytes.getMax());
            int end = items.size();
            do {
                int start = items.size() - endOfBatch(items.reversed(), items.size() - end, undoBytes);
                undoBatch(
                        items.subList(start, end),
                        start == 0 ? after : items.get(start - 1).epoch());
                end = start;
            } while (end > 0);
        }
    }

    private void undoBatch(List<Chunk.Item> items, long after) {
        if (memory.isFullOfRewinds() && !spillIfDue() && memory.isFullOfRewinds()) {
            throw new TercetException(ErrorCode.DISK_FULL, "the memory is full, and the disk has no room for a rewind");
        }
        shards.locked(() -> {
            List<Integer> numbers =
                    shards.all().stream().map(loaded -> loaded.number).toList();
            shards.undo(scheduler.offload(() -> items.stream()
                    .flatMap(item -> ChangeCodec.decode(item.payload(), numbers, looseEntries).stream())
                    .toList()));
            shards.all().forEach(loaded -> loaded.epoch = after);
        });
        spillIfDue();
        memory.squeeze();
        memory.resizeCache(replica);
    }

    void awaitRoom() {
        if (replica.isWhole()) {
            debt.limit();
        }
        spillIfDue();
        if (!memory.awaitRoom()) {
            throw new TercetException(
                    ErrorCode.DISK_FULL, "the memory is full, and the disk has no room for a rewrite");
        }
    }

    /**
     * A spill reads and writes a whole file, so it is not worth less than a page of memory.
     *
     * @return false if one that was due could not begin
     */
    private boolean spillIfDue() {
        while (memory.mustSpill(replica)) {
            Optional<LoadedShard> largest = shards.all().stream()
                    .filter(loaded -> loaded.isRewound() && !loaded.isFrozen() && loaded.deltaBytes > PAGE_BYTES)
                    .max(Comparator.comparingLong(loaded -> loaded.deltaBytes));
            if (largest.isEmpty() || !replica.rewriter.spill(largest.get())) {
                return largest.isEmpty();
            }
        }
        return true;
    }

    /** Memory is checked only between batches, so each is small beside the budget. */
    private static int endOfBatch(List<Chunk.Item> items, int from, long mostBytes) {
        int to = from;
        for (long bytes = 0; to < items.size() && bytes < mostBytes; to++) {
            bytes += items.get(to).payload().length;
        }
        return to;
    }
}
