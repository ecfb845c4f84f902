package dev.tercet.graph;

/** One row of a shard file, read through the cache. A batch aims the same few objects at row after row. */
final class FileRow {
    /** Unpacking a run costs about as much as one search for every this many of its numbers, and one more. */
    private static final int NUMBERS_PER_SEARCH = 12;

    private static final int UNKNOWN = -2;

    private FileRows file;
    private Fences fences;
    private long key;
    /** The last page that starts with a smaller key, or -1. The row may begin there, and most rows end there too. */
    private int before;
    /** The row's place in that page's directory, or -1 if it has none. */
    private int place;

    FileRow(FileRows file, long key) {
        this.file = file;
        fences = file.fences;
        aim(file, key);
    }

    void aim(FileRows newFile, long newKey) {
        file = newFile;
        fences = file.fences;
        key = newKey;
        before = fences.pageBefore(key);
        place = UNKNOWN;
    }

    /** Whether the pages that {@link FileRows#wantAhead} asks for need no read. */
    boolean isCached(int mostPages) {
        for (int page = Math.max(0, before), last = fences.lastAhead(key, before, mostPages); page <= last; page++) {
            if (file.peek(page) == 0) {
                return false;
            }
        }
        return true;
    }

    boolean beginsBeside(FileRow other) {
        return before == other.before;
    }

    void prefetchDirectory(Prefetch prefetch) {
        long page = place == UNKNOWN ? file.peek(before) : 0;
        if (page != 0) {
            prefetch.add(page, page + file.usualDirectoryBytes);
        }
    }

    void prefetchRuns(Prefetch prefetch) {
        long page = place == UNKNOWN ? file.peek(before) : 0;
        if (page != 0) {
            file.usualDirectoryBytes = Page.runsAt(page, 0);
            place = Page.find(page, key);
            if (place >= 0) {
                long start = page + Page.runsAt(page, place);
                prefetch.add(start, Math.max(start, page + Page.runsAt(page, place + 1)));
            }
        }
    }

    /** Asks the cache for the pages that could hold these ascending neighbours. */
    void want(long[] neighbours, int from, int to) {
        for (int i = from; i < to; ) {
            int page = fences.pageOf(key, before, neighbours[i]);
            file.want(page);
            i = endOfPage(page, neighbours, i, to);
        }
    }

    /** Asks the cache for the row's first pages. */
    void want(int maxPages) {
        for (int page = before; page - before < maxPages && isInRow(page); page++) {
            file.want(page);
        }
    }

    /** Reads one page at most, however long the row is. */
    long degree(RunReader runs) {
        long degree = 0;
        if (load(before, runs)) {
            while (runs.next()) {
                degree += runs.count();
            }
        }
        for (int page = before + 1; fences.startsWith(page, key); page++) {
            degree += fences.leadingEntries(page);
        }
        return degree;
    }

    void appendTo(LongList row, RunReader runs) {
        want(Integer.MAX_VALUE);
        for (int page = before; isInRow(page); page++) {
            appendPage(page, row, runs);
        }
    }

    /**
     * Adds whole pages of the row, from the one that could hold the next neighbour, until there are enough later ones.
     * Returns the greatest neighbour that those pages could hold, or the largest long at the row's end.
     */
    long appendRange(long after, int wanted, LongList row) {
        RunReader runs = new RunReader();
        for (int page = fences.pageOf(key, before, after + 1); ; page++) {
            appendPage(page, row, runs);
            long limit = fences.limit(page, key);
            if (limit == Long.MAX_VALUE) {
                return limit;
            }
            if (row.size - LongList.lowerBound(row.values, 0, row.size, after + 1) >= wanted) {
                return limit - 1;
            }
        }
    }

    /** Reads only the pages, and unpacks only the runs, that could hold one in a range of the probe's numbers. */
    void flip(Probe probe, int from, int to) {
        long[] numbers = probe.numbers.values;
        for (int first = from; first < to; ) {
            int page = fences.pageOf(key, before, numbers[first]);
            int end = endOfPage(page, numbers, first, to);
            if (load(page, probe.runs)) {
                flipInRuns(probe, first, end);
            }
            first = end;
        }
    }

