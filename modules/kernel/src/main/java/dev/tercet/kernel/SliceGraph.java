package dev.tercet.kernel;

import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.Plan;
import java.lang.ref.Cleaner;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One slice of one site's graph, off the heap: for every subscriber, the neighbours that hash to this slice.
 *
 * <p>Results, and the order within them, do not depend on the number of threads. Calls exclude one another, so that
 * {@link #close} can never free memory under a batch; only {@link #bytes} and {@link #work} answer at any time. After an
 * exception from a batch the graph is fit only to be closed.
 */
public final class SliceGraph implements AutoCloseable {
    private static final Cleaner CLEANER = Cleaner.create();
    private static final Table.Outcome IGNORED = (key, number, before) -> {};

    private final Memory memory = new Memory();
    private final Duties duties;
    private final Keys keys;
    private final BigRows bigRows;
    /** Counted classes, in both directions. An edge that is only sifted so far is in its smaller number's row. */
    private final Table graph;
    /** The other held classes, in the larger number's row only: just one slice then has a row for it. */
    private final Table kept;

    private final Workers all;
    private final Cleaner.Cleanable cleanable;
    private final AtomicLong work = new AtomicLong();
    /** One for each consecutive share of a batch, so a shard gets its pairs in the batch's order. */
    private final Bins[] graphBins;

    private final Bins[] keptBins;
    private Closing closing;
    private boolean closed;

    /** Deals one edge into bins. */
    private interface Dealer {
        void deal(long smaller, long larger, Bins graphBins, Bins keptBins);
    }

    /** @param threads one works on the caller's thread alone; more also use the common pool */
    public SliceGraph(Homes homes, Plan plan, int site, int index, int parts, long seed, int threads) {
        if (index < 0 || index >= parts || threads < 1) {
            throw new IllegalArgumentException("no slice " + index + " of " + parts + " on " + threads + " threads");
        }
        duties = new Duties(homes, plan, site, index, parts, seed);
        SplittableRandom salts = new SplittableRandom(seed);
        keys = new Keys(salts.nextLong());
        bigRows = new BigRows(memory, salts.nextLong());
        graph = new Table(memory, bigRows);
        kept = new Table(memory, bigRows);
        all = new Workers(threads);
        graphBins = new Bins[threads];
        keptBins = new Bins[threads];
        List<Table> tables = List.of(graph, kept);
        cleanable = CLEANER.register(this, () -> tables.forEach(Table::free));
    }

    /**
     * Returns, once each, the records that were never sifted, kept, loaded or applied before, among those whose larger
     * number hashes to this slice. It may run any number of epochs ahead of {@link #apply}.
     *
     * @param records in held classes, smaller number first, in any order, perhaps repeated
     */
    public synchronized Edges sift(Edges records) {
        Workers workers = deal(records, (smaller, larger, toGraph, toKept) -> {
            if (duties.isHere(larger)) {
                if (duties.isCounted(smaller, larger)) {
                    add(toGraph, smaller, larger);
                } else {
                    add(toKept, larger, smaller);
                }
            }
        });
        Edges[] unseen = new Edges[Keys.SHARDS];
        workers.forEach(Keys.SHARDS, (worker, shard) -> unseen[shard] = siftShard(workers, shard));
        int size = 0;
        for (Edges edges : unseen) {
            size += edges == null ? 0 : edges.size();
        }
        Edges joined = new Edges(size);
        for (Edges edges : unseen) {
            if (edges != null) {
                joined.addAll(edges);
            }
        }
        return joined;
    }

    /** Re-enters, after a restart, what {@link #sift} returned in classes that the site holds but does not count. */
    public synchronized void keep(Edges edges) {
        Workers workers = deal(edges, (smaller, larger, toGraph, toKept) -> {
            if (duties.isHere(larger)) {
                add(toKept, larger, smaller);
            }
        });
        workers.forEach(Keys.SHARDS, (worker, shard) -> put(kept, keptBins, workers, shard, Entry.SETTLED, IGNORED));
    }

    /**
     * Adds an epoch, and credits each triangle whose triple this site owns, whose last edge is among these, and whose
     * apex hashes to this slice. An edge and its contacts are credited by the slice of its larger number.
     *
     * @param fresh all of the site's first sights of the epoch in counted classes, smaller number first, in any order
     * @throws IllegalStateException if an edge is already in the graph, since it would be counted twice
     */
    public synchronized Credits apply(Edges fresh) {
        Workers workers = deal(fresh, this::dealBothWays);
        if (fresh.size() == 0) {
            return new Credits(0, 0, 0, new long[0], new long[0], new int[0]);
        }
        workers.forEach(
                Keys.SHARDS, (worker, shard) -> put(graph, graphBins, workers, shard, Entry.FRESH, this::requireNew));
        if (closing == null) {
            closing = new Closing(all, () -> new Closer(graph, bigRows, keys, duties));
        }
        Credits credits = closing.close(fresh);
        work.addAndGet(closing.probes());
        settle(workers);
        return credits;
    }

    /** As {@link #apply}, but credits nothing, so many epochs may come in one call. */
    public synchronized void load(Edges fresh) {
        settle(deal(fresh, this::dealBothWays));
    }

    /** The smallest {@code limit} of this slice's neighbours of {@code u} above {@code after}, in counted classes. */
    public synchronized long[] neighbours(long u, long after, int limit) {
        Row row = row(u);
        Page page = new Page(after, limit);
        for (int cell = 0; cell < row.cellCount; cell++) {
            long entry = row.entry(cell);
            if (page.wants(Entry.number(entry)) && isSettled(entry)) {
                page.add(Entry.number(entry));
            }
        }
        return page.ascending();
    }

    /** As {@link #neighbours}, for those common to {@code u} and {@code v} whose triple this site owns. */
    public synchronized long[] apexes(long u, long v, long after, int limit) {
        Row uRow = row(u);
        Row vRow = row(v);
        Row shorter = uRow.cellCount <= vRow.cellCount ? uRow : vRow;
        Row longer = shorter == uRow ? vRow : uRow;
        int apexHomes = shorter.cellCount == 0 ? 0 : duties.apexHomes(duties.home(u), duties.home(v));
        Page page = new Page(after, limit);
        for (int cell = 0; apexHomes != 0 && cell < shorter.cellCount; cell++) {
            long entry = shorter.entry(cell);
            long apex = Entry.number(entry);
            if (page.wants(apex)
                    && isSettled(entry)
                    && isSettled(longer.find(bigRows, entry))
                    && duties.owns(apexHomes, apex)) {
                page.add(apex);
            }
        }
        return page.ascending();
    }

    /** Native memory in use. All of it is resident. */
    public long bytes() {
        return memory.inUseBytes();
    }

    /** How many rows have been looked up and entries compared by sifting, loading and applying. */
    public long work() {
        return work.get();
    }

    @Override
    public synchronized void close() {
        closed = true;
        cleanable.clean();
    }

    /** Sorts a batch by shard, so that each shard then has one writer. Returns the workers whose bins it used. */
    private Workers deal(Edges edges, Dealer dealer) {
        requireOpen();
        Workers workers = all.forEdges(edges.size());
        workers.forEach(workers.threads(), (worker, share) -> {
            Bins toGraph = emptied(graphBins, share);
            Bins toKept = emptied(keptBins, share);
            int to = (int) ((share + 1L) * edges.size() / workers.threads());
            for (int i = (int) ((long) share * edges.size() / workers.threads()); i < to; i++) {
                long smaller = edges.first(i);
                long larger = edges.second(i);
                if (smaller < 1 || smaller >= larger || larger > Numbers.MAX) {
                    throw new IllegalArgumentException(
                            "not an edge with its smaller number first: " + smaller + "-" + larger);
                }
                dealer.deal(smaller, larger, toGraph, toKept);
            }
        });
        return workers;
    }

    private static Bins emptied(Bins[] bins, int share) {
        if (bins[share] == null) {
            bins[share] = new Bins();
        }
        bins[share].clear();
        return bins[share];
    }

    private void dealBothWays(long smaller, long larger, Bins toGraph, Bins toKept) {
        if (duties.isHere(larger)) {
            add(toGraph, smaller, larger);
        }
        if (duties.isHere(smaller)) {
            add(toGraph, larger, smaller);
        }
    }

    private void add(Bins bins, long subscriber, long neighbour) {
        long key = keys.of(subscriber);
        bins.add(Keys.shard(key), key, neighbour);
    }

    /** Returns null if the batch has nothing for the shard. */
    private Edges siftShard(Workers workers, int shard) {
        int records = pairs(graphBins, workers, shard) + pairs(keptBins, workers, shard);
        if (records == 0) {
            return null;
        }
        Edges unseen = new Edges(records);
        Table.Outcome noteUnseen = (key, neighbour, before) -> {
            if (before == Entry.ABSENT) {
                long subscriber = keys.number(key);
                unseen.add(Math.min(subscriber, neighbour), Math.max(subscriber, neighbour));
            }
        };
        put(graph, graphBins, workers, shard, Entry.SIFTED, noteUnseen);
        put(kept, keptBins, workers, shard, Entry.SETTLED, noteUnseen);
        return unseen;
    }

    private void settle(Workers workers) {
        workers.forEach(Keys.SHARDS, (worker, shard) -> put(graph, graphBins, workers, shard, Entry.SETTLED, IGNORED));
    }

    private void put(Table table, Bins[] bins, Workers workers, int shard, int state, Table.Outcome outcome) {
        int pairs = pairs(bins, workers, shard);
        if (pairs > 0) {
            for (int share = 0; share < workers.threads(); share++) {
                table.putAll(bins[share], shard, state, outcome);
            }
            work.addAndGet(pairs);
        }
    }

    private static int pairs(Bins[] bins, Workers workers, int shard) {
        int longs = 0;
        for (int share = 0; share < workers.threads(); share++) {
            longs += bins[share].length(shard);
        }
        return longs / 2;
    }

    private void requireNew(long key, long neighbour, int before) {
        if (before < Entry.SIFTED) {
            throw new IllegalStateException("the edge " + keys.number(key) + "-" + neighbour + " was applied twice");
        }
    }

    private Row row(long number) {
        requireOpen();
        long address = Numbers.isValid(number) ? graph.find(keys.of(number)) : 0;
        return address == 0 ? new Row() : new Row().view(address);
    }

    private static boolean isSettled(long entry) {
        return entry != 0 && Entry.state(entry) == Entry.SETTLED;
    }

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("the slice is closed");
        }
    }
}
