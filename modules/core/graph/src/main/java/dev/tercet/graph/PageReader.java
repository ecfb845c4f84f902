package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import java.util.List;

/** Reads pages of shard files in batches. It may serve a batch in any order, or all at once. */
public interface PageReader {
    int PAGE_BYTES = Page.BYTES;

    /**
     * @param file the caller's handle, as given to {@link ShardFile#open}
     * @param into one page of native memory, aligned for direct I/O
     */
    record Read(int file, int page, MemorySegment into) {}

    /**
     * Returns or throws only when no read is in flight any more. A page that the device cannot read should be filled
     * with zeros, so that it is reported as damaged like any other.
     */
    void read(List<Read> batch);

    /** The same for the next pages of a file that is read from end to end. */
    default void readInOrder(List<Read> batch) {
        read(batch);
    }
}
