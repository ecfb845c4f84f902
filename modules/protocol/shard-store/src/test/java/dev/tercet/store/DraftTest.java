package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.graph.PageReader;
import dev.tercet.platform.Disk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DraftTest {
    /** Keeps only how many bytes each sync had to write. */
    private static final class Syncs implements Disk.File {
        final List<Long> bytes = new ArrayList<>();
        private long size;
        private long synced;

        @Override
        public long size() {
            return size;
        }

        @Override
        public void append(byte[] more, int offset, int length) {
            size += length;
        }

        @Override
        public byte[] read(long offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void truncate(long newSize) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void sync() {
            bytes.add(size - synced);
            synced = size;
        }

        @Override
        public void close() {}
    }

    @Test
    void aLargeFileReachesTheDiskAPieceAtATime() {
        Syncs file = new Syncs();
        Draft draft = new Draft(file);
        byte[] page = new byte[PageReader.PAGE_BYTES];
        for (int bytes = 0; bytes < 40 << 20; bytes += page.length) {
            draft.append(page);
        }
        draft.finish();

        assertThat(file.bytes).containsExactly(16L << 20, 16L << 20, 8L << 20);
    }
}
