package dev.tercet.jvm;

import dev.tercet.model.offheap.Memory;
import dev.tercet.platform.Disk;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Reads blocks through one ring. Those that lie close together in a file are read as one <i>span</i>, gaps and all,
 * since a request costs a device as much as several more blocks do. For one thread at a time.
 */
final class Spans {
    private static final int MAX_GAP_BYTES = 4 * Disk.BLOCK_BYTES;
    private static final int MAX_SPAN_BYTES = 128 << 10;
    private static final int BUFFER_BYTES = 4 << 20;

    private final Ring ring;
    /** Spans are read into this, and their blocks copied out. Like the ring, it lasts as long as the process. */
    private MemorySegment buffer = MemorySegment.NULL;

    /** By request: its first block, the one after its last, its place in the buffer, and the bytes that it got. */
    private final int[] firsts = new int[Ring.DEPTH];

    private final int[] ends = new int[Ring.DEPTH];
    private final int[] places = new int[Ring.DEPTH];
    private final int[] results = new int[Ring.DEPTH];
    private int requests;
    private int usedBytes;

    Spans(Ring ring) {
        this.ring = ring;
    }

    /** Returns the places in the list of those that it has read. */
    BitSet read(List<Disk.Block> blocks, ToIntFunction<Disk.File> descriptors) {
        BitSet done = new BitSet(blocks.size());
        for (int first = 0, end; first < blocks.size(); first = end) {
            end = endOfSpan(blocks, first);
            Disk.Block block = blocks.get(first);
            int descriptor = descriptors.applyAsInt(block.file());
            if (descriptor != Rings.NO_DESCRIPTOR && block.into().isNative() && block.offset() >= 0) {
                firsts[requests] = first;
                ends[requests] = end;
                places[requests++] = usedBytes;
                long bytes = endOf(blocks.get(end - 1)) - block.offset();
                ring.add(descriptor, block.offset(), end == first + 1 ? block.into() : takeBuffer((int) bytes));
            }
            if (requests == Ring.DEPTH || usedBytes > BUFFER_BYTES - MAX_SPAN_BYTES || end == blocks.size()) {
                finish(blocks, done);
            }
        }
        return done;
    }

    private static int endOfSpan(List<Disk.Block> blocks, int first) {
        Disk.Block start = blocks.get(first);
        int end = first + 1;
        for (; end < blocks.size(); end++) {
            Disk.Block next = blocks.get(end);
            long gap = next.offset() - endOf(blocks.get(end - 1));
            if (!next.file().equals(start.file())
                    || gap < 0
                    || gap > MAX_GAP_BYTES
                    || endOf(next) - start.offset() > MAX_SPAN_BYTES) {
                break;
            }
        }
        return end;
    }

    private static long endOf(Disk.Block block) {
        return block.offset() + block.into().byteSize();
    }

    @SuppressWarnings("restricted")
    private MemorySegment takeBuffer(int bytes) {
        if (buffer.byteSize() == 0) {
            buffer =
                    MemorySegment.ofAddress(new Memory().allocate(BUFFER_BYTES)).reinterpret(BUFFER_BYTES);
        }
        usedBytes += bytes;
        return buffer.asSlice(usedBytes - bytes, bytes);
    }

    private void finish(List<Disk.Block> blocks, BitSet done) {
        int count = requests;
        requests = usedBytes = 0;
        ring.finish(results);
        for (int request = 0; request < count; request++) {
            long start = blocks.get(firsts[request]).offset();
            for (int i = firsts[request]; i < ends[request] && endOf(blocks.get(i)) - start <= results[request]; i++) {
                Disk.Block block = blocks.get(i);
                if (ends[request] > firsts[request] + 1) {
                    MemorySegment.copy(
                            buffer,
                            places[request] + block.offset() - start,
                            block.into(),
                            0,
                            block.into().byteSize());
                }
                done.set(i);
            }
        }
    }
}
