package dev.tercet.kernel;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** Shares a batch of puts among threads: first sorts it by shard, so that each shard then has one writer. */
final class Writing {
    private static final long[] NONE = {};

    private final Workers all;
    private final Keys keys;
    private final List<Writer> writers;
    /** One for each consecutive share of a batch, so a shard gets its pairs in the batch's order. */
    private final List<Bins> bins;

    private final LongAdder puts;

    @SuppressWarnings("NullAway.Init")
    private Workers workers;

    /** Turns an edge into (key, entry) pairs. */
    interface Dealer {
        void deal(long smaller, long larger, Bins bins);
    }

    Writing(Workers all, Keys keys, BigRows bigRows, LongAdder puts) {
        this.all = all;
        this.keys = keys;
        this.puts = puts;
        writers =
                Stream.generate(() -> new Writer(bigRows)).limit(all.threads()).toList();
        bins = Stream.generate(Bins::new).limit(shares(all)).toList();
    }

    /** Starts a batch, which one of the put methods then writes. */
    Writing deal(Edges edges, Dealer dealer) {
        workers = all.forEdges(edges.size());
        int shares = shares(workers);
        workers.forEach(shares, (worker, share) -> {
            Bins own = bins.get(share);
            int to = (int) ((share + 1L) * edges.size() / shares);
            for (int i = (int) ((long) share * edges.size() / shares); i < to; i++) {
                long smaller = edges.first(i);
                long larger = edges.second(i);
                if (smaller < 1 || smaller >= larger || larger > Numbers.MAX) {
                    throw new IllegalArgumentException(
                            "not an edge with its smaller number first: " + smaller + "-" + larger);
                }
                dealer.deal(smaller, larger, own);
            }
            own.sort();
        });
        return this;
    }

    void put(Table table) {
        forEachShard(table, (writer, shard) -> put(writer, table, shard, Integer.MAX_VALUE));
    }

    /** Returns the edges that were absent. */
    Edges putAndList(Table table) {
        long[][] absent = new long[Keys.SHARDS][];
        Arrays.fill(absent, NONE);
        forEachShard(
                table,
                (writer, shard) ->
                        absent[shard] = put(writer, table, shard, Entry.ABSENT).toArray());
        int[] starts = new int[Keys.SHARDS + 1];
        for (int shard = 0; shard < Keys.SHARDS; shard++) {
            starts[shard + 1] = starts[shard] + absent[shard].length;
        }
        long[] ends = new long[starts[Keys.SHARDS]];
        workers.forEach(Keys.SHARDS, (worker, shard) -> {
            long[] pairs = absent[shard];
            for (int i = 0; i < pairs.length; i += 2) {
                long subscriber = keys.number(pairs[i]);
                long neighbour = Entry.number(pairs[i + 1]);
                ends[starts[shard] + i] = Math.min(subscriber, neighbour);
                ends[starts[shard] + i + 1] = Math.max(subscriber, neighbour);
            }
        });
        return Edges.wrap(ends);
    }

    /** Puts an epoch's edges, calls {@code count} while they can be told from older ones, and then settles them. */
    Credits putEpoch(Table table, Function<BusyRows, Credits> count) {
        BusyRows busy = new BusyRows();
        FreshEntries.Unsettled[] unsettled = new FreshEntries.Unsettled[Keys.SHARDS];
        forEachShard(table, (writer, shard) -> {
            writer.markFresh(shard, busy);
            if (writer.size() > 0) {
                puts.add(writer.size());
                unsettled[shard] = writer.putEpoch(table.forWriting(shard));
            }
        });
        Credits credits = count.apply(busy);
        workers.forEach(Keys.SHARDS, (worker, shard) -> {
            if (unsettled[shard] != null) {
                puts.add(unsettled[shard].pairs().length / 2);
                writers.get(worker).settle(table.forWriting(shard), unsettled[shard]);
            }
        });
        return credits;
    }

    private void forEachShard(Table table, ObjIntConsumer<Writer> job) {
        List<Bins> used = bins.subList(0, shares(workers));
        int[] order = table.fullestFirst();
        workers.forEach(Keys.SHARDS, (worker, item) -> {
            if (writers.get(worker).gather(used, order[item])) {
                job.accept(writers.get(worker), order[item]);
            }
        });
    }

    /** More than the threads, so that one that comes late does not double the time. */
    private static int shares(Workers workers) {
        return 2 * workers.threads() - 1;
    }

    private Pairs put(Writer writer, Table table, int shard, int notedFrom) {
        puts.add(writer.size());
        return writer.put(table.forWriting(shard), notedFrom);
    }
}
