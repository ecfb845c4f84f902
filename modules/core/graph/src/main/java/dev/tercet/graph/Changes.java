package dev.tercet.graph;

/**
 * The entries that one shard gained or lost in a half-epoch, in both directions. This is a record of the change log: a
 * file and the changes since its epoch restore a shard, with no help from other shards. Immutable.
 *
 * <pre>
 * {@link Wire} fields = shard | position of the half-epoch | classes | checksum before | row*
 * row         = gap from the previous key + 1 | list of neighbours
 * </pre>
 */
public final class Changes {
    private final int shard;
    private final HalfEpoch half;
    private final long classes;
    private final long checksumBefore;
    private final Entries entries;

    Changes(int shard, HalfEpoch half, long classes, long checksumBefore, Entries entries) {
        this.shard = shard;
        this.half = half;
        this.classes = classes;
        this.checksumBefore = checksumBefore;
        this.entries = entries;
    }

    public int shard() {
        return shard;
    }

    public HalfEpoch half() {
        return half;
    }

    public byte[] encode() {
        Wire.Writer out = new Wire.Writer()
                .field(shard)
                .field(half.position())
                .word(classes)
                .word(checksumBefore);
        long nextKey = 0;
        for (int from = 0, to; from < entries.size(); from = to) {
            to = entries.rowEnd(from);
            out.field(entries.key(from) - nextKey).list(entries.neighbours.values, from, to);
            nextKey = entries.key(from) + 1;
        }
        return out.toArray();
    }

    public static Changes decode(byte[] bytes) {
        Wire.Reader in = new Wire.Reader(bytes);
        int shard = (int) in.field(Integer.MAX_VALUE);
        HalfEpoch half = HalfEpoch.at(in.field(Long.MAX_VALUE));
        long classes = in.word();
        long checksumBefore = in.word();
        Entries entries = new Entries();
        long key = -1;
        while (in.hasMore()) {
            key += 1 + in.field(Sharding.KEY_MASK - key - 1);
            for (long neighbour : in.list()) {
                entries.add(key, neighbour);
            }
        }
        return new Changes(shard, half, classes, checksumBefore, entries);
    }

    /** Whether a shard in this state can take these changes next. With fewer classes, its checksum cannot be compared. */
    boolean canFollow(FileIdentity identity, Digest digest) {
        return identity.shard() == shard
                && (identity.classes() == classes
                        ? digest.checksum() == checksumBefore
                        : (identity.classes() & ~classes) == 0);
    }

    Entries entries() {
        return entries;
    }
}
