package dev.tercet.graph;

import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch of rows of one shard, as they stand in all their layers. Finding a row is a chain of loads that each wait for the last.
 * Taking one link at a time for the whole batch lets those waits overlap, and lets the disk read its pages together.
 * A batch holds only while its shard does not change.
 */
final class Rows {
    /** As a neighbour, the end of a row. */
    static final long END = Long.MAX_VALUE;
    /** It bounds a batch of reads, and fills a fast disk's queue. */
    static final int BATCH = 128;
    /** Looking further ahead for pages to read would cost more than it finds. */
    private static final int MAX_ENTRIES_AHEAD = 32 * BATCH;

    /** A row that is not long rarely spans more pages. */
    static final int SHORT_ROW_PAGES = 3;

    private static final int LOOKUP_PAGES = 1;

    /** Gives the ascending numbers for which an entry's row will be searched. */
    interface Searches {
        LongList of(int entry);
    }

    interface Visitor {
        void entry(long key, long subscriber, long neighbour);
    }

    final Probe probe = new Probe();

    private final Prefetch prefetch = new Prefetch();
    private final long[] keys = new long[BATCH];
    private final long[] activeSlots = new long[BATCH];
    private final long[] frozenSlots = new long[BATCH];
    private final long[] packedRows = new long[BATCH];
    private final FileRow[] stored = new FileRow[BATCH];
    /** Where each row's entries start among those that were given. One more cell has the end of the last. */
    private final int[] starts = new int[BATCH + 1];

    private final int[] keptRows = new int[BATCH];
    private @Nullable Shard shard;
    private int size;

    /** The same, or 0 while the shard's file is empty, and for rows that were looked up in {@link HalfPages}. */
    private int rowsInFile;

    private boolean hasHalfPages;

    /** What the half pages have said of a stretch of the entries. It is longer than a batch, so as to read further ahead. */
    private record LookedUp(Entries entries, int from, long[] states) {}

    private @Nullable LookedUp lookedUp;

    /** What each of its reads adds to the figures by which a shard decides on {@link HalfPages}. */
    private int weight = 1;

    /** For reads that say nothing about the records: those of departures, and those that an epoch will repeat. */
    static Rows uncounted() {
        Rows rows = new Rows();
        rows.weight = 0;
        return rows;
    }

    int size() {
        return size;
    }

    long key(int row) {
        return keys[row];
    }

    int from(int row) {
        return starts[row];
    }

    int to(int row) {
        return starts[row + 1];
    }

    /** Becomes the next rows of some sorted entries, and returns where their entries end. */
    int take(ShardGroup group, Entries entries, int start) {
        return take(group, entries, start, SHORT_ROW_PAGES, null);
    }

    /** The same for rows of which only {@link #markPresent(Entries)} is asked, for which {@link HalfPages} may do. */
    int takeForLookup(ShardGroup group, Entries entries, int start) {
        return take(group, entries, start, LOOKUP_PAGES, null);
    }

    /** The same for rows that will be searched, so that the right pages of a long one can be read ahead. */
    int takeForSearch(ShardGroup group, Entries entries, int start, Searches searches) {
        return take(group, entries, start, SHORT_ROW_PAGES, searches);
    }

    /** Leaves out the file. */
    private int takeAboveFile(ShardGroup group, Entries entries, int start, boolean isLookup) {
        long[] all = entries.keys.values;
        long nextShard = group.sharding.firstKey(group.sharding.shardOfKey(all[start]) + 1);
        int end = start;
        int count = 0;
        // Each entry is written as the start of a row, and kept if it is one. That spares a mispredicted branch a row.
        for (long previous = -1; end < entries.size() && count < BATCH && all[end] < nextShard; previous = all[end++]) {
            starts[count] = end;
            keys[count] = all[end];
            count += (int) (previous - all[end] >>> 63);
        }
        end = entries.rowEnd(end - 1);
        starts[count] = end;
        locate(group.shardOf(all[start]), count);
        shard().lookups += isLookup ? (long) weight * size : 0;
        return end;
    }

    /** @param mostPages so many of each row are read ahead */
    private int take(ShardGroup group, Entries entries, int start, int mostPages, @Nullable Searches searches) {
        boolean isLookup = mostPages == LOOKUP_PAGES;
        int end = takeAboveFile(group, entries, start, isLookup);
        if (isLookup && shard().hasHalfPages()) {
            hasHalfPages = true;
            rowsInFile = 0;
            lookUpInHalfPages(group, entries, start, end);
        }
        for (int row = 0; row < rowsInFile; row++) {
            aim(row, shard().stored());
        }
        if (hasUncachedRow(mostPages)) {
            readAhead(group, entries, start, mostPages, searches);
        }
        return end;
    }

