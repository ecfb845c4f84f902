package dev.tercet.store;

import dev.tercet.graph.PageReader;
import dev.tercet.graph.PageSink;
import dev.tercet.platform.Disk;

/** A shard file that is being written. It gathers pages, so that the disk gets large writes. */
final class Draft implements PageSink {
    private static final int BUFFER_PAGES = 16;
    /** A sync of a whole large file would hold up the reads of epochs and the syncs of lanes, which share its disk. */
    private static final int MOST_UNSYNCED_BYTES = 16 << 20;

    final Disk.File file;
    private final byte[] buffer = new byte[BUFFER_PAGES * PageReader.PAGE_BYTES];
    private int buffered;
    private long unsyncedBytes;

    Draft(Disk.File file) {
        this.file = file;
    }

    @Override
    public void append(byte[] page) {
        if (buffered == buffer.length) {
            write(buffer, buffered);
            buffered = 0;
        }
        System.arraycopy(page, 0, buffer, buffered, page.length);
        buffered += page.length;
    }

    /** For a writer that gathers all its pages itself. */
    void write(byte[] pages, int length) {
        file.append(pages, 0, length);
        unsyncedBytes += length;
        if (unsyncedBytes >= MOST_UNSYNCED_BYTES) {
            file.sync();
            unsyncedBytes = 0;
        }
    }

    void finish() {
        file.append(buffer, 0, buffered);
        file.sync();
    }
}
