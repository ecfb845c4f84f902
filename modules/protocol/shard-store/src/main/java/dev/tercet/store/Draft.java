package dev.tercet.store;

import dev.tercet.graph.PageReader;
import dev.tercet.graph.PageSink;
import dev.tercet.platform.Disk;

/** A shard file that is being written. It gathers pages, so that the disk gets large writes. */
final class Draft implements PageSink {
    private static final int BUFFER_PAGES = 16;

    final Disk.File file;
    private final byte[] buffer = new byte[BUFFER_PAGES * PageReader.PAGE_BYTES];
    private int buffered;

    Draft(Disk.File file) {
        this.file = file;
    }

    @Override
    public void append(byte[] page) {
        if (buffered == buffer.length) {
            file.append(buffer, 0, buffered);
            buffered = 0;
        }
        System.arraycopy(page, 0, buffer, buffered, page.length);
        buffered += page.length;
    }

    void finish() {
        file.append(buffer, 0, buffered);
        file.sync();
    }
}
