package dev.tercet.graph;

/**
 * Entries that one shard gained or lost in a half-epoch. This is a record of the change log: a file and the changes
 * since its epoch restore a shard, with no help from other shards. Immutable.
 *
 * <pre>
 * {@link Wire} = version (1) | shard (2) | position of the half-epoch (8) | cause (1) | classes (8)
 *        | checksum before (8) | number of entries (4) | list of their keys | list of their neighbours
 * </pre>
 */
public final class Changes {
    /** Stored by ordinal. Entries move between groups when a subscriber becomes one of the {@link Hubs}, or stops. */
    enum Cause {
        EDGES,
        MOVE_OUT,
        MOVE_IN
    }

    private final int shard;
    private final HalfEpoch half;
    private final Cause cause;
    private final long classes;
    private final long checksumBefore;
    private final Entries entries;
    private final long sum;

    Changes(int shard, HalfEpoch half, Cause cause, long classes, long checksumBefore, Entries entries) {
        this.shard = shard;
        this.half = half;
        this.cause = cause;
        this.classes = classes;
        this.checksumBefore = checksumBefore;
        this.entries = entries;
        long hashes = 0;
        for (int i = 0; i < entries.size(); i++) {
            hashes += Digest.hash(entries.key(i), entries.neighbour(i));
        }
        sum = hashes;
    }

    public int shard() {
        return shard;
    }

    public HalfEpoch half() {
        return half;
    }

    /** How many entries change. */
    public int size() {
        return entries.size();
    }

    /** The neighbours that the subscriber gained or lost in this shard, ascending. */
    public long[] flipped(Sharding sharding, long subscriber) {
        return entries.row(sharding.key(subscriber));
    }

    /** Whether the entries only move between shards, and no edge arrives or departs. */
    public boolean isMove() {
        return cause != Cause.EDGES;
    }

    public byte[] encode() {
        return new Wire.Writer(64 + 14 * size())
                .field(Wire.VERSION, 1)
                .field(shard, Short.BYTES)
                .field(half.position(), Long.BYTES)
                .field(cause.ordinal(), 1)
                .field(classes, Long.BYTES)
                .field(checksumBefore, Long.BYTES)
                .field(size(), Integer.BYTES)
                .list(entries.keys.values, 0, size())
                .list(entries.neighbours.values, 0, size())
                .seal();
    }

    public static Changes decode(byte[] bytes) {
        Wire.Reader in = new Wire.Reader(bytes);
        int shard = (int) in.field(Short.BYTES);
        HalfEpoch half = HalfEpoch.at(in.field(Long.BYTES));
        int cause = (int) in.field(1);
        Corrupt.unless(cause < Cause.values().length, "changes have an unknown cause");
        long classes = in.field(Long.BYTES);
        long checksumBefore = in.field(Long.BYTES);
        long size = in.field(Integer.BYTES);
        Entries entries = new Entries();
        in.list(size, entries.keys);
        in.list(size, entries.neighbours);
        Corrupt.unless(in.remaining() == 0 && entries.isWellFormed(), "changes are out of order, or too long");
        return new Changes(shard, half, Cause.values()[cause], classes, checksumBefore, entries);
    }

    /** 1 if the shard gains the entries, and -1 if it loses them. */
    int sign() {
        return switch (cause) {
            case EDGES -> half.sign();
            case MOVE_OUT -> -1;
            case MOVE_IN -> 1;
        };
    }

    long classes() {
        return classes;
    }

    long checksumBefore() {
        return checksumBefore;
    }

    long checksumAfter() {
        return checksumBefore + sign() * sum;
    }

    /** Of the entries' hashes. */
    long sum() {
        return sum;
    }

    Entries entries() {
        return entries;
    }
}
