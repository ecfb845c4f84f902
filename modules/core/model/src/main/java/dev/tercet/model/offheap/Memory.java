package dev.tercet.model.offheap;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Hands out zeroed native blocks and counts them. Thread-safe.
 *
 * <p>On Linux big blocks are mapped directly, so that they get huge pages and go back to the system when freed.
 * Everything else comes from the C allocator. An {@code Arena} would do neither, and closing one stops every thread.
 */
public final class Memory {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    /** A multiple of every page size that Linux uses. */
    private static final long PAGE_BYTES = 64 << 10;

    private static final long MAPPED_FROM_BYTES = 512 << 10;
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int MREMAP_MAYMOVE = 1;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;

    private static final MethodHandle CALLOC = link("calloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));

    private final AtomicLong inUseBytes = new AtomicLong();

    public long inUseBytes() {
        return inUseBytes.get();
    }

    public long allocate(long bytes) {
        long address;
        try {
            address = isMapped(bytes) ? Pages.map(footprint(bytes)) : (long) CALLOC.invokeExact(1L, bytes);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the allocator", e);
        }
        if (address == 0) {
            throw new OutOfMemoryError("no room for " + bytes + " more bytes off the heap, beside " + inUseBytes);
        }
        inUseBytes.addAndGet(footprint(bytes));
        return address;
    }

    /** Returns where the block lies now, with zeros added at its end. A big block keeps its pages, and is not copied. */
    public long grow(long address, long bytes, long largerBytes) {
        long moved;
        try {
            moved = isMapped(bytes) ? Pages.extend(address, footprint(bytes), footprint(largerBytes)) : 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the allocator", e);
        }
        if (moved != 0) {
            inUseBytes.addAndGet(footprint(largerBytes) - footprint(bytes));
            return moved;
        }
        long larger = allocate(largerBytes);
        MemorySegment.copy(segment(address, bytes), 0, segment(larger, bytes), 0, bytes);
        free(address, bytes);
        return larger;
    }

    @SuppressWarnings("restricted")
    private static MemorySegment segment(long address, long bytes) {
        return MemorySegment.ofAddress(address).reinterpret(bytes);
    }

    public void free(long address, long bytes) {
        try {
            if (isMapped(bytes)) {
                Pages.unmap(address, footprint(bytes));
            } else {
                FREE.invokeExact(address);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the allocator", e);
        }
        inUseBytes.addAndGet(-footprint(bytes));
    }

    /** Whether a block of this size can grow without being copied. */
    public static boolean isMapped(long bytes) {
        return LINUX && bytes >= MAPPED_FROM_BYTES;
    }

    private static long footprint(long bytes) {
        return isMapped(bytes) ? roundUp(bytes, PAGE_BYTES) : roundUp(bytes + Long.BYTES, 2 * Long.BYTES);
    }

    private static long roundUp(long value, long powerOfTwo) {
        return (value + powerOfTwo - 1) & -powerOfTwo;
    }

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    /** A class of its own, so that other systems never look these functions up. */
    private static final class Pages {
        private static final MethodHandle MMAP = link(
                "mmap",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
        private static final MethodHandle MREMAP =
                link("mremap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT));
        private static final MethodHandle MUNMAP = link("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
        private static final MethodHandle MADVISE =
                link("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

        /** Returns 0 if there is no room. The advice is only advice: a kernel that rejects it is merely slower. */
        static long map(long bytes) throws Throwable {
            long spare = bytes >= HUGE_PAGE_BYTES ? HUGE_PAGE_BYTES : 0;
            long mapped = (long) MMAP.invokeExact(0L, bytes + spare, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
            if (mapped == -1) {
                return 0;
            }
            long address = spare == 0 ? mapped : roundUp(mapped, HUGE_PAGE_BYTES);
            unmap(mapped, address - mapped);
            unmap(address + bytes, mapped + spare - address);
            MADVISE.invokeExact(address, bytes, MADV_HUGEPAGE);
            MADVISE.invokeExact(address, bytes, MADV_POPULATE_WRITE);
            return address;
        }

        /** Returns 0, and leaves the block as it is, if the kernel cannot. */
        static long extend(long address, long bytes, long largerBytes) throws Throwable {
            long moved = (long) MREMAP.invokeExact(address, bytes, largerBytes, MREMAP_MAYMOVE);
            if (moved == -1) {
                return 0;
            }
            MADVISE.invokeExact(moved + bytes, largerBytes - bytes, MADV_POPULATE_WRITE);
            return moved;
        }

        static void unmap(long address, long bytes) throws Throwable {
            if (bytes > 0) {
                MUNMAP.invokeExact(address, bytes);
            }
        }
    }
}
