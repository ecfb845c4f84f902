package dev.tercet.model.offheap;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Zeroed native memory for growing tables, on huge pages where there are any. What is left is freed when
 * the pool is closed or forgotten, and nothing checks that a segment is not used after that. One thread at a time.
 */
public final class NativePool implements AutoCloseable {
    private static final Memory MEMORY = new Memory();
    private static final Cleaner CLEANER = Cleaner.create();
    private static final long CACHE_LINE_BYTES = 64;
    private static final long SLAB_BYTES = 2 << 20;

    /** Until it has handed out this much, a pool takes no slabs, so that a small table stays small. */
    private static final long SLABS_FROM_BYTES = 1 << 20;

    private final Map<Long, Long> sizeByAddress = new ConcurrentHashMap<>();
    private final Cleaner.Cleanable cleanup;
    private MemorySegment slab = MemorySegment.NULL;
    private long keptBytes;

    public NativePool() {
        Map<Long, Long> live = sizeByAddress;
        cleanup = CLEANER.register(this, () -> live.forEach(MEMORY::free));
    }

    /** A segment that may be freed by itself. */
    @SuppressWarnings("restricted")
    public MemorySegment allocate(long bytes) {
        long address = MEMORY.allocate(bytes);
        sizeByAddress.put(address, bytes);
        return MemorySegment.ofAddress(address).reinterpret(bytes);
    }

    public void free(MemorySegment segment) {
        MEMORY.free(segment.address(), requireNonNull(sizeByAddress.remove(segment.address())));
    }

    /** A segment much smaller than a huge page, which shares one with others and lasts as long as the pool. */
    public MemorySegment keep(long bytes) {
        keptBytes += bytes;
        if (keptBytes < SLABS_FROM_BYTES) {
            return allocate(bytes);
        }
        long rounded = Math.ceilDiv(bytes, CACHE_LINE_BYTES) * CACHE_LINE_BYTES;
        if (slab.byteSize() < rounded) {
            slab = allocate(SLAB_BYTES);
        }
        MemorySegment piece = slab.asSlice(0, bytes);
        slab = slab.asSlice(rounded);
        return piece;
    }

    @Override
    public void close() {
        cleanup.clean();
    }
}
