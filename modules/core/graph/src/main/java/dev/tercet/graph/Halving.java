package dev.tercet.graph;

import java.util.ArrayList;
import java.util.List;

/**
 * Makes the {@link HalfPages} for some pages of a file before any lookup has asked for them. Only {@link #install}
 * touches the shard, so the reading and the copying can go on beside its epochs.
 */
public final class Halving {
    private final HalfPages halves;
    private final ShardFile file;
    private final LongList pages;

    /** By page, as far as they have been made. It is empty for a page whose copy would be no smaller. */
    private final List<long[]> copies = new ArrayList<>();

    Halving(HalfPages halves, ShardFile file, LongList pages) {
        this.halves = halves;
        this.file = file;
        this.pages = pages;
    }

    /** Any thread may call this, while the file is open. It stops at a damaged page, which is left for a lookup to report. */
    public void make(PageReader reader) {
        Halver halver = new Halver(file.identity().sharding());
        try (NativeBlock buffer = new NativeBlock(ShardFile.BATCH_PAGES, Page.BYTES)) {
            while (copies.size() < pages.size) {
                List<PageReader.Read> batch = new ArrayList<>();
                for (int i = copies.size(); i < pages.size && batch.size() < ShardFile.BATCH_PAGES; i++) {
                    batch.add(new PageReader.Read(file.handle(), (int) pages.values[i], buffer.page(batch.size())));
                }
                reader.read(batch);
                for (PageReader.Read read : batch) {
                    if (!file.isIntact(read.page(), read.into())) {
                        return;
                    }
                    copies.add(halver.halve(read.into().address()));
                }
            }
        }
    }

    /** For the thread that has the shard. It does nothing if the shard has been closed or rewritten meanwhile. */
    public void install() {
        for (int i = 0; i < copies.size(); i++) {
            if (halves.wants((int) pages.values[i])) {
                halves.put((int) pages.values[i], copies.get(i));
            }
        }
    }
}
