package dev.tercet.tally;

import dev.tercet.model.CreditCodec;
import dev.tercet.model.TallyShards;
import dev.tercet.model.Workers;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every subscriber's present counts. {@link #add} applies an epoch's credits, and says what has changed as an
 * {@link Entry}. {@link #commit} applies the entry of another replica, and {@link #replay} one from the log.
 */
final class Table implements AutoCloseable {
    static final int SHARDS = TallyShards.COUNT;

    /** Neighbouring shards go to one thread, and are fetched from the log by one read. */
    static final int GROUP_SHARDS = 2;

    private static final int GROUPS = SHARDS / GROUP_SHARDS;
    private static final int LEAST_USUAL_ROW_BYTES = 2;

    /** Credits take four times as much heap once they are unpacked. Twice as many are read once for each few shards. */
    private static final int UNPACKED_BYTES = 2 << 20;

    /** One thread adds this many bytes of credits, or of an entry, in some 20 ms. Waking others costs more than it saves. */
    private static final int BYTES_PER_THREAD = 1 << 20;

    private final Shard[] shards = new Shard[SHARDS];
    private final Set<Pool> pools = new LinkedHashSet<>();
    private final long seed;
    private final int threads;
    private final Identity identity;
    private final MemoryShare share;

    /** The epoch in which the next subscriber leaves, unless its counts change first. */
    private long nextLeaving = Long.MAX_VALUE;

    /** In a pool that has been freed. Whoever saw it before then may already have ended the session. */
    private boolean hadDamage;

    Table(Identity identity, MemoryShare share, int threads) {
        this.share = share;
        this.identity = identity;
        this.seed = shardSeed(identity);
        this.threads = threads;
        List<Pool> memoryByGroup = newPools();
        Arrays.setAll(shards, shard -> new Shard(memoryByGroup.get(shard / GROUP_SHARDS), seed, SHARDS + shard));
    }

    static long shardSeed(Identity identity) {
        return TallyShards.seedFor(identity.seed());
    }

    int shardOf(long number) {
        return shardOf(number, seed);
    }

    static int shardOf(long number, long seed) {
        return TallyShards.of(number, seed);
    }

    Shard shard(int index) {
        return shards[index];
    }

    /** One for each group of shards. They last until they are freed, or the table is closed. Called by a task. */
    List<Pool> newPools() {
        return Stream.generate(this::newPool).limit(GROUPS).toList();
    }

    Pool newPool() {
        Pool memory = new Pool(share);
        pools.add(memory);
        return memory;
    }

    /** Lends the work a pool of its own. Called by a task. */
    <T> T withPool(Function<Pool, T> work) {
        Pool memory = newPool();
        try {
            return work.apply(memory);
        } finally {
            free(List.of(memory));
        }
    }

    void free(List<Pool> unused) {
        hadDamage |= unused.stream().anyMatch(Pool::isDamaged);
        unused.forEach(Pool::close);
        unused.forEach(pools::remove);
    }

    /** What the table and its windows take of the node's memory. Called by a task. */
    long residentBytes() {
        long bytes = 0;
        for (Pool pool : pools) {
            bytes += pool.residentBytes();
        }
        return bytes;
    }

    /** Whether something that has spilled has come back damaged. The files are none the worse. Called by a task. */
    boolean isDamaged() {
        return hadDamage || pools.stream().anyMatch(Pool::isDamaged);
    }

    /** The table's size, spilled or not. */
    long bytes() {
        long bytes = 0;
        for (Shard shard : shards) {
            bytes += shard.bytes();
        }
        return bytes;
    }

    long nextLeaving() {
        return nextLeaving;
    }

    /** @return null if the credits hold nothing for this tally, and nobody leaves */
    byte @Nullable [] add(long epoch, List<byte[]> credits, Entry previous) {
        int creditBytes = credits.stream().mapToInt(payload -> payload.length).sum();
        int shardsAtATime = SHARDS / Integer.highestOneBit(Math.clamp(creditBytes / UNPACKED_BYTES, 1, SHARDS));
        byte[][] blocks = new byte[SHARDS][0];
        Counts global = previous.global();
        for (int first = 0; first < SHARDS; first += shardsAtATime) {
            Sorter sorter = new Sorter(
                    previous.global(), creditBytes / SHARDS / LEAST_USUAL_ROW_BYTES, first, first + shardsAtATime);
            credits.forEach(
                    payload -> CreditCodec.decode(payload, identity.part().duty(), sorter));
            global = new Counts(sorter.triangles, sorter.edges);
            forEachRun(creditBytes, (from, end) -> {
                Columns columns = new Columns(sorter.mostRows(from, end));
                for (int shard = from; shard < end; shard++) {
                    if (sorter.byShard[shard] != null) {
                        blocks[shard] = shards[shard].add(epoch, sorter.byShard[shard], columns);
                    }
                }
            });
        }
        boolean isUnchanged =
                global.equals(previous.global()) && Arrays.stream(blocks).allMatch(block -> block.length == 0);
        if (epoch < nextLeaving && isUnchanged) {
            return null;
        }
        removeEmptied(epoch);
        return Entry.encode(epoch, previous, global, blocks);
    }

    /** @param blocks as from {@link Entry#blocks} */
    void commit(Entry entry, Block[] blocks) {
        commitBlocks(entry, blocks);
        removeEmptied(entry.epoch());
    }

    void commit(EntryBytes large) {
        large.forEachRun(blocks -> commitBlocks(large.entry(), blocks));
        removeEmptied(large.entry().epoch());
    }

    private void commitBlocks(Entry entry, Block[] blocks) {
        forEachShard(entry.bytes(), shard -> {
            if (blocks[shard] != null) {
                shards[shard].commit(entry.epoch(), blocks[shard]);
            }
        });
    }

    /** Like {@link #commit}, but for a table that is being loaded from these sections. */
    void replay(Entry entry, Block[] blocks, List<Snapshot.Section> sections) {
        forEachShard(entry.bytes(), shard -> {
            if (blocks[shard] != null && entry.epoch() > sections.get(shard).began()) {
                shards[shard].replay(entry.epoch(), blocks[shard]);
            }
        });
    }

    void finishLoading(long lastEntry) {
        forEachShard(bytes(), shard -> shards[shard].finishLoading(lastEntry - identity.lingerEpochs()));
        removeEmptied(lastEntry);
    }

    /** Forgets who has left, as far as no entry after the epoch concerns them. */
    void forgetThrough(long epoch) {
        Arrays.stream(shards).forEach(shard -> shard.tombstones().forgetThrough(epoch));
    }

    /** The epoch at which the oldest tombstone's subscriber last changed, or the largest long if there is none. */
    long oldestTombstone() {
        return Arrays.stream(shards)
                .mapToLong(shard -> shard.tombstones().oldest())
                .min()
                .orElseThrow();
    }

    /** Lets those leave who have lingered long enough by this epoch. */
    private void removeEmptied(long epoch) {
        long earliest = Long.MAX_VALUE;
        for (Shard shard : shards) {
            earliest = Math.min(earliest, shard.removeEmptied(epoch - identity.lingerEpochs()));
        }
        nextLeaving = earliest == Long.MAX_VALUE ? earliest : earliest + identity.lingerEpochs();
    }

    private void forEachShard(long inputBytes, IntConsumer work) {
        forEachRun(inputBytes, (from, end) -> IntStream.range(from, end).forEach(work));
    }

    /** Divides the shards into runs of whole groups, one for each thread that the input is worth. */
    private void forEachRun(long inputBytes, Run work) {
        int runs = Math.clamp(inputBytes / BYTES_PER_THREAD, 1, Math.min(threads, GROUPS));
        new Workers(runs)
                .forEach(
                        runs,
                        run -> work.on(GROUPS * run / runs * GROUP_SHARDS, GROUPS * (run + 1) / runs * GROUP_SHARDS));
    }

    /** Runs the work for each group, given its first shard. Several threads are used only if the input is large. */
    static void forEachGroup(long inputBytes, int threads, IntConsumer work) {
        new Workers(threads).forInput(inputBytes).forEach(GROUPS, group -> work.accept(group * GROUP_SHARDS));
    }

    @Override
    public void close() {
        free(List.copyOf(pools));
    }

    private interface Run {
        void on(int firstShard, int endShard);
    }

    private final class Sorter implements CreditCodec.Sink {
        private final Rows[] byShard = new Rows[SHARDS];
        private final int rowsGuessed;
        private final int firstShard;
        private final int endShard;
        private long triangles;
        private long edges;

        /** It keeps the rows of a range of shards. */
        Sorter(Counts global, int rowsGuessed, int firstShard, int endShard) {
            this.firstShard = firstShard;
            this.endShard = endShard;
            this.triangles = global.triangles();
            this.edges = global.edges();
            this.rowsGuessed = rowsGuessed;
        }

        @Override
        public void global(long trianglesMore, long edgesMore) {
            triangles += trianglesMore;
            edges += edgesMore;
        }

        @Override
        public void row(long subscriber, long closed, long opened, long contacts) {
            Rows rows = rowsOf(subscriber);
            if (rows != null) {
                rows.add(subscriber, closed, opened, contacts);
            }
        }

        @Override
        public void erased(long subscriber, boolean hasDays) {
            Rows rows = rowsOf(subscriber);
            // One who is not in the table has closed nothing in any window, but the days may still have it.
            if (rows != null && (hasDays || shards[shardOf(subscriber)].find(subscriber) >= 0)) {
                rows.erased.add(subscriber);
            }
        }

        int mostRows(int from, int end) {
            return Arrays.stream(byShard, from, end)
                    .mapToInt(rows -> rows == null ? 0 : rows.size + rows.erased.size())
                    .reduce(0, Math::max);
        }

        private @Nullable Rows rowsOf(long subscriber) {
            int shard = shardOf(subscriber);
            if (shard < firstShard || shard >= endShard) {
                return null;
            }
            if (byShard[shard] == null) {
                byShard[shard] = new Rows(rowsGuessed);
            }
            return byShard[shard];
        }
    }
}