    private void lookUpInHalfPages(ShardGroup group, Entries entries, int start, int end) {
        if (lookedUp == null
                || lookedUp.entries != entries
                || start <= lookedUp.from
                || end > lookedUp.from + lookedUp.states.length) {
            int to = Math.clamp((long) start + MAX_ENTRIES_AHEAD, end, entries.size());
            lookedUp = new LookedUp(entries, start, FileLookup.states(group, entries.copy(start, to), false, probe));
        }
    }

    /** Whether the rows can be read whole. */
    boolean areWhole() {
        return !hasHalfPages;
    }

    /** Becomes the rows of the entries from this one on, which are among those that were taken, without finding them again. */
    void keep(Entries entries, int start) {
        long[] all = entries.keys.values;
        int kept = 0;
        // A merge without branches. Each step passes an entry of the row, or else the row.
        for (int row = 0, next = start, rowStart = start; row < size; ) {
            long key = next < entries.size() ? all[next] : END;
            int endsRow = (int) (keys[row] - key >>> 63);
            keptRows[kept] = row;
            starts[kept] = rowStart;
            kept += endsRow & rowStart - next >>> 31;
            rowStart += next - rowStart & -endsRow;
            row += endsRow;
            next += 1 - endsRow;
        }
        for (int row = 0; row < kept; row++) {
            moveDown(keptRows[row], row);
        }
        size = kept;
        rowsInFile = Math.min(rowsInFile, size);
        starts[size] = entries.size();
    }

    private void moveDown(int from, int to) {
        keys[to] = keys[from];
        activeSlots[to] = activeSlots[from];
        frozenSlots[to] = frozenSlots[from];
        packedRows[to] = packedRows[from];
        if (hasFile()) {
            FileRow spare = stored[to];
            stored[to] = stored[from];
            stored[from] = spare;
        }
    }

    private boolean hasUncachedRow(int mostPages) {
        for (int row = 0; row < rowsInFile; row++) {
            if (!stored[row].isCached(mostPages)) {
                return true;
            }
        }
        return false;
    }

    /** Sorted rows often share their pages, so the reads of one batch of rows are too few to keep a disk busy. */
    private static void readAhead(
            ShardGroup group, Entries entries, int start, int mostPages, @Nullable Searches searches) {
        for (int i = start; i < Math.min(entries.size(), start + MAX_ENTRIES_AHEAD); i++) {
            long key = entries.key(i);
            Shard holder = group.shardOf(key);
            FileRows file = holder.stored();
            if (mostPages == LOOKUP_PAGES && holder.hasHalfPages() || !file.wantAhead(key, mostPages)) {
                return;
            }
            if (searches != null && file.fences.startsWith(file.pageBefore(key) + mostPages, key)) {
                LongList numbers = searches.of(i);
                file.row(key).want(numbers.values, 0, numbers.size);
            }
        }
    }

    /** Becomes one row. */
    Rows take(Shard holder, long key) {
        keys[0] = key;
        locate(holder, 1);
        aim(0, holder.stored());
        return this;
    }

    /** Prepares to read all the rows, or the starts of those that are long. */
    void fetch() {
        shard().wholeReads += (long) weight * size;
        shard().active().prefetchRows(activeSlots, size, prefetch);
        shard().frozen().prefetchRows(frozenSlots, size, prefetch);
        for (int row = 0; row < rowsInFile; row++) {
            stored[row].want(SHORT_ROW_PAGES);
        }
        prefetchPages();
    }

    /** Sets the probe to the neighbours of the entries that were taken, and marks those that are in their rows. */
    void markPresent(Entries entries) {
        int start = starts[0];
        probe.numbers.size = 0;
        probe.numbers.addAll(entries.neighbours.values, start, starts[size]);
        probe.clearMarks();
        if (hasHalfPages) {
            LookedUp file = Objects.requireNonNull(lookedUp);
            probe.flipPresent(file.states, start - file.from);
        }
        for (int row = 0; row < rowsInFile; row++) {
            stored[row].want(probe.numbers.values, from(row) - start, to(row) - start);
        }
        prefetchPages();
        shard().active().prefetchShortRows(activeSlots, size, prefetch);
        shard().frozen().prefetchShortRows(frozenSlots, size, prefetch);
        for (int row = 0; row < size; row++) {
            flipPresent(row, from(row) - start, to(row) - start);
        }
        probe.finishSearches();
    }

