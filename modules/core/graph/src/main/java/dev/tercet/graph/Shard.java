package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard's subscribers: a file, a packed layer, a frozen delta while a merge is due, and the active delta. It belongs
 * to the thread that uses its cache.
 *
 * <pre>
 * file + layer + active  --freeze-->  file + layer + frozen + active  --pack, install---->  file + new layer + active
 *                                                                     --rewrite, install->  new file + active
 * </pre>
 */
public final class Shard implements AutoCloseable {
    private record Frozen(Delta delta, FileIdentity identity, Digest digest) {}

    private static final Delta NO_DELTA = new Delta(1);

    /** Most records are repeats. So a shard starts as if it had been searched once for every this many pages. */
    private static final int PAGES_PER_ASSUMED_LOOKUP = 8;

    private final PageCache cache;
    private FileRows stored;
    private HalfPages halves;

    /** How many rows were lately searched for a neighbour, and how many were read whole. */
    long lookups;

    long wholeReads;

    private Layer layer;
    private @Nullable Frozen frozen;
    private Delta active;

    private Digest digest;
    private long upheavals;

    public Shard(ShardFile file, PageCache cache) {
        this(file, Layer.empty(file), cache);
    }

    /** Stands at the end of the layer's epoch, and takes it over. */
    public Shard(ShardFile file, Layer layer, PageCache cache) {
        if (!layer.span.file().equals(file.identity())) {
            throw new IllegalArgumentException("the layer continues another file");
        }
        this.layer = layer;
        this.cache = cache;
        stored = new FileRows(file, cache);
        halves = new HalfPages(file);
        active = new Delta(file.identity().sharding().shards());
        digest = layer.span.after();
        lookups = file.dataPages() / PAGES_PER_ASSUMED_LOOKUP;
    }

    public ShardFile file() {
        return stored.file();
    }

    /** Of all entries as they stand now. It does not depend on when the shard was rewritten. */
    public Digest digest() {
        return digest;
    }

    /** The native memory of the deltas, which a rewrite gives back. */
    public long deltaBytes() {
        return layer.bytes() + looseBytes();
    }

    /** The part of {@link #deltaBytes} that is not packed yet. */
    public long looseBytes() {
        return active.bytes() + frozen().bytes();
    }

    /** The heap memory that finds pages: 24 bytes for each. */
    public long indexBytes() {
        return stored.bytes();
    }

    /** Lets the {@link HalfPages} take one step toward this size, if they pay, and returns the most that they then hold. */
    public long resizeHalfPages(long mostBytes) {
        // A new edge needs two whole rows. Where those are common, their pages are read anyway.
        boolean pays = lookups > (halves.isOn() ? 2 : 3) * wholeReads;
        if (lookups + wholeReads > file().dataPages()) {
            lookups /= 2;
            wholeReads /= 2;
        }
        return halves.resize(pays ? mostBytes : 0);
    }

    /** Empty while its half pages need no more copies, or have no room for them. */
    public Optional<Halving> nextHalving(int mostPages) {
        return halves.nextHalving(mostPages);
    }

    /** The subscriber's neighbours as far as this shard has them, ascending: all of them, or a hub's slice. */
    public long[] neighbours(long subscriber) {
        long key = file().identity().sharding().key(subscriber);
        LongList row = new LongList();
        LongList scratch = new LongList();
        stored.row(key).appendTo(row, new RunReader());
        layer.overlay(layer.find(key), 0, Rows.END, row, scratch);
        frozen().overlay(frozen().find(key), row, scratch);
        active.overlay(active.find(key), row, scratch);
        return row.toArray();
    }

    /** Reads no pages. Fails with CORRUPT, and changes nothing, unless the shard stands just before these changes. */
    public void apply(Changes changes) {
        require(changes, changes.checksumBefore());
        edit(changes, false);
    }

    /** The reverse of {@link #apply}. It may go back past a freeze, or past the file's epoch. */
    public void undo(Changes changes) {
        require(changes, changes.checksumAfter());
        edit(changes, true);
    }

