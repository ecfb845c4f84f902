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

    private final Map<Long, Long> sizeByAddress = new ConcurrentHashMap<>();
    private final Cleaner.Cleanable cleanup;

    public NativePool() {
        Map<Long, Long> live = sizeByAddress;
        cleanup = CLEANER.register(this, () -> live.forEach(MEMORY::free));
    }

    @SuppressWarnings("restricted")
    public MemorySegment allocate(long bytes) {
        long address = MEMORY.allocate(bytes);
        sizeByAddress.put(address, bytes);
        return MemorySegment.ofAddress(address).reinterpret(bytes);
    }

    public void free(MemorySegment segment) {
        MEMORY.free(segment.address(), requireNonNull(sizeByAddress.remove(segment.address())));
    }

    @Override
    public void close() {
        cleanup.clean();
    }
}