    /** Those of some sorted entries that the group has, or those that it lacks. */
    Entries select(ShardGroup group, Entries entries, boolean present) {
        Entries selected = new Entries(entries.size());
        for (int start = 0, end; start < entries.size(); start = end) {
            end = take(group, entries, start);
            markPresent(entries);
            for (int i = start; i < end; i++) {
                selected.addIf(probe.mark(i - start) ^ (present ? 0 : 1), entries.key(i), entries.neighbour(i));
            }
        }
        return selected;
    }

    /**
     * The states (see {@link Value}) of some sorted entries.
     *
     * @param withDates otherwise their dates mean nothing, and {@link HalfPages} may do
     */
    long[] states(ShardGroup group, Entries entries, boolean withDates) {
        return edit(group, entries, FileLookup.states(group, entries, withDates, probe), !withDates);
    }

    /** What the layers above the files do to some sorted entries. It reads no page. */
    long[] edits(ShardGroup group, Entries entries) {
        return edit(group, entries, new long[entries.size()], false);
    }

    private long[] edit(ShardGroup group, Entries entries, long[] states, boolean isLookup) {
        for (int start = 0, end; start < entries.size(); start = end) {
            end = takeAboveFile(group, entries, start, isLookup);
            shard().active().prefetchRows(activeSlots, size, prefetch);
            shard().frozen().prefetchRows(frozenSlots, size, prefetch);
            for (int row = 0; row < size; row++) {
                editStates(row, entries.neighbours.values, from(row), to(row), states);
            }
        }
        return states;
    }

    /** Sets the states of a range of a row's ascending neighbours, in an array that has zeros there. */
    void readStates(int row, long[] neighbours, int from, int to, boolean withDates, long[] states) {
        if (hasFile()) {
            stored[row].readStates(neighbours, from, to, withDates, probe, states);
        }
        editStates(row, neighbours, from, to, states);
    }

    private void editStates(int row, long[] neighbours, int from, int to, long[] states) {
        shard().layer().edit(packedRows[row], neighbours, from, to, states);
        shard().frozen().edit(frozenSlots[row], neighbours, from, to, states);
        shard().active().edit(activeSlots[row], neighbours, from, to, states);
    }

    /**
     * Marks those of the probe's numbers that are in one row. It reads only the pages that could have them.
     *
     * @param listStarts the numbers are so many ascending lists, and one more cell has the end of the last
     */
    void markPresent(int row, int[] listStarts, int lists) {
        probe.clearMarks();
        for (int list = 0; list < lists && hasFile(); list++) {
            stored[row].want(probe.numbers.values, listStarts[list], listStarts[list + 1]);
        }
        for (int list = 0; list < lists; list++) {
            flipPresent(row, listStarts[list], listStarts[list + 1]);
        }
        probe.finishSearches();
    }

    long degree(int row) {
        return (hasFile() ? stored[row].degree(probe.runs) : 0)
                + (packedRows[row] == PackedRow.EMPTY ? 0 : PackedRow.netChange(packedRows[row]))
                + (shard().frozen().isEmpty() ? 0 : shard().frozen().netChange(frozenSlots[row]))
                + shard().active().netChange(activeSlots[row]);
    }

    /** Sets the list to the row's neighbours, ascending. */
    LongList read(int row, LongList list) {
        list.size = 0;
        if (hasFile()) {
            stored[row].appendTo(list, probe.runs);
        }
        shard().layer().overlay(packedRows[row], 0, END, list, probe.unpacked);
        if (!shard().frozen().isEmpty()) {
            shard().frozen().overlay(frozenSlots[row], list, probe.unpacked);
        }
        shard().active().overlay(activeSlots[row], list, probe.unpacked);
        return list;
    }

    /** Appends what each layer lists, without merging them. The row has those that come an odd number of times. */
    void appendLayers(int row, LongList list) {
        if (hasFile()) {
            probe.unpacked.size = 0;
            stored[row].appendTo(probe.unpacked, probe.runs);
            list.addAll(probe.unpacked.values, 0, probe.unpacked.size);
        }
        if (packedRows[row] != PackedRow.EMPTY) {
            PackedRow.appendFlipped(packedRows[row], 0, PackedRow.size(packedRows[row]), list);
        }
        if (!shard().frozen().isEmpty()) {
            shard().frozen().appendFlipped(frozenSlots[row], list);
        }
        shard().active().appendFlipped(activeSlots[row], list);
    }