    /**
     * Sets the states (see {@link Value}) of those in a range of ascending neighbours that the file has.
     *
     * @param withDates it then needs whole pages
     */
    void readStates(long[] neighbours, int from, int to, boolean withDates, Probe scratch, long[] states) {
        for (int first = from, end; first < to; first = end) {
            int page = fences.pageOf(key, before, neighbours[first]);
            end = endOfPage(page, neighbours, first, to);
            long bytes = page < 0 ? 0 : file.page(page);
            int row = page < 0 ? -1 : placeIn(page, bytes);
            if (row >= 0) {
                if (withDates) {
                    scratch.dates.load(bytes);
                }
                readStatesInPage(bytes, row, neighbours, first, end, withDates, scratch, states);
            }
        }
    }

    /**
     * Values are counted from the row's end. So a state first holds 1 + its entry's place, until that end is known.
     *
     * @param withDates the scratch has then loaded the page's dates, and has not passed the row
     */
    static void readStatesInPage(
            long page, int row, long[] neighbours, int from, int to, boolean withDates, Probe scratch, long[] states) {
        RunReader runs = scratch.runs;
        Page.loadRuns(page, row, runs);
        int entries = 0;
        for (int first = from, end; runs.next(); first = end) {
            end = LongList.lowerBound(neighbours, first, to, runs.limit());
            if (end > first) {
                findInRun(scratch, neighbours, first, end, entries + 1, states);
            }
            entries += runs.count();
        }
        if (withDates) {
            Page.readValues(page, row, entries, scratch.dates, scratch.values);
        }
        int agesAt = Page.agesAt(page, row);
        int agesEnd = Page.agesAt(page, row + 1);
        for (int i = from; i < to; i++) {
            int place = (int) states[i] - 1;
            if (place >= 0) {
                states[i] = Value.gain(
                        withDates ? scratch.values.values[place] : Page.age(page, agesAt, agesEnd, entries - place));
            }
        }
    }

    /** Sets the places of those neighbours that the probe's run has, counting from the given one. */
    private static void findInRun(Probe scratch, long[] neighbours, int from, int to, int firstPlace, long[] places) {
        RunReader runs = scratch.runs;
        if (!paysToUnpack(runs, to - from)) {
            for (int i = from; i < to; i++) {
                int index = runs.indexOf(neighbours[i]);
                places[i] = index < 0 ? 0 : firstPlace + index;
            }
            return;
        }
        LongList unpacked = scratch.unpacked;
        unpacked.size = 0;
        runs.unpack(unpacked);
        for (int i = from, index = 0; i < to; i++) {
            index = LongList.lowerBound(unpacked.values, index, unpacked.size, neighbours[i]);
            places[i] = index < unpacked.size && unpacked.values[index] == neighbours[i] ? firstPlace + index : 0;
        }
    }

    private static boolean paysToUnpack(RunReader runs, int searches) {
        return NUMBERS_PER_SEARCH * (searches - 1L) > runs.count();
    }

    private static void flipInRuns(Probe probe, int from, int to) {
        RunReader runs = probe.runs;
        long[] numbers = probe.numbers.values;
        for (int first = from; first < to && runs.next(); ) {
            int end = LongList.lowerBound(numbers, first, to, runs.limit());
            if (paysToUnpack(runs, end - first)) {
                probe.unpacked.size = 0;
                runs.unpack(probe.unpacked);
                probe.flipListed(first, end, probe.unpacked.values, 0, probe.unpacked.size);
            } else {
                for (int index = first; index < end; index++) {
                    if (runs.indexOf(numbers[index]) >= 0) {
                        probe.flip(index);
                    }
                }
            }
            first = end;
        }
    }

    /** Where the neighbours that belong to later pages begin. The one at {@code first} belongs to this page. */
    private int endOfPage(int page, long[] neighbours, int first, int to) {
        long limit = fences.limit(page, key);
        return limit == Long.MAX_VALUE ? to : LongList.lowerBound(neighbours, first + 1, to, limit);
    }

    private boolean isInRow(int page) {
        return page == before || fences.startsWith(page, key);
    }

    private void appendPage(int page, LongList row, RunReader runs) {
        if (load(page, runs)) {
            while (runs.next()) {
                runs.unpack(row);
            }
        }
    }

    /** Every page of the row but the first starts with it. */
    private int placeIn(int page, long bytes) {
        if (page == before && place == UNKNOWN) {
            place = Page.find(bytes, key);
        }
        return page == before ? place : 0;
    }

    /** Returns false if the page has nothing of the row. */
    private boolean load(int page, RunReader runs) {
        if (page < 0 || (page == before && place == -1)) {
            return false;
        }
        long bytes = file.page(page);
        int row = placeIn(page, bytes);
        if (row >= 0) {
            Page.loadRuns(bytes, row, runs);
        }
        return row >= 0;
    }
}
