package dev.tercet.graph;

import dev.tercet.model.offheap.Memory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Room for a cache's pages, aligned for direct I/O. It comes in slabs, so that it can grow and shrink where it lies. */
final class Frames {
    private static final int SLAB_BITS = 11;
    private static final int SLAB_FRAMES = 1 << SLAB_BITS;

    private final Memory memory = new Memory();
    /** Zero for a slab that has not been needed yet. */
    private long[] slabs = {};

    private int count;

    /** How many frames keep their content if the count changes to this. */
    int keptBy(int newCount) {
        return newCount == count ? count : Math.min(count, newCount) & -SLAB_FRAMES;
    }

    void resize(int newCount) {
        for (int slab = Math.ceilDiv(keptBy(newCount), SLAB_FRAMES); slab < slabs.length; slab++) {
            if (slabs[slab] != 0) {
                memory.free(slabs[slab], bytesOf(slab));
                slabs[slab] = 0;
            }
        }
        slabs = Arrays.copyOf(slabs, Math.ceilDiv(newCount, SLAB_FRAMES));
        count = newCount;
    }

    /** A frame to read a page into. */
    @SuppressWarnings("restricted")
    MemorySegment prepare(int frame) {
        int slab = frame >>> SLAB_BITS;
        if (slabs[slab] == 0) {
            slabs[slab] = memory.allocate(bytesOf(slab));
        }
        return MemorySegment.ofAddress(address(frame)).reinterpret(Page.BYTES);
    }

    /** Of a frame that has been prepared. */
    long address(int frame) {
        long first = slabs[frame >>> SLAB_BITS] + Page.BYTES - 1 & -Page.BYTES;
        return first + (long) (frame & SLAB_FRAMES - 1) * Page.BYTES;
    }

    /** Only a mapped block is sure to be aligned. */
    private long bytesOf(int slab) {
        long bytes = (long) Math.min(SLAB_FRAMES, count - slab * SLAB_FRAMES) * Page.BYTES;
        return Memory.isMapped(bytes) ? bytes : bytes + Page.BYTES - 1;
    }
}
