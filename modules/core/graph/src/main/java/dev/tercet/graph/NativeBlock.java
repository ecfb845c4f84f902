package dev.tercet.graph;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Uninitialised memory from the C allocator, with checked bounds. An {@code Arena} would either tie it to one thread,
 * or interrupt every thread to free it.
 */
final class NativeBlock implements AutoCloseable {
    private static final MethodHandle ALLOCATE = link(
            "aligned_alloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    private MemorySegment memory;

    /** @param unitBytes a power of two, to which the block is aligned */
    @SuppressWarnings("restricted")
    NativeBlock(long units, int unitBytes) {
        MemorySegment start;
        try {
            start = (MemorySegment) ALLOCATE.invokeExact((long) unitBytes, units * unitBytes);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the allocator", e);
        }
        if (start.address() == 0) {
            throw new OutOfMemoryError("no room for " + units * unitBytes + " bytes of native memory");
        }
        memory = start.reinterpret(units * unitBytes);
    }

    /** Empty once the block is closed, so that a late access fails its bounds check. */
    MemorySegment memory() {
        return memory;
    }

    MemorySegment page(int index) {
        return memory.asSlice((long) index * Page.BYTES, Page.BYTES);
    }

    @Override
    public void close() {
        MemorySegment freed = memory;
        memory = MemorySegment.NULL;
        try {
            FREE.invokeExact(freed);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the allocator", e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
