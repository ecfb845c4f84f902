package dev.tercet.kernel;

import dev.tercet.model.offheap.Memory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * Copies rows out of tables and back, as they lie in memory, which is many times faster than putting their entries.
 * A change to {@link Keys}, {@link Row}, {@link Entry} or {@link BigRows} needs a new {@link SliceGraph#IMAGE_FORMAT}.
 *
 * <pre>
 * piece = ( table and shard: 2 | row | for a long row, its block's length: 4, and the block )*
 * </pre>
 *
 * Rows go in the order of their place, which is the table's index above the key. Nothing here checks the bytes.
 */
final class Image {
    /** A shard's rows are gathered behind an index of one bucket. */
    private static final int INDEX_BYTES = 8;

    private static final int FIRST_GATHERED_BYTES = 4 << 10;

    private final Memory memory;
    private final List<Table> tables;

    private long gathered;
    private long capacityBytes;
    private int endBytes = INDEX_BYTES;
    private int gatheredShard;

    Image(Memory memory, List<Table> tables) {
        this.memory = memory;
        this.tables = tables;
    }

    SliceGraph.Piece save(long from, int targetBytes) {
        Output out = new Output(targetBytes);
        for (int index = (int) (from >>> Keys.REST_BITS); index < tables.size() * Keys.SHARDS; index++) {
            long first = (long) index << Keys.REST_BITS;
            Shard shard = tables.get(index / Keys.SHARDS).shard(index % Keys.SHARDS);
            out.shard = index;
            long stop = shard == null ? 0 : shard.firstRefused(Math.max(from, first), out::add);
            if (stop != 0) {
                return new SliceGraph.Piece(out.toArray(), OptionalLong.of(first | Row.rest(Raw.getLong(stop))));
            }
        }
        return new SliceGraph.Piece(out.toArray(), OptionalLong.empty());
    }

    void restore(byte[] piece) {
        ByteBuffer in = ByteBuffer.wrap(piece).order(ByteOrder.LITTLE_ENDIAN);
        while (in.hasRemaining()) {
            int shard = in.getShort();
            if (shard != gatheredShard) {
                fillShard();
                gatheredShard = shard;
            }
            // A row has at least one byte after its header.
            int rowBytes = Row.bytes(in.getLong(in.position()));
            long row = reserve(rowBytes);
            copy(in, row, rowBytes);
            if (Row.block(row) != 0) {
                int blockBytes = in.getInt();
                long block = memory.allocate(blockBytes);
                copy(in, block, blockBytes);
                Raw.putLong(row + Row.HEADER_BYTES, block);
            }
            endBytes += rowBytes;
        }
    }

    /** Enters the rows that {@link #restore} was still gathering. */
    void finish() {
        fillShard();
        if (gathered != 0) {
            memory.free(gathered, capacityBytes);
            gathered = 0;
            capacityBytes = 0;
        }
    }

    /** The tables, and whatever was on its way into them. */
    void free() {
        finish();
        tables.forEach(Table::free);
    }

    private void fillShard() {
        if (endBytes > INDEX_BYTES) {
            Raw.putInt(gathered, INDEX_BYTES);
            Raw.putInt(gathered + Integer.BYTES, endBytes);
            tables.get(gatheredShard / Keys.SHARDS)
                    .forWriting(gatheredShard % Keys.SHARDS)
                    .fill(gathered, endBytes - INDEX_BYTES);
            endBytes = INDEX_BYTES;
        }
    }

    private long reserve(int bytes) {
        if ((long) endBytes + bytes + Long.BYTES > capacityBytes) {
            long largerBytes = Math.max(FIRST_GATHERED_BYTES, 2 * capacityBytes);
            long larger = memory.allocate(largerBytes);
            if (gathered != 0) {
                Raw.move(gathered, larger, endBytes);
                memory.free(gathered, capacityBytes);
            }
            gathered = larger;
            capacityBytes = largerBytes;
        }
        return gathered + endBytes;
    }

    private static void copy(ByteBuffer in, long address, int bytes) {
        Raw.write(in.array(), in.arrayOffset() + in.position(), address, bytes);
        in.position(in.position() + bytes);
    }

    private static final class Output {
        private final int targetBytes;
        private ByteBuffer out = ByteBuffer.allocate(0);
        private int shard;

        Output(int targetBytes) {
            this.targetBytes = targetBytes;
        }

        /** Refuses the row once the piece is large enough. */
        boolean add(long row) {
            if (out.position() >= targetBytes) {
                return false;
            }
            int rowBytes = Row.bytes(Raw.getLong(row));
            long block = Row.block(row);
            int blockBytes = block == 0 ? 0 : Math.toIntExact(BigRows.bytes(block));
            reserve(Short.BYTES + rowBytes + Integer.BYTES + blockBytes);
            out.putShort((short) shard);
            copy(row, rowBytes);
            if (block != 0) {
                // An address means nothing to another process, and would make equal graphs' images differ.
                out.putLong(out.position() - Row.POINTER_WIDTH, 1).putInt(blockBytes);
                copy(block, blockBytes);
            }
            return true;
        }

        byte[] toArray() {
            return Arrays.copyOf(out.array(), out.position());
        }

        private void reserve(int bytes) {
            if (out.remaining() < bytes) {
                out = ByteBuffer.allocate(Math.max(out.position() + bytes, 2 * out.capacity()))
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .put(out.flip());
            }
        }

        private void copy(long address, int bytes) {
            Raw.read(address, out.array(), out.position(), bytes);
            out.position(out.position() + bytes);
        }
    }
}
