package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Looks up rows in one shard file, through the cache. */
final class FileRows {
    /** Unpacking a run costs about as much as one search for every this many of its numbers. */
    private static final int NUMBERS_PER_SEARCH = 12;

    private final PageCache cache;
    private final PageCache.Table table;
    private final Fences fences;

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

    /** The page in which the key's row begins, if the cache has it. */
    @Nullable
    MemorySegment peek(long key) {
        int page = fences.pageBefore(key);
        return page < 0 ? null : cache.peek(table, page);
    }

    /** Asks the cache for the pages that could hold these ascending neighbours. */
    void want(long key, long[] neighbours, int from, int to) {
        for (int i = from; i < to; ) {
            int page = fences.pageOf(key, neighbours[i]);
            if (page >= 0) {
                cache.want(table, page);
            }
            i = endOfPage(page, key, neighbours, i, to);
        }
    }

    /** Asks the cache for the row's first pages. */
    void wantRow(long key, int maxPages) {
        int before = fences.pageBefore(key);
        for (int page = Math.max(0, before); page - before < maxPages && isInRow(page, before, key); page++) {
            cache.want(table, page);
        }
    }

    /** Reads one page at most, however long the row is. */
    long degree(long key, RunReader runs) {
        int before = fences.pageBefore(key);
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

    void appendRow(long key, RunReader runs, LongList row) {
        wantRow(key, Integer.MAX_VALUE);
        int before = fences.pageBefore(key);
        for (int page = before; isInRow(page, before, key); page++) {
            if (load(page, key, runs)) {
                while (runs.next()) {
                    runs.unpack(row);
                }
            }
        }
    }

    /** Reads only the pages, and unpacks only the runs, that could hold one of the probe's numbers. */
    void flip(long key, Probe probe) {
        LongList numbers = probe.numbers;
        for (int first = 0; first < numbers.size; ) {
            int page = fences.pageOf(key, numbers.values[first]);
            int end = endOfPage(page, key, numbers.values, first, numbers.size);
            if (load(page, key, probe.runs)) {
                flipInRuns(probe, first, end);
            }
            first = end;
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
        int row = Page.find(bytes, key);
        if (row >= 0) {
            Page.loadRuns(bytes, row, runs);
        }
        return row >= 0;
    }
}
