package dev.tercet.kernel;

import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.Plan;
import dev.tercet.model.offheap.Memory;
import java.lang.ref.Cleaner;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/**
 * One slice of one site's graph, off the heap: for every subscriber, the neighbours that hash to this slice.
 *
 * <p>Results, and the order within them, do not depend on the number of threads. Calls exclude one another, so that
 * {@link #close} can never free memory under a batch; only {@link #bytes} and {@link #work} answer at any time. After
 * an exception from a batch the graph is fit only to be closed.
 */
public final class SliceGraph implements AutoCloseable {
    /** What {@link #save} makes can be restored only by a release with the same format. */
    public static final int IMAGE_FORMAT = 1;

    /** @param next where the next piece starts, if there is one */
    public record Piece(byte[] bytes, OptionalLong next) {}

    private static final Cleaner CLEANER = Cleaner.create();

    private final Memory memory = new Memory();
    private final Duties duties;
    private final Keys keys;
    private final BigRows bigRows;
    /** Counted classes, in both directions. An edge that is only sifted so far is in its smaller number's row. */
    private final Table graph;
    /** The other held classes, in the larger number's row only: just one slice then has a row for it. */
    private final Table kept;

    private final Image image;
    private final Workers all;
    private final Cleaner.Cleanable cleanable;
    private final LongAdder work = new LongAdder();
    /** These two are made on first use, so that an idle slice costs next to nothing. */
    @SuppressWarnings("NullAway.Init")
    private Writing writing;

    @SuppressWarnings("NullAway.Init")
    private Closing closing;

    private boolean closed;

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
        all = new Workers(threads, new Crew());
        image = new Image(memory, List.of(graph, kept));
        cleanable = CLEANER.register(this, image::free);
    }

    /**
     * Returns, once each, the records that were never sifted, kept, loaded or applied before, among those whose larger
     * number hashes to this slice. It may run any number of epochs ahead of {@link #apply}.
     *
     * @param records in held classes, smaller number first, in any order, perhaps repeated
     */
    public synchronized Edges sift(Edges records) {
        AtomicBoolean anyKept = new AtomicBoolean();
        Edges unseen = deal(records, (smaller, larger, bins) -> {
                    if (duties.isHere(larger)) {
                        if (duties.isCounted(smaller, larger)) {
                            bins.add(keys.of(smaller), Entry.of(larger, Entry.SIFTED));
                        } else if (!anyKept.getPlain()) {
                            anyKept.set(true);
                        }
                    }
                })
                .putAndList(graph);
        if (anyKept.get()) {
            unseen.addAll(deal(records, this::dealKept).putAndList(kept));
        }
        return unseen;
    }

    /** Re-enters, after a restart, what {@link #sift} returned in classes that the site holds but does not count. */
    public synchronized void keep(Edges edges) {
        deal(edges, this::dealKept).put(kept);
    }

    /**
     * Adds an epoch, and credits each triangle whose triple this site owns, whose last edge is among these, and whose
     * apex hashes to this slice. An edge and its contacts are credited by the slice of its larger number.
     *
     * @param fresh all of the site's first sights of the epoch in counted classes, smaller number first, in any order
     * @throws IllegalStateException if an edge is already in the graph, since it would be counted twice
     */
    public synchronized Credits apply(Edges fresh) {
        requireOpen();
        if (fresh.size() == 0) {
            return Sums.NONE;
        }
        if (closing == null) {
            closing = new Closing(all, () -> new Intersector(graph, bigRows, keys, duties));
        }
        Credits credits = deal(fresh, (smaller, larger, bins) -> {
                    bins.add(
                            keys.of(smaller),
                            duties.isHere(larger) ? Entry.of(larger, Entry.SIFTED) : Writer.READ_ONLY);
                    bins.add(
                            keys.of(larger),
                            duties.isHere(smaller) ? Entry.of(smaller, Entry.SETTLED) : Writer.READ_ONLY);
                })
                .putEpoch(graph, busy -> closing.close(fresh, busy));
        if (closing.metUnsifted()) {
            load(fresh);
        }
        work.add(2L * fresh.size() + closing.probes());
        return credits;
    }

    /** As {@link #apply}, but credits nothing, so many epochs may come in one call. */
    public synchronized void load(Edges fresh) {
        deal(fresh, (smaller, larger, bins) -> {
                    if (duties.isHere(larger)) {
                        bins.add(keys.of(smaller), Entry.of(larger, Entry.SETTLED));
                    }
                    if (duties.isHere(smaller)) {
                        bins.add(keys.of(larger), Entry.of(smaller, Entry.SETTLED));
                    }
                })
                .put(graph);
    }

    /**
     * A copy of the next rows, ending with the one that takes it past the size. The graph may change between pieces:
     * together they hold at least what it did before the first, and at most what it does after the last.
     *
     * @param from 0, or {@link Piece#next}
     */
    public synchronized Piece save(long from, int targetBytes) {
        requireOpen();
        return image.save(from, targetBytes);
    }

    /**
     * Gives a new graph the saved pieces of the same slice, in order. They are copied unchecked into native memory, so
     * the caller must have verified them. It may stop early, but must then too call {@link #finishRestoring}.
     */
    public synchronized void restore(byte[] piece) {
        requireOpen();
        image.restore(piece);
    }

    public synchronized void finishRestoring() {
        requireOpen();
        image.finish();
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
        return work.sum();
    }

    @Override
    public synchronized void close() {
        closed = true;
        cleanable.clean();
    }

    private Writing deal(Edges edges, Writing.Dealer dealer) {
        requireOpen();
        if (writing == null) {
            writing = new Writing(all, keys, bigRows, work);
        }
        return writing.deal(edges, dealer);
    }

    private void dealKept(long smaller, long larger, Bins bins) {
        if (duties.isHere(larger) && !duties.isCounted(smaller, larger)) {
            bins.add(keys.of(larger), Entry.of(smaller, Entry.SETTLED));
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
