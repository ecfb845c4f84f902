package dev.tercet.tally;

import dev.tercet.model.offheap.NativePool;
import dev.tercet.platform.Disk;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Zeroed memory off the heap, which spills once the node's {@link MemoryShare} is used up. Nothing checks that a segment
 * is not used after it is freed. One thread at a time, inside an offload.
 */
final class Pool implements AutoCloseable {
    private static final long CACHE_LINE_BYTES = 64;

    /** Slabs double until they fill a huge page. */
    private static final long SLAB_BYTES = 2 << 20;

    /** Until it has handed out this much, a pool takes no slabs, so that a small table stays small. */
    private static final long SLABS_FROM_BYTES = 256 << 10;

    /** Anything smaller is not worth a file. */
    private static final long SPILLS_FROM_BYTES = 128 << 10;

    /** Each spilled slab adds this share to the pool, because a process can have only so many mappings. */
    private static final int GROWTH_DIVISOR = 8;

    private final MemoryShare share;
    private final NativePool memory = new NativePool();
    private final Map<Long, Disk.Scratch> spilled = new HashMap<>();
    private MemorySegment slab = MemorySegment.NULL;
    private long keptBytes;
    private final AtomicLong residentBytes = new AtomicLong();

    Pool(MemoryShare share) {
        this.share = share;
    }

    /** What has not spilled. Any thread may ask. */
    long residentBytes() {
        return residentBytes.get();
    }

    /** A segment that may be freed by itself. */
    MemorySegment allocate(long bytes) {
        Optional<Disk.Scratch> scratch =
                bytes < SPILLS_FROM_BYTES || share.hasRoom(bytes) ? Optional.empty() : share.spill(bytes);
        if (scratch.isPresent()) {
            spilled.put(scratch.get().bytes().address(), scratch.get());
            return scratch.get().bytes();
        }
        use(bytes);
        return memory.allocate(bytes);
    }

    void free(MemorySegment segment) {
        Disk.Scratch scratch = spilled.remove(segment.address());
        if (scratch != null) {
            scratch.close();
        } else {
            use(-segment.byteSize());
            memory.free(segment);
        }
    }

    /** A segment much smaller than a huge page, which shares a slab with others and lasts as long as the pool. */
    MemorySegment keep(long bytes) {
        keptBytes += bytes;
        if (keptBytes < SLABS_FROM_BYTES) {
            return allocate(bytes);
        }
        long rounded = Math.ceilDiv(bytes, CACHE_LINE_BYTES) * CACHE_LINE_BYTES;
        if (slab.byteSize() < rounded) {
            long usual = Math.min(SLAB_BYTES, Long.highestOneBit(keptBytes));
            slab = allocate(share.hasRoom(usual) ? usual : Math.max(usual, keptBytes / GROWTH_DIVISOR));
        }
        MemorySegment piece = slab.asSlice(0, bytes);
        slab = slab.asSlice(rounded);
        return piece;
    }

    @Override
    public void close() {
        spilled.values().forEach(Disk.Scratch::close);
        spilled.clear();
        use(-residentBytes.get());
        memory.close();
    }

    private void use(long bytes) {
        share.use(bytes);
        residentBytes.addAndGet(bytes);
    }
}
