package dev.tercet.bookkeeper;

import dev.tercet.platform.Ledgers;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * For a bookie's storage, which allocates as much as the length before an entry asks for. With this, a damaged length
 * fails one read with an IllegalArgumentException, and does not exhaust the memory.
 */
final class BoundedAllocator extends AbstractByteBufAllocator {
    static final int MAX_BYTES = 16 * Ledgers.MAX_ENTRY_BYTES;

    private final ByteBufAllocator pool;

    BoundedAllocator(ByteBufAllocator pool) {
        super(true);
        this.pool = pool;
    }

    @Override
    public ByteBuf buffer(int initialCapacity, int maxCapacity) {
        return pool.buffer(initialCapacity, Math.min(maxCapacity, MAX_BYTES));
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return pool.heapBuffer(initialCapacity, Math.min(maxCapacity, MAX_BYTES));
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        return pool.directBuffer(initialCapacity, Math.min(maxCapacity, MAX_BYTES));
    }

    @Override
    public boolean isDirectBufferPooled() {
        return pool.isDirectBufferPooled();
    }
}
