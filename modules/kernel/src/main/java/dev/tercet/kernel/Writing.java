package dev.tercet.kernel;

import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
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
        bins = Stream.generate(Bins::new).limit(all.threads()).toList();
    }

    /** Starts a batch, which one of the put methods then writes. */
    Writing deal(Edges edges, Dealer dealer) {
        workers = all.forEdges(edges.size());
        int shares = workers.threads();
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
        forEachShard((writer, shard) -> put(writer, table, shard, Integer.MAX_VALUE));
    }

    /** Returns the edges that were absent. */
    Edges putAndList(Table table) {
        long[][] absent = new long[Keys.SHARDS][];
        Arrays.fill(absent, NONE);
        forEachShard((writer, shard) ->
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
    Credits putEpoch(Table table, Supplier<Credits> count) {
        long[][] unsettled = new long[Keys.SHARDS][];
        Arrays.fill(unsettled, NONE);
        forEachShard((writer, shard) -> {
            unsettled[shard] = writer.markFresh();
            if (writer.size() > 0 && put(writer, table, shard, Entry.SIFTED).length != 2 * writer.size()) {
                throw new IllegalStateException("an edge was applied twice");
            }
        });
        Credits credits = count.get();
        workers.forEach(Keys.SHARDS, (worker, shard) -> {
            if (unsettled[shard].length > 0) {
                writers.get(worker).take(unsettled[shard]);
                put(writers.get(worker), table, shard, Integer.MAX_VALUE);
            }
        });
        return credits;
    }

    private void forEachShard(ObjIntConsumer<Writer> job) {
        List<Bins> used = bins.subList(0, workers.threads());
        workers.forEach(Keys.SHARDS, (worker, shard) -> {
            if (writers.get(worker).gather(used, shard)) {
                job.accept(writers.get(worker), shard);
            }
        });
    }

    private Pairs put(Writer writer, Table table, int shard, int notedFrom) {
        puts.add(writer.size());
        return writer.put(table.forWriting(shard), notedFrom);
    }
}
