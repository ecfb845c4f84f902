package dev.tercet.tally;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The triangles that every subscriber closed in the epochs (since, through]. It slides either way, at the cost of the
 * entries that enter and leave. One thread uses it at a time, inside an offload.
 */
final class Window implements AutoCloseable {
    private final Table table;
    private final WindowShard[] shards = new WindowShard[Table.SHARDS];
    private final List<Pool> pools;
    private long since;
    private long through;

    /** An empty window. */
    Window(Table table, long since) {
        this.table = table;
        this.since = since;
        this.through = since;
        this.pools = table.newPools();
        Arrays.setAll(shards, shard -> new WindowShard(pools.get(shard / Table.GROUP_SHARDS)));
    }

    long since() {
        return since;
    }

    /** The span must hold all entries from the earlier start to the later end. */
    void slide(Span span, long newSince, long newThrough) {
        // Entries are added before others are subtracted, so that no count is ever negative.
        add(span.between(through, newThrough), 1);
        add(span.between(newSince, since), 1);
        add(span.between(newThrough, through), -1);
        add(span.between(since, newSince), -1);
        since = newSince;
        through = newThrough;
    }

    List<Rank> top(Score score, int limit) {
        PriorityQueue<Rank> best = new PriorityQueue<>(Comparator.reverseOrder());
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            shards[shard].offer(table.shard(shard), since, score, best, limit);
        }
        return best.stream().sorted().toList();
    }

    /** Called by a task. */
    @Override
    public void close() {
        table.free(pools);
    }

    private void add(List<Stored> entries, int sign) {
        table.forEachGroup(Stored.bytes(entries), first -> {
            for (Stored stored : entries) {
                Block[] blocks = stored.read(first, Table.GROUP_SHARDS);
                for (int i = 0; i < blocks.length; i++) {
                    if (blocks[i] != null) {
                        shards[first + i].add(blocks[i], sign);
                    }
                }
            }
        });
    }
}
