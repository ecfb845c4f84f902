package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Looks up rows in one shard file, through the cache. A row is given by its key, and the {@link #pageBefore} that. */
final class FileRows {
    /** Unpacking a run costs about as much as one search for every this many of its numbers. */
    private static final int NUMBERS_PER_SEARCH = 12;

    private final PageCache cache;
    private final PageCache.Table table;
    private final Fences fences;
    private int usualDirectoryBytes = Page.DIRECTORY_AT;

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

    /** The last page that starts with a smaller key, or -1. The key's row may begin there. */
    int pageBefore(long key) {
        return fences.pageBefore(key);
    }

    /** Of the page that was read last. Pages of one file are much alike. */
    int usualDirectoryBytes() {
        return usualDirectoryBytes;
    }

    /** The page, if the cache has it. */
    @Nullable
    MemorySegment peek(int page) {
        return page < 0 ? null : cache.peek(table, page);
    }

    /** Asks the cache for the pages that could hold these ascending neighbours. */
    void want(long key, int before, LongList neighbours, int from, int to) {
        for (int i = from; i < to; ) {
            int page = fences.pageOf(key, before, neighbours.values[i]);
            if (page >= 0) {
                cache.want(table, page);
            }
            i = endOfPage(page, key, neighbours.values, i, to);
        }
    }

    /** Asks the cache for the row's first pages. */
    void wantRow(long key, int before, int maxPages) {
        for (int page = Math.max(0, before); page - before < maxPages && isInRow(page, before, key); page++) {
            cache.want(table, page);
        }
    }

    /** Reads one page at most, however long the row is. */
    long degree(long key, int before, RunReader runs) {
        long degree = 0;
        if (load(before, key, runs)) {
            while (runs.next()) {
                degree += runs.count();
            }
        }
        for (int page = before + 1; fences.startsWith(page, key); page++) {
            degree += fences.leadingEntries(page);
        }
        return degree;
    }

    void appendRow(long key, int before, RunReader runs, LongList row) {
        wantRow(key, before, Integer.MAX_VALUE);
        for (int page = before; isInRow(page, before, key); page++) {
            if (load(page, key, runs)) {
                while (runs.next()) {
                    runs.unpack(row);
                }
            }
        }
    }

    /**
     * Adds whole pages of the row, from the one that could hold the next neighbour, until there are enough later ones.
     * Returns the greatest neighbour that those pages could hold, or the largest long at the row's end.
     */
    long appendRange(long key, long after, int wanted, LongList row) {
        RunReader runs = new RunReader();
        for (int page = fences.pageOf(key, pageBefore(key), after + 1); ; page++) {
            if (load(page, key, runs)) {
                while (runs.next()) {
                    runs.unpack(row);
                }
            }
            long limit = fences.limit(page, key);
            if (limit == Long.MAX_VALUE) {
                return limit;
            }
            if (row.size - LongList.lowerBound(row.values, 0, row.size, after + 1) >= wanted) {
                return limit - 1;
            }
        }
    }

    /**
     * Adds the keys from this one on that the next few pages have. Returns the key through which that is all, or the
     * largest long at the file's end.
     */
    long appendKeys(long first, int pages, LongList keys) {
        int start = Math.max(0, pageBefore(first));
        int end = Math.min(table.file.dataPages(), start + pages);
        for (int page = start; page < end; page++) {
            cache.want(table, page);
        }
        for (int page = start; page < end; page++) {
            MemorySegment bytes = cache.page(table, page);
            for (int row = 0; row < Page.rows(bytes); row++) {
                if (Page.key(bytes, row) >= first) {
                    keys.add(Page.key(bytes, row));
                }
            }
        }
        return end == table.file.dataPages() ? Long.MAX_VALUE : keys.values[keys.size - 1];
    }

    /** Reads only the pages, and unpacks only the runs, that could hold one in a range of the probe's numbers. */
    void flip(long key, int before, Probe probe, int from, int to) {
        long[] numbers = probe.numbers.values;
        for (int first = from; first < to; ) {
            int page = fences.pageOf(key, before, numbers[first]);
            int end = endOfPage(page, key, numbers, first, to);
            if (load(page, key, probe.runs)) {
                flipInRuns(probe, first, end);
            }
            first = end;
        }
    }

    /** Sets the ages of those in a range of ascending neighbours that the file has. */
    void readAges(long key, int before, LongList neighbours, int from, int to, Probe scratch, byte[] ages) {
        for (int first = from, end; first < to; first = end) {
            int page = fences.pageOf(key, before, neighbours.values[first]);
            end = endOfPage(page, key, neighbours.values, first, to);
            MemorySegment bytes = page < 0 ? null : cache.page(table, page);
            int row = bytes == null ? -1 : Page.find(bytes, key);
            if (bytes != null && row >= 0) {
                readAgesInPage(bytes, row, neighbours.values, first, end, scratch, ages);
            }
        }
    }

    /** Runs that end before the first of the neighbours are skipped, since ages are counted from the row's end. */
    private static void readAgesInPage(
            MemorySegment page, int row, long[] neighbours, int from, int to, Probe scratch, byte[] ages) {
        int agesAt = Page.agesAt(page, row);
        int agesEnd = Page.agesAt(page, row + 1);
        if (agesAt == agesEnd) {
            return;
        }
        RunReader runs = scratch.runs;
        LongList unpacked = scratch.unpacked;
        Page.loadRuns(page, row, runs);
        unpacked.size = 0;
        int later = 0;
        for (long start = 0; runs.next(); start = runs.limit()) {
            if (start > neighbours[to - 1]) {
                later += runs.count();
            } else if (runs.limit() > neighbours[from]) {
                runs.unpack(unpacked);
            }
        }
        for (int i = from, place = 0; i < to; i++) {
            place = LongList.lowerBound(unpacked.values, place, unpacked.size, neighbours[i]);
            if (place < unpacked.size && unpacked.values[place] == neighbours[i]) {
                ages[i] = (byte) Page.age(page, agesAt, agesEnd, later + unpacked.size - place);
            }
        }
    }

    private static void flipInRuns(Probe probe, int from, int to) {
        RunReader runs = probe.runs;
        long[] numbers = probe.numbers.values;
        for (int first = from; first < to && runs.next(); ) {
            int end = LongList.lowerBound(numbers, first, to, runs.limit());
            if ((long) NUMBERS_PER_SEARCH * (end - first) > runs.count()) {
                probe.unpacked.size = 0;
                runs.unpack(probe.unpacked);
                probe.flipListed(first, end, probe.unpacked.values, 0, probe.unpacked.size);
            } else {
                for (int index = first; index < end; index++) {
                    if (runs.contains(numbers[index])) {
                        probe.flip(index);
                    }
                }
            }
            first = end;
        }
    }

    /** Where the neighbours that belong to later pages begin. The one at {@code first} belongs to this page. */
    private int endOfPage(int page, long key, long[] neighbours, int first, int to) {
        long limit = fences.limit(page, key);
        return limit == Long.MAX_VALUE ? to : LongList.lowerBound(neighbours, first + 1, to, limit);
    }

    private boolean isInRow(int page, int pageBefore, long key) {
        return page == pageBefore || fences.startsWith(page, key);
    }

    /** Returns false if the page has nothing of the row. */
    private boolean load(int page, long key, RunReader runs) {
        if (page < 0) {
            return false;
        }
        MemorySegment bytes = cache.page(table, page);
        usualDirectoryBytes = Page.DIRECTORY_AT + Long.BYTES * Page.rows(bytes);
        int row = Page.find(bytes, key);
        if (row >= 0) {
            Page.loadRuns(bytes, row, runs);
        }
        return row >= 0;
    }
}
