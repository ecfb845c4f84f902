package dev.tercet.jvm;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tercet.model.offheap.Memory;
import dev.tercet.platform.Disk;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Reads blocks straight to where they belong, through one ring. Those that lie close together in a file are read as one
 * <i>span</i>, gaps and all, since a request costs a device as much as several more blocks do. For one thread at a time.
 */
final class Spans {
    private static final int MAX_GAP_BYTES = 4 * Disk.BLOCK_BYTES;
    private static final int MAX_SPAN_BYTES = 128 << 10;
    private static final int GAPS_BYTES = 4 << 20;

    private final Ring ring;
    /** The address and length of each piece of the spans, as in {@code iovec}. Like the ring, it lasts as long as the process. */
    private final MemorySegment pieces =
            Arena.global().allocate(JAVA_LONG, 2L * Ring.DEPTH * MAX_SPAN_BYTES / Disk.BLOCK_BYTES);
    /** Each gap has a place of its own here, since some file systems check a block after it has landed. */
    private long gaps;

    /** By request: its first block, the one after its last, and the bytes that it got. */
    private final int[] firsts = new int[Ring.DEPTH];

    private final int[] ends = new int[Ring.DEPTH];
    private final int[] results = new int[Ring.DEPTH];
    private int requests;
    private int pieceWords;
    private long gapBytes;

    Spans(Ring ring) {
        this.ring = ring;
    }

    /**
     * Returns the places in the list of those that it has read.
     *
     * @param hasDevice without one there is nothing to wait for, and a ring would only hand each read to another thread
     */
    BitSet read(List<Disk.Block> blocks, ToIntFunction<Disk.File> descriptors, boolean hasDevice) {
        BitSet done = new BitSet(blocks.size());
        for (int first = 0, end; first < blocks.size(); first = end) {
            end = endOfSpan(blocks, first, hasDevice ? MAX_GAP_BYTES : 0);
            Disk.Block block = blocks.get(first);
            int descriptor = descriptors.applyAsInt(block.file());
            if (descriptor != Rings.NO_DESCRIPTOR && block.into().isNative() && block.offset() >= 0) {
                long list = pieces.address() + (long) Long.BYTES * pieceWords;
                int count = listPieces(blocks, first, end);
                if (hasDevice) {
                    ring.add(descriptor, block.offset(), list, count);
                } else {
                    results[requests] = Linux.read(descriptor, block.offset(), list, count);
                }
                firsts[requests] = first;
                ends[requests++] = end;
            }
            if (requests == Ring.DEPTH || gapBytes > GAPS_BYTES - MAX_SPAN_BYTES || end == blocks.size()) {
                finish(blocks, done);
            }
        }
        return done;
    }

    private static int endOfSpan(List<Disk.Block> blocks, int first, int maxGapBytes) {
        Disk.Block start = blocks.get(first);
        int end = first + 1;
        for (; end < blocks.size(); end++) {
            Disk.Block next = blocks.get(end);
            long gap = next.offset() - endOf(blocks.get(end - 1));
            if (!next.file().equals(start.file())
                    || !next.into().isNative()
                    || gap < 0
                    || gap > maxGapBytes
                    || endOf(next) - start.offset() > MAX_SPAN_BYTES) {
                break;
            }
        }
        return end;
    }

    private static long endOf(Disk.Block block) {
        return block.offset() + block.into().byteSize();
    }

    /** Returns how many the span has: one for each block, and one for each gap. */
    private int listPieces(List<Disk.Block> blocks, int first, int end) {
        int before = pieceWords;
        for (int i = first; i < end; i++) {
            Disk.Block block = blocks.get(i);
            long gap = i == first ? 0 : block.offset() - endOf(blocks.get(i - 1));
            if (gap > 0) {
                gaps = gaps != 0 ? gaps : new Memory().allocate(GAPS_BYTES);
                addPiece(gaps + gapBytes, gap);
                gapBytes += gap;
            }
            addPiece(block.into().address(), block.into().byteSize());
        }
        return (pieceWords - before) / 2;
    }

    private void addPiece(long address, long bytes) {
        pieces.setAtIndex(JAVA_LONG, pieceWords++, address);
        pieces.setAtIndex(JAVA_LONG, pieceWords++, bytes);
    }

    private void finish(List<Disk.Block> blocks, BitSet done) {
        int count = requests;
        gapBytes = requests = pieceWords = 0;
        ring.finish(results);
        for (int request = 0; request < count; request++) {
            long start = blocks.get(firsts[request]).offset();
            for (int i = firsts[request]; i < ends[request] && endOf(blocks.get(i)) - start <= results[request]; i++) {
                done.set(i);
            }
        }
    }
}
