package dev.tercet.store;

import dev.tercet.feed.Chunk;
import dev.tercet.graph.Changes;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** Moves a replica's shards through its log, in either direction. Nothing may be staged. */
final class Replayer {
    private final Scheduler scheduler;
    private final MemoryShares memory;
    private final ChangeLog log;
    private final LoadedShards shards;

    Replayer(Replica replica, Stores node) {
        this.scheduler = node.platform.scheduler();
        this.memory = node.memory;
        this.log = replica.log;
        this.shards = replica.shards;
    }

    /** Brings those shards up to the epoch that stand before it, each from its own place. */
    void redo(List<LoadedShard> moving, long through) {
        long after = moving.stream().mapToLong(loaded -> loaded.epoch).min().orElse(through);
        log.forEach(after, through, items -> {
            for (Chunk.Item item : items) {
                redo(moving, item);
                awaitRoom();
            }
        });
        shards.locked(() -> shards.reach(before(moving, through), through));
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
            shards.locked(() -> {
                List<Integer> numbers = numbers(List.copyOf(shards.all()));
                items.reversed().forEach(item -> shards.undo(decode(item, numbers)));
                shards.all().forEach(loaded -> loaded.epoch = after);
            });
        }
    }

    void awaitRoom() {
        if (!memory.awaitRoom()) {
            throw new TercetException(
                    ErrorCode.DISK_FULL, "the memory is full, and the disk has no room for a rewrite");
        }
    }

    private void redo(List<LoadedShard> moving, Chunk.Item item) {
        shards.locked(() -> {
            List<LoadedShard> behind = before(moving, item.epoch());
            List<Changes> changes = decode(item, numbers(behind));
            shards.stage(behind, changes);
            shards.reach(behind, item.epoch());
        });
    }

    private List<Changes> decode(Chunk.Item item, List<Integer> numbers) {
        return scheduler.offload(() -> ChangeCodec.decode(item.payload(), numbers));
    }

    private static List<LoadedShard> before(List<LoadedShard> moving, long epoch) {
        return moving.stream()
                .filter(loaded -> !loaded.isDropped && loaded.epoch < epoch)
                .toList();
    }

    private static List<Integer> numbers(List<LoadedShard> shards) {
        return shards.stream().map(loaded -> loaded.number).toList();
    }
}
