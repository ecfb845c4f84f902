package dev.tercet.tally;

import dev.tercet.model.Numbers;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * The header of all that one epoch changed in a tally. An epoch that changed nothing, and in which nobody left the
 * table, has no entry.
 *
 * <pre>
 * magic (4) | epoch (8) | previous (8) | triangles (8) | edges (8) | digest (8)
 *   | each shard's end (4 each) | checksum (4)
 * a {@link Block} for each shard that changed
 * </pre>
 *
 * @param previous the epoch of the entry before, so that a gap in the log cannot pass for a quiet time
 * @param global the whole graph's counts at this epoch
 * @param digest a hash of all blocks so far, by which the replicas of a part can tell that they agree
 * @param ends by shard: where its block ends, from the start of the entry
 */
record Entry(long epoch, long previous, Counts global, long digest, int[] ends) {
    static final int HEADER_BYTES = Integer.BYTES + 5 * Long.BYTES + Table.SHARDS * Integer.BYTES + Checksums.BYTES;

    /** "TEN3". It stands for the format's version, and a reader finds its way past damage by looking for it. */
    static final int MAGIC = 0x54454e33;

    /** Stands for the state before a tally's first entry. It is never stored. */
    static Entry initial(long origin) {
        return new Entry(origin, origin, Counts.ZERO, 0, new int[0]);
    }

    /** Stands for an entry without blocks, until {@link #with} has added them. */
    static Entry following(Entry previous, long epoch, Counts global) {
        int[] ends = new int[Table.SHARDS];
        Arrays.fill(ends, HEADER_BYTES);
        return new Entry(epoch, previous.epoch, global, previous.digest, ends);
    }

    /** The shards must come in order. */
    Entry with(int shard, byte[] block) {
        int[] later = ends.clone();
        Arrays.fill(later, shard, Table.SHARDS, Math.addExact(start(shard), block.length));
        return block.length == 0 ? this : new Entry(epoch, previous, global, mix(digest, block, block.length), later);
    }

    static byte[] encode(long epoch, Entry previous, Counts global, byte[][] blocks) {
        Entry entry = following(previous, epoch, global);
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            entry = entry.with(shard, blocks[shard]);
        }
        ByteBuffer out = ByteBuffer.allocate(entry.bytes()).put(entry.header());
        Arrays.stream(blocks).forEach(out::put);
        return out.array();
    }

    byte[] header() {
        ByteBuffer out =
                ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putLong(epoch).putLong(previous);
        out.putLong(global.triangles()).putLong(global.edges()).putLong(digest);
        Arrays.stream(ends).forEach(out::putInt);
        return Checksums.withChecksum(out.array());
    }

    /** Needs only the header's bytes. */
    static Entry decode(byte[] bytes) {
        Checksums.verify(bytes, 0, bytes.length < HEADER_BYTES ? 0 : HEADER_BYTES, "an entry of the tally's log");
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (in.getInt() != MAGIC) {
            throw Checksums.corrupt("the tally's log is in an unknown format");
        }
        Entry entry = new Entry(
                in.getLong(),
                in.getLong(),
                new Counts(in.getLong(), in.getLong()),
                in.getLong(),
                new int[Table.SHARDS]);
        in.asIntBuffer().get(entry.ends);
        return entry;
    }

    /** Whether this entry, given whole, was made by a replica that had the same changes as this one until then. */
    boolean continues(Entry before, byte[] whole) {
        return whole.length == bytes()
                && continues(before, end -> Arrays.copyOfRange(whole, end - Checksums.BYTES, end));
    }

    /** @param checksumBefore gives the last bytes of the block that ends there */
    boolean continues(Entry before, IntFunction<byte[]> checksumBefore) {
        long expected = before.digest;
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            expected = ends[shard] == start(shard)
                    ? expected
                    : mix(expected, checksumBefore.apply(ends[shard]), Checksums.BYTES);
        }
        return previous == before.epoch && digest == expected;
    }

    private static long mix(long digest, byte[] bytes, int blockEnd) {
        return Numbers.hash(ByteBuffer.wrap(bytes).getInt(blockEnd - Checksums.BYTES), digest);
    }

    boolean isSameAs(Entry other) {
        return epoch == other.epoch
                && previous == other.previous
                && global.equals(other.global)
                && digest == other.digest
                && Arrays.equals(ends, other.ends);
    }

    int bytes() {
        return start(Table.SHARDS);
    }

    int start(int shard) {
        return shard == 0 ? HEADER_BYTES : ends[shard - 1];
    }

    /** Verifies all the blocks of the whole entry. A shard that did not change has null. */
    Block[] blocks(byte[] whole) {
        if (whole.length != bytes()) {
            throw Checksums.corrupt("the tally's entry for epoch " + epoch + " is cut short");
        }
        return blocks(whole, 0, 0, Table.SHARDS);
    }

    /** The same for some shards, given the entry's bytes from {@code skipped} on. */
    Block[] blocks(byte[] bytes, int skipped, int firstShard, int shards) {
        Block[] blocks = new Block[shards];
        for (int i = 0; i < shards; i++) {
            int start = start(firstShard + i);
            int length = ends[firstShard + i] - start;
            blocks[i] = length == 0 ? null : new Block(bytes, start - skipped, length);
        }
        return blocks;
    }
}