    /**
     * Sets the changes so far aside for a {@link #pack} or a {@link #rewrite}. Later epochs go to a new delta.
     *
     * @param epoch the one at whose end the shard stands, whether or not that changed it
     */
    public void freeze(long epoch) {
        if (frozen != null) {
            throw new IllegalStateException("the shard is frozen already");
        }
        FileIdentity old = file().identity();
        frozen = new Frozen(active, new FileIdentity(old.sharding(), old.shard(), old.duty(), epoch), digest);
        active = new Delta(old.sharding().shards());
    }

    /**
     * Starts to merge the frozen delta into a new file. The rewrite may run on another thread, but must have stopped
     * before {@link #install} or {@link #close} frees that delta. If it fails, start another.
     *
     * @param kept what a file of the frozen epoch keeps of the dates
     */
    public Rewrite rewrite(PageReader reader, PageSink sink, Dates kept) {
        Frozen source = requireFrozen();
        return new Rewrite(
                file(), reader, layer, source.delta, kept, source.digest, new ShardWriter(source.identity, sink));
    }

    /**
     * Returns the work of merging the frozen delta into a new layer. Like a rewrite, it may run on another thread, but
     * must have ended before the shard is next installed or closed.
     *
     * @param date about the frozen epoch's. Dates near it take the fewest bits.
     */
    public Supplier<Layer> pack(int date) {
        Frozen source = requireFrozen();
        Layer below = layer;
        Layer.Span span = frozenSpan();
        return () -> new EditedRows(below, source.delta).pack(span, date);
    }

    /** Replaces the layer and the frozen delta by the packed layer, and takes that over. */
    public void install(Layer packed) {
        Frozen source = requireFrozen();
        Corrupt.unless(packed.span.equals(frozenSpan()), "a layer does not hold what was frozen");
        layer.close();
        layer = packed;
        frozen = null;
        source.delta.close();
    }

    /** It lasts until the shard is next installed or closed. */
    public Layer layer() {
        return layer;
    }

    /** Replaces the file, the layer and the frozen delta by the rewritten file, which may also come from a replica. */
    public void install(ShardFile rewritten) {
        Frozen source = requireFrozen();
        Corrupt.unless(
                rewritten.identity().equals(source.identity)
                        && rewritten.digest().equals(source.digest),
                "the new file of shard " + source.identity.shard() + " does not hold what was frozen");
        stored.forget();
        stored = new FileRows(rewritten, cache);
        halves = halves.handOver(rewritten);
        layer.close();
        layer = Layer.empty(rewritten);
        frozen = null;
        source.delta.close();
    }

    @Override
    public void close() {
        stored.forget();
        halves.close();
        layer.close();
        active.close();

        if (frozen != null) {
            frozen.delta.close();
        }
    }

    /** How often edges may have come in with old ages, which only a move or an undoing can bring about. */
    long upheavals() {
        return upheavals;
    }

    PageCache cache() {
        return cache;
    }

    FileRows stored() {
        return stored;
    }

    HalfPages halves() {
        return halves;
    }

    boolean hasHalfPages() {
        return halves.isOn();
    }

    Delta active() {
        return active;
    }

    /** Empty unless a merge is due. */
    Delta frozen() {
        return frozen == null ? NO_DELTA : frozen.delta;
    }

    private void require(Changes changes, long checksum) {
        FileIdentity identity = file().identity();
        if (changes.shard() != identity.shard() || changes.duty() != identity.duty() || checksum != digest.checksum()) {
            throw Corrupt.because(
                    "the change log does not continue shard " + identity.shard() + " at " + changes.half());
        }
    }

    private void edit(Changes changes, boolean isUndo) {
        Changes loose = changes.loose();
        int sign = isUndo ? -changes.sign() : changes.sign();
        int gained = changes.isOfAges() ? 0 : sign;
        upheavals += isUndo || loose.movesEdgesIn(file().identity().sharding()) ? 1 : 0;
        active.apply(loose.edited(), loose.edits(isUndo), gained);
        digest =
                new Digest(digest.entries() + (long) gained * changes.size(), digest.checksum() + sign * changes.sum());
    }

    private Layer.Span frozenSpan() {
        Frozen source = requireFrozen();
        return new Layer.Span(file().identity(), file().digest(), source.identity.epoch(), source.digest);
    }

    private Frozen requireFrozen() {
        if (frozen == null) {
            throw new IllegalStateException("the shard is not frozen");
        }
        return frozen;
    }
}
