package dev.tercet.graph;

import java.util.Arrays;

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
    private final long sum;

    Changes(int shard, HalfEpoch half, long classes, long checksumBefore, Entries entries) {
        this.shard = shard;
        this.half = half;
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
        long key = sharding.key(subscriber);
        int from = LongList.lowerBound(entries.keys.values, 0, entries.size(), key);
        return Arrays.copyOfRange(entries.neighbours.values, from, entries.rowEnd(from, key));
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

    long classes() {
        return classes;
    }

    long checksumBefore() {
        return checksumBefore;
    }

    long checksumAfter() {
        return checksumBefore + half.sign() * sum;
    }

    /** Of the entries' hashes. */
    long sum() {
        return sum;
    }

    Entries entries() {
        return entries;
    }
}
