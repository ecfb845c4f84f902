package dev.tercet.graph;

import org.jspecify.annotations.Nullable;

/** One shard file, read through the cache. Pages are given as addresses, which hold until the cache's next read. */
final class FileRows {
    final Fences fences;
    /** Of the page that was searched last. Pages of one file are much alike. */
    int usualDirectoryBytes = Page.DIRECTORY_AT;

    private final PageCache cache;
    private final PageCache.Table table;

    /** Null if it gives whole pages only. */
    private final @Nullable HalfPages halves;

    FileRows(ShardFile file, PageCache cache) {
        this(cache, new PageCache.Table(file), null);
    }

    private FileRows(PageCache cache, PageCache.Table table, @Nullable HalfPages halves) {
        this.cache = cache;
        this.table = table;
        this.halves = halves;
        fences = table.file.fences();
    }

    /** The same file, except that a row may lack neighbours below its own number. */
    FileRows through(HalfPages copies) {
        return new FileRows(cache, table, copies);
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
        if (page >= 0 && halfOf(page) == 0) {
            cache.want(table, page);
        }
    }

    /** Wants the page in which the key's row may begin, and returns whether the next read has room for more. */
    boolean wantAhead(long key) {
        want(fences.pageBefore(key));
        return hasRoomAhead();
    }

    boolean hasRoomAhead() {
        return cache.hasRoomAhead();
    }

    /** Zero unless the cache has the page. */
    long peek(int page) {
        if (page < 0) {
            return 0;
        }
        long half = halfOf(page);
        return half != 0 ? half : cache.peek(table, page);
    }

    long page(int page) {
        long half = halfOf(page);
        if (half != 0) {
            return half;
        }
        long whole = cache.page(table, page);
        if (halves != null) {
            halves.offer(page, whole);
        }
        return whole;
    }

    private long halfOf(int page) {
        return halves == null ? 0 : halves.find(page);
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
