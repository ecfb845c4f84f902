package dev.tercet.graph;

/** One shard file, read through the cache. Pages are given as addresses, which hold until the cache's next read. */
final class FileRows {
    final Fences fences;
    /** Of the page that was searched last. Pages of one file are much alike. */
    int usualDirectoryBytes = Page.DIRECTORY_AT;

    private final PageCache cache;
    private final PageCache.Table table;

    FileRows(ShardFile file, PageCache cache) {
        this.cache = cache;
        table = new PageCache.Table(file);
        fences = file.fences();
    }

    ShardFile file() {
        return table.file;
    }

    /** The fences, and the cache's table for this file. */
    long bytes() {
        return fences.bytes() + (long) table.file.dataPages() * Integer.BYTES;
    }

    void forget() {
        cache.forget(table);
    }

    int pageBefore(long key) {
        return fences.pageBefore(key);
    }

    FileRow row(long key) {
        return new FileRow(this, key);
    }

    void want(int page) {
        if (page >= 0) {
            cache.want(table, page);
        }
    }

    /** Wants the first pages of the key's row, and returns whether the next read has room for more. */
    boolean wantAhead(long key, int mostPages) {
        int before = fences.pageBefore(key);
        for (int page = before, last = fences.lastAhead(key, before, mostPages); page <= last; page++) {
            want(page);
        }
        return cache.hasRoomAhead();
    }

    /** Zero unless the cache has the page. */
    long peek(int page) {
        return page < 0 ? 0 : cache.peek(table, page);
    }

    long page(int page) {
        return cache.page(table, page);
    }

    /**
     * Adds the keys from this one on that the next few pages have. Returns the key through which that is all, or the
     * largest long at the file's end.
     */
    long appendKeys(long first, int pages, LongList keys) {
        int start = Math.max(0, fences.pageBefore(first));
        int end = Math.min(table.file.dataPages(), start + pages);
        for (int page = start; page < end; page++) {
            want(page);
        }
        for (int page = start; page < end; page++) {
            long bytes = page(page);
            for (int row = 0; row < Page.rows(bytes); row++) {
                if (Page.key(bytes, row) >= first) {
                    keys.add(Page.key(bytes, row));
                }
            }
        }
        return end == table.file.dataPages() ? Long.MAX_VALUE : keys.values[keys.size - 1];
    }
}
