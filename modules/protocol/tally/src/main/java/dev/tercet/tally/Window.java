package dev.tercet.tally;

import dev.tercet.platform.Read;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The triangles that every subscriber closed in the epochs (since, through]. It slides either way, at the cost of the
 * entries that enter and leave. One thread uses it at a time, inside an offload.
 */
final class Window implements AutoCloseable {
    private static final long STEP_BYTES_PER_THREAD = 512 << 10;

    private interface Change {
        void apply(WindowShard shard, Block block, long epoch);
    }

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

    /**
     * The jobs that slide it. They must all be done before it is used again.
     *
     * @param span holds all entries from the earlier start to the later end
     */
    List<Read.Job> slide(Span span, long newSince, long newThrough) {
        List<Read.Job> jobs = new ArrayList<>();
        // Entries are added before others are subtracted, so that no count is ever negative.
        plan(span.between(through, newThrough), WindowShard::append, jobs);
        plan(span.between(newSince, since).reversed(), WindowShard::prepend, jobs);
        plan(span.between(newThrough, through), WindowShard::remove, jobs);
        plan(span.between(since, newSince), WindowShard::remove, jobs);
        since = newSince;
        through = newThrough;
        return jobs;
    }

    /** @param start the window's, once the jobs so far are done */
    List<Rank> top(long start, Score score, Prefix prefix, int limit) {
        Leaders leaders = new Leaders(
                limit,
                (shard, id, points) ->
                        new Rank(table.shard(shard).owner(id, start), points, shards[shard].restart(id)));
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            Shard owners = table.shard(shard);
            shards[shard].offer(
                    shard,
                    (id, closed) -> prefix.isAny() || prefix.matches(owners.owner(id, start))
                            ? score.of(closed, owners.records(), id)
                            : 0,
                    leaders);
        }
        return leaders.best();
    }

    /** What one subscriber has closed since its last erasure. The table must be {@linkplain Store#settled settled}. */
    long counted(long number, long start) {
        int index = table.shardOf(number);
        Shard shard = table.shard(index);
        return IntStream.concat(
                        IntStream.of(shard.find(number)),
                        shard.tombstones().of(number, start).stream().mapToInt(Tombstones.Tombstone::id))
                .distinct()
                .filter(id -> id >= 0 && shard.owner(id, start) == number)
                .mapToLong(shards[index]::counted)
                .sum();
    }

    /** The numbers whose erasure was done in the window. */
    Set<Long> erased(long start) {
        Set<Long> numbers = new HashSet<>();
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            Shard owners = table.shard(shard);
            shards[shard].erased().forEach(id -> numbers.add(owners.owner(id, start)));
        }
        return numbers;
    }

    /** Called by a task. */
    @Override
    public void close() {
        table.free(pools);
    }

    private void plan(List<Stored> entries, Change change, List<Read.Job> jobs) {
        if (entries.isEmpty()) {
            return;
        }
        jobs.add(new Read.Job() {
            private List<Stored> left = entries;

            @Override
            public long step(int threads) {
                List<Stored> some = Stored.firstBytes(left, STEP_BYTES_PER_THREAD * threads);
                apply(some, change, threads);
                left = left.subList(some.size(), left.size());
                return Stored.bytes(some);
            }

            @Override
            public boolean isDone() {
                return left.isEmpty();
            }
        });
    }

    private void apply(List<Stored> entries, Change change, int threads) {
        // Each thread holds its blocks of one entry.
        boolean hasLarge = entries.stream().anyMatch(stored -> stored.entry().bytes() > 8 * EntryBytes.AT_ONCE);
        Table.forEachGroup(Stored.bytes(entries), hasLarge ? 1 : threads, first -> {
            for (Stored stored : entries) {
                Block[] blocks = stored.read(first, Table.GROUP_SHARDS);
                for (int i = 0; i < blocks.length; i++) {
                    if (blocks[i] != null) {
                        change.apply(shards[first + i], blocks[i], stored.epoch());
                    }
                }
            }
        });
    }
}
