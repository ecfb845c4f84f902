package dev.tercet.tally;

import dev.tercet.model.Numbers;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The header of all that one epoch changed in a tally. An epoch that changed nothing has no entry.
 *
 * <pre>
 * version (4) | epoch (8) | previous (8) | triangles (8) | edges (8) | digest (8)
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
    private static final int VERSION = 2;

    /** Stands for the state before a tally's first entry. It is never stored. */
    static Entry initial(long origin) {
        return new Entry(origin, origin, Counts.ZERO, 0, new int[0]);
    }

    static byte[] encode(long epoch, Entry previous, Counts global, byte[][] blocks) {
        ByteBuffer header =
                ByteBuffer.allocate(HEADER_BYTES).putInt(VERSION).putLong(epoch).putLong(previous.epoch);
        header.putLong(global.triangles()).putLong(global.edges());
        long digest = previous.digest;
        for (byte[] block : blocks) {
            if (block.length > 0) {
                digest = Numbers.hash(ByteBuffer.wrap(block).getInt(block.length - Checksums.BYTES), digest);
            }
        }
        header.putLong(digest);
        int end = HEADER_BYTES;
        for (byte[] block : blocks) {
            end += block.length;
            header.putInt(end);
        }
        ByteBuffer out = ByteBuffer.allocate(end).put(Checksums.withChecksum(header.array()));
        Arrays.stream(blocks).forEach(out::put);
        return out.array();
    }

    /** Needs only the header's bytes. */
    static Entry decode(byte[] bytes) {
        Checksums.verify(bytes, 0, bytes.length < HEADER_BYTES ? 0 : HEADER_BYTES, "an entry of the tally's log");
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (in.getInt() != VERSION) {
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
