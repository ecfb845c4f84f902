package dev.tercet.graph;

import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard's subscribers: a file, a frozen delta while a rewrite is due, and the active delta. It belongs
 * to the thread that uses its cache.
 *
 * <pre>
 * file + active  --freeze-->  file + frozen + active  --install-->  new file + active
 * </pre>
 */
public final class Shard implements AutoCloseable {
    private record Frozen(Delta delta, FileIdentity identity, Digest digest) {}

    private PageCache cache;
    private FileRows stored;
    private @Nullable Frozen frozen;
    private Delta active;
    private Digest digest;

    public Shard(ShardFile file, PageCache cache) {
        this.cache = cache;
        stored = new FileRows(file, cache);
        active = new Delta();
        digest = file.digest();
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
        return active.bytes() + (frozen == null ? 0 : frozen.delta.bytes());
    }

    /** The heap memory that finds pages: 24 bytes for each. */
    public long indexBytes() {
        return stored.bytes();
    }

    /** All neighbours of one of this shard's subscribers, ascending. For any hub, it gives this shard's slice. */
    public long[] neighbours(long subscriber) {
        FileIdentity identity = file().identity();
        Sharding sharding = identity.sharding();
        long key =
                sharding.isHub(subscriber) ? sharding.sliceKey(subscriber, identity.shard()) : sharding.key(subscriber);
        return row(key, new Probe());
    }

    /** Reads no pages. Fails with CORRUPT, and changes nothing, unless the shard stands just before these changes. */
    public void apply(Changes changes) {
        require(changes, changes.checksumBefore());
        flip(changes, changes.half().sign());
    }

    /** The reverse of {@link #apply}. It may go back past a freeze, or past the file's epoch. */
    public void undo(Changes changes) {
        require(changes, changes.checksumAfter());
        flip(changes, -changes.half().sign());
    }

    /**
     * Sets the changes so far aside for a {@link #rewrite}. Later epochs go to a new delta.
     *
     * @param epoch the one at whose end the shard stands, whether or not that changed it
     */
    public void freeze(long epoch) {
        if (frozen != null) {
            throw new IllegalStateException("the shard is frozen already");
        }
        FileIdentity old = file().identity();
        frozen = new Frozen(active, new FileIdentity(old.sharding(), old.shard(), old.classes(), epoch), digest);
        active = new Delta();
    }

    /**
     * Starts to merge the frozen delta into a new file. The rewrite may run on another thread, but must have stopped
     * before {@link #install} or {@link #close} frees that delta. If it fails, start another.
     */
    public Rewrite rewrite(PageReader reader, PageSink sink) {
        Frozen source = requireFrozen();
        return Rewrite.merging(file(), reader, source.delta, source.digest, new ShardWriter(source.identity, sink));
    }

    /** Replaces the file and the frozen delta by the rewritten file, which may also come from a replica. */
    public void install(ShardFile rewritten) {
        Frozen source = requireFrozen();
        Corrupt.unless(
                rewritten.identity().equals(source.identity)
                        && rewritten.digest().equals(source.digest),
                "the new file of shard " + source.identity.shard() + " does not hold what was frozen");
        stored.forget();
        stored = new FileRows(rewritten, cache);
        frozen = null;
        source.delta.close();
    }

    /** Reads through another cache from now on, so that the old one can be closed. */
    public void useCache(PageCache other) {
        stored.forget();
        cache = other;
        stored = new FileRows(stored.file(), other);
    }

    @Override
    public void close() {
        stored.forget();
        active.close();
        if (frozen != null) {
            frozen.delta.close();
        }
    }

    FileRows stored() {
        return stored;
    }

    /** @param entries sorted; all absent if they arrive, and all present if they depart */
    Changes describe(HalfEpoch half, Entries entries) {
        FileIdentity identity = file().identity();
        return new Changes(identity.shard(), half, identity.classes(), digest.checksum(), entries);
    }

    long touchDelta(long key) {
        return active.touch(key);
    }

    /** By how much the deltas change the row's length. */
    long netChange(long key) {
        return (long) active.netChange(key) + (frozen == null ? 0 : frozen.delta.netChange(key));
    }

    long degree(long key, Probe scratch) {
        return stored.degree(key, scratch.runs) + netChange(key);
    }

    /** Marks those of the probe's numbers that are in the row. */
    void mark(long key, Probe probe) {
        probe.clearMarks();
        stored.flip(key, probe);
        if (frozen != null) {
            frozen.delta.flip(key, probe);
        }
        active.flip(key, probe);
    }

    long[] row(long key, Probe scratch) {
        scratch.numbers.size = 0;
        stored.appendRow(key, scratch.runs, scratch.numbers);
        long[] row = scratch.numbers.toArray();
        return overlay(frozen == null ? row : overlay(row, frozen.delta, key, scratch), active, key, scratch);
    }

    private static long[] overlay(long[] row, Delta delta, long key, Probe scratch) {
        delta.read(key, scratch.unpacked);
        if (scratch.unpacked.size == 0) {
            return row;
        }
        scratch.numbers.setToDifference(row, row.length, scratch.unpacked.values, 0, scratch.unpacked.size);
        return scratch.numbers.toArray();
    }

    private void require(Changes changes, long checksum) {
        FileIdentity identity = file().identity();
        if (changes.shard() != identity.shard()
                || changes.classes() != identity.classes()
                || checksum != digest.checksum()) {
            throw Corrupt.because(
                    "the change log does not continue shard " + identity.shard() + " at " + changes.half());
        }
    }

    private void flip(Changes changes, int sign) {
        Entries entries = changes.entries();
        for (int from = 0, to; from < entries.size(); from = to) {
            to = entries.rowEnd(from);
            active.change(entries.key(from), entries.neighbours.values, from, to, sign);
        }
        digest = new Digest(digest.entries() + (long) sign * entries.size(), digest.checksum() + sign * changes.sum());
    }

    private Frozen requireFrozen() {
        if (frozen == null) {
            throw new IllegalStateException("the shard is not frozen");
        }
        return frozen;
    }
}
