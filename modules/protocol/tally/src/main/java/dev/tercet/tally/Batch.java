package dev.tercet.tally;

import dev.tercet.model.offheap.Prefetch;

/** Goes through a {@link Block} a few rows at a time. Unpacking a column in one go is far cheaper than cell by cell. */
final class Batch {
    final long[] ids;
    final long[] closed;
    final long[] opened;
    final long[] contacts;
    final long[] backs;
    int size;

    private final Block block;
    private int start;

    Batch(Block block) {
        this.block = block;
        int room = Math.min(Prefetch.BATCH, block.rows());
        ids = new long[room];
        closed = new long[room];
        opened = new long[room];
        contacts = new long[room];
        backs = new long[room];
    }

    /** Returns whether there were any rows left. */
    boolean next() {
        start += size;
        size = Math.min(ids.length, block.rows() - start);
        block.unpack(start, this);
        return size > 0;
    }
}
