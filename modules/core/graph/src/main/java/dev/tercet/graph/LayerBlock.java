package dev.tercet.graph;

import dev.tercet.model.offheap.Memory;

/** Native memory for the rows of a {@link Layer}, filled from its start. {@link PackedRow#PADDING} follows the end. */
final class LayerBlock implements AutoCloseable {
    /** It grows by one part in this many, which is also the most that it wastes. */
    private static final int GROWTH_DIVISOR = 32;

    private final Memory memory = new Memory();
    private long address;
    private long capacity;
    private int skipped;
    private int size;

    LayerBlock(long expectedBytes) {
        capacity = expectedBytes + PackedRow.PADDING;
        address = memory.allocate(capacity);
    }

    /** A full block, whose start is aligned for direct I/O, with room to read whole pages into it. */
    static LayerBlock forReading(int bytes) {
        LayerBlock block = new LayerBlock(bytes + 2L * Page.BYTES);
        block.skipped = (int) (-block.address & Page.BYTES - 1);
        block.size = bytes;
        return block;
    }

    long start() {
        return address + skipped;
    }

    long end() {
        return start() + size;
    }

    long bytes() {
        return memory.inUseBytes();
    }

    /** Makes room for so many more bytes, and returns where they go. */
    long reserve(long more) {
        long needed = skipped + size + more + PackedRow.PADDING;
        if (needed > capacity) {
            long larger = needed + needed / GROWTH_DIVISOR;
            address = memory.grow(address, capacity, larger);
            capacity = larger;
        }
        return end();
    }

    void setEnd(long end) {
        size = Math.toIntExact(end - start());
    }

    void append(long from, long to) {
        if (from < to) {
            Raw.copy(from, reserve(to - from), to - from);
            setEnd(end() + to - from);
        }
    }

    @Override
    public void close() {
        memory.free(address, capacity);
    }
}