    /**
     * Sets the list to the next piece of a row that may be too long for the heap. It has about so many neighbours from
     * each layer. Returns the greatest neighbour that it could have, which is {@link #END} for the last piece.
     */
    long readPiece(int row, long after, int wanted, LongList list) {
        list.size = 0;
        long through = hasFile() ? stored[row].appendRange(after, wanted, list) : END;
        through = Math.min(through, shard().layer().endOfPiece(packedRows[row], after, wanted));
        through = Math.min(through, shard().frozen().endOfPiece(frozenSlots[row], after, wanted));
        through = Math.min(through, shard().active().endOfPiece(activeSlots[row], after, wanted));
        list.keepBetween(after, through);
        shard().layer().overlay(packedRows[row], after, through, list, probe.unpacked);
        shard().frozen().overlay(frozenSlots[row], after, through, list, probe.unpacked);
        shard().active().overlay(activeSlots[row], after, through, list, probe.unpacked);
        return through;
    }

    /**
     * Like {@link #readPiece}, but a piece that is not the last has exactly so many neighbours. So its end does not depend
     * on which layers hold them, and replicas agree on it.
     */
    long readExactPiece(int row, long after, int size, LongList list) {
        LongList more = new LongList();
        long through = readPiece(row, after, size, list);
        while (list.size <= size && through != END) {
            through = readPiece(row, through, size, more);
            list.addAll(more.values, 0, more.size);
        }
        if (list.size <= size) {
            return END;
        }
        list.size = size;
        return list.values[size - 1];
    }

    /** Visits a row's neighbours after the given one, a piece at a time. */
    void forEachNeighbour(Shard holder, long key, long after, int wanted, LongConsumer visitor) {
        LongList piece = new LongList();
        for (long through = after; through != END; ) {
            // The visitor may have used these rows for other reads.
            through = take(holder, key).readPiece(0, through, wanted, piece);
            for (int i = 0; i < piece.size; i++) {
                visitor.accept(piece.values[i]);
            }
        }
    }

    /** Visits the rows under some sorted keys, in order. The visitor must not use these rows. */
    void forEachEntry(ShardGroup group, Entries sorted, Visitor visitor) {
        LongList neighbours = new LongList();
        int piece = group.grouping.piece();
        for (int start = 0, end; start < sorted.size(); start = end) {
            end = take(group, sorted, start);
            fetch();
            for (int row = 0; row < size; row++) {
                long key = keys[row];
                long subscriber = group.sharding.number(key);
                if (degree(row) > piece) {
                    new Rows()
                            .forEachNeighbour(
                                    shard(), key, 0, piece, neighbour -> visitor.entry(key, subscriber, neighbour));
                    continue;
                }
                read(row, neighbours);
                for (int i = 0; i < neighbours.size; i++) {
                    visitor.entry(key, subscriber, neighbours.values[i]);
                }
            }
        }
    }

    private void flipPresent(int row, int from, int to) {
        if (rowsInFile > 0) {
            stored[row].flip(probe, from, to);
        }
        if (packedRows[row] != PackedRow.EMPTY) {
            shard().layer().search(packedRows[row], probe, from, to);
        }
        if (!shard().frozen().isEmpty()) {
            shard().frozen().search(frozenSlots[row], probe, from, to);
        }
        shard().active().search(activeSlots[row], probe, from, to);
    }

    /** Becomes the rows of the first few keys, and finds them in all layers but the file. */
    private void locate(Shard holder, int count) {
        shard = holder;
        size = count;
        rowsInFile = holder.file().dataPages() == 0 ? 0 : size;
        hasHalfPages = false;
        holder.layer().findAll(keys, size, prefetch, packedRows);
        holder.frozen().findAll(keys, 0, size, prefetch, frozenSlots);
        holder.active().findAll(keys, 0, size, prefetch, activeSlots);
    }

    private Shard shard() {
        return Objects.requireNonNull(shard);
    }

    private boolean hasFile() {
        if (hasHalfPages) {
            throw new IllegalStateException("these rows were taken only for a lookup");
        }
        return rowsInFile > 0;
    }

    private void aim(int row, FileRows file) {
        if (stored[row] == null) {
            stored[row] = file.row(keys[row]);
        } else {
            stored[row].aim(file, keys[row]);
        }
    }

    /** First the directories of the pages that are in the cache, and then the rows to which they point. */
    private void prefetchPages() {
        for (int row = 0; row < rowsInFile; row++) {
            if (row == 0 || !stored[row].beginsBeside(stored[row - 1])) {
                stored[row].prefetchDirectory(prefetch);
            }
        }
        prefetch.run();
        for (int row = 0; row < rowsInFile; row++) {
            stored[row].prefetchRuns(prefetch);
        }
        prefetch.run();
    }
}
