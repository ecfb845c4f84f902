package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Brings a batch of rows into the processor's cache. Finding a row is a chain of loads that each wait for the last.
 * Taking one link at a time for the whole batch lets those waits overlap. It changes nothing, and reads no disk.
 */
final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;
    /** Beyond this the processor's own prefetcher takes over. */
    private static final int MAX_BYTES = 1024;

    private final ShardGroup group;
    private final MemorySegment[] pages = new MemorySegment[Pass.BATCH];
    private final long[] pageKeys = new long[Pass.BATCH];
    private final int[] starts = new int[Pass.BATCH];
    private final int[] ends = new int[Pass.BATCH];

    /** Only written to, so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private long touched;

    Prefetcher(ShardGroup group) {
        this.group = group;
    }

    void deltas(long[] keys, int from, int to) {
        for (int i = from; i < to; i++) {
            touched += group.shardOf(keys[i]).touchDelta(keys[i]);
        }
        for (int i = from; i < to; i++) {
            touched += group.shardOf(keys[i]).netChange(keys[i]);
        }
    }

    void rows(long[] keys, int from, int to) {
        int end = Math.min(to, from + Pass.BATCH);
        deltas(keys, from, end);
        int count = 0;
        for (int i = from; i < end; i++) {
            MemorySegment page = group.shardOf(keys[i]).stored().peek(keys[i]);
            if (page != null) {
                pages[count] = page;
                pageKeys[count++] = keys[i];
            }
        }
        for (int i = 0; i < count; i++) {
            starts[i] = 0;
            ends[i] = Page.DIRECTORY_AT + Long.BYTES * Page.rows(pages[i]);
        }
        touch(count);
        for (int i = 0; i < count; i++) {
            int row = Page.find(pages[i], pageKeys[i]);
            starts[i] = row < 0 ? 0 : Page.runsAt(pages[i], row);
            ends[i] = row < 0 ? 0 : Math.min(Page.BYTES, Page.runsAt(pages[i], row + 1));
        }
        touch(count);
    }

    private void touch(int count) {
        for (int i = 0; i < count; i++) {
            int end = Math.min(ends[i], starts[i] + MAX_BYTES);
            for (int at = starts[i] & -CACHE_LINE_BYTES; at < end; at += CACHE_LINE_BYTES) {
                touched += pages[i].get(ValueLayout.JAVA_BYTE, at);
            }
        }
    }
}
