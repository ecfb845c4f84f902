package dev.tercet.tally;

import dev.tercet.model.offheap.Cells;
import dev.tercet.model.offheap.NativePool;
import dev.tercet.platform.Disk;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Zeroed memory off the heap, which spills once the node's {@link MemoryShare} is used up. Nothing checks that cells are
 * not used after they are freed. One thread at a time, inside an offload.
 */
final class Pool implements AutoCloseable {
    /** Slabs grow until they fill a huge page. */
    private static final long SLAB_BYTES = 2 << 20;

    /** Until it has handed out this much, a pool takes no slabs, so that a small table stays small. */
    private static final long SLABS_FROM_BYTES = 256 << 10;

    /** Each spilled slab adds this share to the pool, because a process can have only so many mappings. */
    private static final int GROWTH_DIVISOR = 8;

    /** @param resident the cells themselves, or their checksums if they have spilled */
    private record Backing(MemorySegment resident, Optional<Disk.Scratch> scratch) {}

    private final MemoryShare share;
    private final NativePool memory = new NativePool();
    private final Map<Cells, Backing> backings = new LinkedHashMap<>();
    private final AtomicLong residentBytes = new AtomicLong();
    private Cells slab = Cells.EMPTY;
    private long keptBytes;
    private volatile boolean isDamaged;

    Pool(MemoryShare share) {
        this.share = share;
    }

    /** What has not spilled. Any thread may ask. */
    long residentBytes() {
        return residentBytes.get();
    }

    /** Whether a read of something that has spilled has failed its checksum. Any thread may ask. */
    boolean isDamaged() {
        return isDamaged;
    }

    /** Cells that may be freed by themselves. */
    Cells allocate(long bytes) {
        long size = Cells.wholeLines(bytes);
        Optional<Disk.Scratch> scratch = share.spill(size);
        MemorySegment resident = memory.allocate(scratch.isPresent() ? Cells.checksumBytes(size) : size);
        use(resident.byteSize());
        Cells cells = scratch.isPresent()
                ? Cells.inFile(scratch.get().bytes(), resident, () -> isDamaged = true)
                : Cells.inMemory(resident);
        backings.put(cells, new Backing(resident, scratch));
        return cells;
    }

    void free(Cells cells) {
        Backing backing = Objects.requireNonNull(backings.remove(cells));
        backing.scratch.ifPresent(Disk.Scratch::close);
        use(-backing.resident.byteSize());
        memory.free(backing.resident);
    }

    /** Much less than a huge page, which shares a slab with others and lasts as long as the pool. */
    Cells keep(long bytes) {
        keptBytes += bytes;
        if (keptBytes < SLABS_FROM_BYTES) {
            return allocate(bytes);
        }
        long size = Cells.wholeLines(bytes);
        if (slab.byteSize() < size) {
            long usual = Math.min(SLAB_BYTES, Long.highestOneBit(keptBytes));
            // Only a whole huge page is worth the room that it may leave unused.
            long inMemory = keptBytes < 2 * SLAB_BYTES ? Math.max(size, usual / GROWTH_DIVISOR) : usual;
            slab = allocate(share.hasRoom(inMemory) ? inMemory : Math.max(usual, keptBytes / GROWTH_DIVISOR));
        }
        Cells piece = slab.slice(0, size);
        slab = slab.slice(size, slab.byteSize() - size);
        return piece;
    }

    @Override
    public void close() {
        backings.values().forEach(backing -> backing.scratch.ifPresent(Disk.Scratch::close));
        backings.clear();
        use(-residentBytes.get());
        memory.close();
    }

    private void use(long bytes) {
        share.use(bytes);
        residentBytes.addAndGet(bytes);
    }
}
