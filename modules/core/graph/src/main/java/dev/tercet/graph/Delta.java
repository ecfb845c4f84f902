package dev.tercet.graph;

import dev.tercet.model.KeyOrder;
import dev.tercet.model.offheap.Memory;
import java.util.Arrays;

/**
 * The entries in which a shard differs from the layers below, off the heap, each with one edit (see {@link Value}). Edits
 * that cancel each other leave nothing. Once it no longer changes, any number of threads may read it.
 *
 * <pre>
 * slot = key (bits 0-49), the tail's size (50-63) | the row's offset in words (0-31), its size (32-63)   by linear probing
 * row  = insertions less removals (a word of 4 bytes) | body: ascending cells | tail: ascending cells
 * cell = neighbour (bits 0-49) | its edit's tag in the {@link Palette} (50-63); or, once that is full, the edit (50-95)
 * </pre>
 *
 * Only a long row has a tail. It is one more layer, which takes the row's changes until a merge is worth its cost.
 *
 * <p>Slots lie in the order of their keys, as do the entries of a batch, so a large batch goes through memory in one
 * direction. Keys that fill only a stretch of the shard, as those of a sweep do, would pile up. The slots are then scattered.
 *
 * <p>A slot is given by its address, which holds until the delta next changes. A free slot reads as an empty row.
 */
final class Delta implements AutoCloseable {
    private static final int WIDE_CELL_BYTES = 12;

    private static final int WORD_BYTES = Integer.BYTES;
    private static final int SLOT_BYTES = 16;
    private static final int MIN_SLOTS = 8;
    private static final int SHORT_ROW = 32;
    private static final int MAX_PLAIN_ROW = 512;
    private static final int MAX_TAIL = (1 << Long.SIZE - Sharding.KEY_BITS) - 1;
    private static final int BATCH = 64;
    private static final long SCATTERING = 0x9e3779b97f4a7c15L;
    /** In the fullest table, a new key passes about eight slots on average. */
    private static final int USUAL_DETOUR = 24;

    private static final int MAX_CROWDING = 4_096;
    /** One free slot, or one empty row, for all deltas that have nothing yet. */
    private static final long NOTHING = new Memory().allocate(SLOT_BYTES);

    private final Memory memory = new Memory();
    private Palette palette = new Palette();
    private int cellBytes = Long.BYTES;
    private long slots = NOTHING;
    private int slotCount = 1;
    private int slotShift;
    /** The top bits of a key's product with this give its first slot. */
    private long spread;
    /** By how many slots the latest new keys have gone further than usual. */
    private long crowding;

    private int rowCount;
    private long rows = NOTHING;
    private int rowWords = 1;
    /** Word 0 is an empty row, to which all free slots point. */
    private int usedWords = 1;

    /** Those of them that no row needs. */
    private int vacantWords;
    /** By {@link #sizeClass}: the offset of a place that a row has left, whose first word has the next such offset. */
    private final int[] vacated = new int[2 * Integer.SIZE];

    /** @param shards into how many equal ranges the keys are divided */
    Delta(int shards) {
        spread = (long) shards << Long.SIZE - Sharding.KEY_BITS;
    }

    long bytes() {
        return memory.inUseBytes();
    }

    boolean isEmpty() {
        return rowCount == 0;
    }

    /** Sets the first cells of the array to what {@link #find} gives for a range of the keys. */
    void findAll(long[] keys, int from, int to, Prefetch prefetch, long[] found) {
        if (slots == NOTHING) {
            Arrays.fill(found, 0, to - from, NOTHING);
            return;
        }
        for (int i = from; i < to; i++) {
            int place = firstPlace(keys[i]);
            prefetch.touch(slotAt(place));
            // A search often runs on into the next cache line.
            prefetch.touch(slotAt(place + 3));
        }
        for (int i = from; i < to; i++) {
            found[i - from] = find(keys[i]);
        }
    }

    /** The key's slot, or the free one where it belongs. */
    long find(long key) {
        int place = firstPlace(key);
        while (oneIfOthers(slotAt(place), key) == 1) {
            place++;
        }
        return slotAt(place);
    }

    /** How many slots a search for the key passes before it reaches this one. */
    long detour(long slot, long key) {
        return (slot - slotAt(firstPlace(key))) / SLOT_BYTES & slotCount - 1;
    }

    /** 1 if the slot is taken by another key, or else 0. */
    private static long oneIfOthers(long slot, long key) {
        return (-(keyAt(slot) ^ key) & -(long) offset(slot)) >>> 63;
    }

    /** Insertions less removals. */
    long netChange(long slot) {
        return Raw.getInt(row(slot));
    }

    void prefetchRows(long[] found, int count, Prefetch prefetch) {
        for (int i = 0; i < count && !isEmpty(); i++) {
            long slot = found[i];
            if (!prefetchIfShort(slot, MAX_PLAIN_ROW, prefetch)) {
                prefetch.add(row(slot));
                prefetch.add(cell(slot, size(slot) - tailSize(slot)), cell(slot, size(slot)));
            }
        }
        prefetch.run();
    }

    /** Prepares to {@link #search} some rows. */
    void prefetchShortRows(long[] found, int count, Prefetch prefetch) {
        for (int i = 0; i < count && !isEmpty(); i++) {
            prefetchIfShort(found[i], Probe.SHORT_LIST, prefetch);
        }
        prefetch.run();
    }

    private boolean prefetchIfShort(long slot, int most, Prefetch prefetch) {
        if (size(slot) > most) {
            return false;
        }
        prefetch.add(row(slot), row(slot) + usedBytes(slot));
        return true;
    }

    void prefetchRows(long[] keys, int from, int to, Prefetch prefetch) {
        long[] found = new long[to - from];
        findAll(keys, from, to, prefetch, found);
        prefetchRows(found, found.length, prefetch);
    }

    /** Flips the row's differences in an ascending list. */
    void overlay(long slot, LongList list, LongList scratch) {
        int body = size(slot) - tailSize(slot);
        if (list.size == 0 && isLongAndOnlyAdds(slot)) {
            appendAll(cell(slot, 0), body, list);
        } else {
            overlay(cell(slot, 0), body, list, scratch);
        }
        overlay(cell(slot, body), tailSize(slot), list, scratch);
    }

    /** Like {@link #overlay}, for the neighbours after one and through another. */
    void overlay(long slot, long after, long through, LongList list, LongList scratch) {
        int body = size(slot) - tailSize(slot);
        for (int[] layer : new int[][] {{0, body}, {body, size(slot)}}) {
            int from = firstAfter(slot, layer[0], layer[1], after);
            overlay(cell(slot, from), firstAfter(slot, from, layer[1], through) - from, list, scratch);
        }
    }

    /** A neighbour through which the row's body has at most so many after the given one, or the largest long. */
    long endOfPiece(long slot, long after, int most) {
        int body = size(slot) - tailSize(slot);
        int from = firstAfter(slot, 0, body, after);
        return body - from > most ? neighbourAt(cell(slot, from + most - 1)) : Long.MAX_VALUE;
    }

    /** Has the probe search the row for a range of its numbers. */
    void search(long slot, Probe probe, int from, int to) {
        int body = size(slot) - tailSize(slot);
        probe.search(cell(slot, 0), cellBytes, body, from, to);
        if (body < size(slot)) {
            probe.search(cell(slot, body), cellBytes, tailSize(slot), from, to);
        }
    }

    /** Applies the row's edits to the states of a range of ascending neighbours. */
    void edit(long slot, long[] neighbours, int from, int to, long[] states) {
        if (size(slot) == 0) {
            return;
        }
        int body = size(slot) - tailSize(slot);
        edit(cell(slot, 0), body, neighbours, from, to, states);
        edit(cell(slot, body), tailSize(slot), neighbours, from, to, states);
    }

    /** Sets the lists to the row's ascending neighbours after one and through another, and the edit of each. */
    void read(long slot, long after, long through, LongList neighbours, LongList edits) {
        neighbours.size = edits.size = 0;
        int inBody = size(slot) - tailSize(slot);
        long bodyEnd = cell(slot, firstAfter(slot, 0, inBody, through));
        long end = cell(slot, firstAfter(slot, inBody, size(slot), through));
        long body = cell(slot, firstAfter(slot, 0, inBody, after));
        long tail = cell(slot, firstAfter(slot, inBody, size(slot), after));
        while (body < bodyEnd || tail < end) {
            boolean isInBody = body < bodyEnd && (tail == end || neighbourAt(body) <= neighbourAt(tail));
            long cell = isInBody ? body : tail;
            if (!isInBody && neighbours.size > 0 && neighbours.values[neighbours.size - 1] == neighbourAt(cell)) {
                edits.values[edits.size - 1] = Value.then(edits.values[edits.size - 1], editAt(cell));
            } else {
                neighbours.add(neighbourAt(cell));
                edits.add(editAt(cell));
            }
            body += isInBody ? cellBytes : 0;
            tail += isInBody ? 0 : cellBytes;
        }
    }

    static long neighbourAt(long cell) {
        return Raw.get(cell) & Sharding.KEY_MASK;
    }

    /** 1 if the cell adds or removes its entry, or else 0. */
    static int flipAt(long cell) {
        return (int) (Raw.get(cell) >>> Sharding.KEY_BITS + Ages.BITS) & 1;
    }

    /** Appends the neighbours that the row adds or removes. One that is in both its body and its tail comes twice. */
    void appendFlipped(long slot, LongList list) {
        if (isLongAndOnlyAdds(slot)) {
            appendAll(cell(slot, 0), size(slot), list);
        } else {
            appendFlipped(cell(slot, 0), cellBytes, size(slot), list);
        }
    }

    private boolean isLongAndOnlyAdds(long slot) {
        return size(slot) > Probe.SHORT_LIST && netChange(slot) == size(slot) && !isWide();
    }

    /** It copies them first, since the compiler takes several cells at once only from an array. */
    private static void appendAll(long narrowCells, int count, LongList list) {
        list.reserve(count);
        long[] neighbours = list.values;
        Raw.read(narrowCells, neighbours, list.size, count);
        for (int i = list.size, end = i + count; i < end; i++) {
            neighbours[i] &= Sharding.KEY_MASK;
        }
        list.size += count;
    }

    /** Appends the neighbours that some cells add or remove. */
    static void appendFlipped(long cells, int cellBytes, int count, LongList list) {
        list.reserve(count);
        long[] neighbours = list.values;
        int size = list.size;
        for (long cell = cells, end = cells + (long) cellBytes * count; cell < end; cell += cellBytes) {
            int flips = flipAt(cell);
            neighbours[size] = neighbourAt(cell);
            size += flips;
        }
        list.size = size;
    }

    /**
     * Records an edit of each of some sorted entries.
     *
     * @param sign 1 if they all arrive, -1 if they all depart, and 0 if they all stay
     */
    void apply(Entries entries, long[] edits, int sign) {
        Prefetch prefetch = new Prefetch();
        long[] found = new long[Math.min(BATCH, entries.size())];
        // Otherwise the first keys would fill their end of the table before it grows.
        makeRoomFor(likelyNewRows(entries));
        for (int start = 0, end; start < entries.size(); start = end) {
            end = Math.min(entries.size(), start + BATCH);
            makeRoomFor(end - start);
            findAll(entries.keys.values, start, end, prefetch, found);
            prefetchRows(found, end - start, prefetch);
            end = applyFound(entries, edits, sign, start, end, found);
        }
    }

    /** Returns where it has stopped, which may be past the end, since it finishes a row that is not short. */
    private int applyFound(Entries entries, long[] edits, int sign, int start, int end, long[] found) {
        int next = start;
        while (next < end) {
            long key = entries.key(next);
            // A new row of this batch may have taken the slot that was free.
            long slot = oneIfOthers(found[next - start], key) == 0 ? found[next - start] : find(key);
            int count = 1;
            // A short row takes its entries one by one, since a branch on their number would often be mispredicted.
            if (size(slot) > SHORT_ROW && entries.rowEnd(next) > next + 1
                    || !insert(slot, key, entries.neighbour(next), edits[next])) {
                count = entries.rowEnd(next) - next;
                apply(slot, key, entries.neighbours.values, edits, next, next + count);
            }
            long row = row(slot);
            Raw.setInt(row, Raw.getInt(row) + sign * count);
            next += count;
        }
        return next;
    }

    /** Adds the keys in a range, in any order. If there are many more than wanted, it ends the range sooner, and says where. */
    long appendKeys(long first, long last, int wanted, LongList keys) {
        LongList found = new LongList();
        long end = last;
        for (int place = 0; place < slotCount; place++) {
            long key = keyAt(slotAt(place));
            if (size(slotAt(place)) > 0 && key >= first && key <= end) {
                found.add(key);
                if (found.size > 2L * wanted) {
                    Arrays.sort(found.values, 0, found.size);
                    found.size = wanted;
                    end = found.values[wanted - 1];
                }
            }
        }
        keys.addAll(found.values, 0, found.size);
        return end;
    }

    long[] sortedKeys() {
        LongList keys = new LongList();
        for (int place = 0; place < slotCount; place++) {
            if (size(slotAt(place)) > 0) {
                keys.add(keyAt(slotAt(place)));
            }
        }
        long[] sorted = keys.toArray();
        KeyOrder.sort(sorted, sorted.length);
        return sorted;
    }

    @Override
    public void close() {
        free(slots, (long) slotCount * SLOT_BYTES);
        free(rows, (long) rowWords * WORD_BYTES);
        slots = rows = NOTHING;
        slotCount = rowWords = usedWords = 1;
        rowCount = 0;
        forgetVacancies();
    }

    private int firstAfter(long slot, int from, int to, long neighbour) {
        return neighbour == Rows.END ? to : from + lowerBound(cell(slot, from), cellBytes, to - from, neighbour + 1);
    }

    /** The first of some ascending cells whose neighbour is at least the given one, or else their count. */
    static int lowerBound(long cells, int cellBytes, int count, long neighbour) {
        int low = 0;
        for (int length = count; length > 0; length >>>= 1) {
            long middle = neighbourAt(cells + (long) cellBytes * (low + (length >>> 1)));
            // Arithmetic instead of a branch, which the processor would mispredict half the time.
            low += length - (length >>> 1) & (int) (middle - neighbour >> 63);
        }
        return low;
    }

    private void edit(long cells, int count, long[] neighbours, int from, int to, long[] states) {
        for (int i = from, low = 0; i < to && low < count; i++) {
            low += lowerBound(cells + (long) cellBytes * low, cellBytes, count - low, neighbours[i]);
            long cell = cells + (long) cellBytes * low;
            if (low < count && neighbourAt(cell) == neighbours[i]) {
                states[i] = Value.then(states[i], editAt(cell));
            }
        }
    }

    /** The usual change, which is one more narrow cell in a row without a tail. Returns false for any other. */
    private boolean insert(long slot, long key, long neighbour, long edit) {
        int size = size(slot);
        if (isWide() || size > MAX_PLAIN_ROW || tailSize(slot) > 0 || palette.room() == 0 || edit == 0) {
            return false;
        }
        // A free slot has no room.
        if (size == (room(size) & -offset(slot) >> 31)) {
            move(slot, key, size + 1);
            Raw.set(slot, key);
        }
        long first = cell(slot, 0);
        long end = first + (long) Long.BYTES * size;
        long gap = end;
        for (long before;
                gap > first && ((before = Raw.get(gap - Long.BYTES)) & Sharding.KEY_MASK) >= neighbour;
                gap -= Long.BYTES) {
            if ((before & Sharding.KEY_MASK) == neighbour) {
                Raw.copy(gap + Long.BYTES, gap, end - gap);
                vacantWords += words(size + 1) - words(size);
                return false;
            }
            Raw.set(gap, before);
        }
        Raw.set(gap, neighbour | palette.tagOf(edit) << Sharding.KEY_BITS);
        place(slot, offset(slot), size + 1);
        return true;
    }

    private void apply(long slot, long key, long[] neighbours, long[] edits, int from, int to) {
        if (!isWide() && !hasTagsFor(slot, edits, from, to)) {
            widen();
        }
        int size = size(slot);
        if (offset(slot) == 0 || size + to - from > room(size)) {
            move(slot, key, size + to - from);
        }
        int taken = words(size + to - from);
        int tail = tailSize(slot);
        int body = size - tail;
        if (size <= MAX_PLAIN_ROW && tail == 0) {
            body = merge(cell(slot, 0), body, neighbours, edits, from, to);
        } else {
            tail = merge(cell(slot, body), tail, neighbours, edits, from, to);
            // A change costs the tail's length, and a merge the body's, so their sum is least near a square root.
            if (tail > MAX_TAIL || (long) tail * tail > 16L * body) {
                long[] tailNeighbours = new long[tail];
                long[] tailEdits = new long[tail];
                for (int i = 0; i < tail; i++) {
                    tailNeighbours[i] = neighbourAt(cell(slot, body + i));
                    tailEdits[i] = editAt(cell(slot, body + i));
                }
                body = merge(cell(slot, 0), body, tailNeighbours, tailEdits, 0, tail);
                tail = 0;
            }
        }
        Raw.set(slot, key | (long) tail << Sharding.KEY_BITS);
        place(slot, offset(slot), body + tail);
        vacantWords += taken - words(body + tail);
    }

    /** Each edit may need a new tag, and so may each pair that meets, in the row's body or in its tail. */
    private boolean hasTagsFor(long slot, long[] edits, int from, int to) {
        int meetings = Math.min(size(slot), to - from + tailSize(slot)) * 2;
        if (palette.room() >= meetings + to - from) {
            return true;
        }
        for (int i = from; i < to && palette.room() > meetings; i++) {
            palette.tagOf(edits[i]);
        }
        return palette.room() > meetings;
    }

    /** Copies the rows to a new block, with whole edits in their cells. */
    private void widen() {
        long narrow = rows;
        long narrowBytes = (long) rowWords * WORD_BYTES;
        cellBytes = WIDE_CELL_BYTES;
        rowWords = Math.toIntExact(1 + liveWords());
        rows = memory.allocate((long) rowWords * WORD_BYTES);
        usedWords = 1;
        for (int place = 0; place < slotCount; place++) {
            long slot = slotAt(place);
            if (offset(slot) != 0) {
                long row = narrow + (long) WORD_BYTES * offset(slot);
                place(slot, usedWords, size(slot));
                usedWords += words(size(slot));
                Raw.setInt(row(slot), Raw.getInt(row));
                for (int i = 0; i < size(slot); i++) {
                    long cell = row + WORD_BYTES + (long) Long.BYTES * i;
                    setWide(cell(slot, i), neighbourAt(cell), palette.editOf(Raw.get(cell) >>> Sharding.KEY_BITS));
                }
            }
        }
        free(narrow, narrowBytes);
        palette = new Palette();
        forgetVacancies();
    }

    private long liveWords() {
        long live = 0;
        for (int place = 0; place < slotCount; place++) {
            live += (long) Integer.signum(offset(slotAt(place))) * words(size(slotAt(place)));
        }
        return live;
    }

    /** Merges in place from the back, and returns the new size. Each pair that meets leaves a gap to be closed. */
    private int merge(long cells, int size, long[] neighbours, long[] edits, int from, int to) {
        long end = cells + (long) cellBytes * (size + to - from);
        long written = end;
        long unread = cells + (long) cellBytes * size;
        for (int i = to - 1; i >= from; i--) {
            while (unread > cells && neighbourAt(unread - cellBytes) > neighbours[i]) {
                unread -= cellBytes;
                written -= cellBytes;
                Raw.set(written, Raw.get(unread));
                if (isWide()) {
                    Raw.setInt(written + Long.BYTES, Raw.getInt(unread + Long.BYTES));
                }
            }
            long edit = edits[i];
            if (unread > cells && neighbourAt(unread - cellBytes) == neighbours[i]) {
                unread -= cellBytes;
                edit = Value.then(editAt(unread), edit);
            }
            if (edit != 0) {
                written -= cellBytes;
                if (isWide()) {
                    setWide(written, neighbours[i], edit);
                } else {
                    Raw.set(written, neighbours[i] | palette.tagOf(edit) << Sharding.KEY_BITS);
                }
            }
        }
        if (written > unread) {
            Raw.copy(written, unread, end - written);
        }
        return (int) ((unread - cells + end - written) / cellBytes);
    }

    private void overlay(long cells, int count, LongList list, LongList scratch) {
        if (count > 0) {
            LongList target = list.size == 0 ? list : scratch;
            target.size = 0;
            appendFlipped(cells, cellBytes, count, target);
            if (target == scratch) {
                list.flip(scratch.values, 0, scratch.size);
            }
        }
    }

    /** Gives the row a place for this many neighbours. */
    private void move(long slot, long key, int size) {
        int words = words(size);
        int offset = vacated[sizeClass(size)];
        if (offset != 0) {
            vacated[sizeClass(size)] = Raw.getInt(address(offset));
            vacantWords -= words;
        } else {
            if (words > rowWords - usedWords) {
                growRows(words);
            }
            offset = usedWords;
            usedWords += words;
        }
        if (offset(slot) == 0) {
            rowCount++;
            crowding = Math.max(0, crowding + detour(slot, key) - USUAL_DETOUR);
            Raw.setInt(address(offset), 0);
        } else {
            copyRow(slot, address(offset));
            int sizeClass = sizeClass(size(slot));
            Raw.setInt(row(slot), vacated[sizeClass]);
            vacated[sizeClass] = offset(slot);
            vacantWords += words(size(slot));
        }
        place(slot, offset, size(slot));
    }

    /** A general copy branches several times on the length, which costs more than a few cells do. */
    private void copyRow(long slot, long target) {
        long row = row(slot);
        long bytes = usedBytes(slot);
        if (size(slot) > Probe.SHORT_LIST) {
            Raw.copy(row, target, bytes);
            return;
        }
        Raw.setInt(target, Raw.getInt(row));
        for (long at = bytes - Long.BYTES; at >= 0; at -= Long.BYTES) {
            Raw.set(target + at, Raw.get(row + at));
        }
    }

    /** From a sample, unless there is room for all. */
    private int likelyNewRows(Entries entries) {
        if (isRoomFor(entries.size(), slotCount)) {
            return 0;
        }
        int step = Math.ceilDiv(entries.size(), BATCH);
        int newRows = 0;
        for (int i = 0; i < entries.size(); i += step) {
            boolean beginsRow = i == 0 || entries.key(i - 1) != entries.key(i);
            newRows += beginsRow && offset(find(entries.key(i))) == 0 ? step : 0;
        }
        return newRows;
    }

    private boolean isRoomFor(int newRows, int count) {
        return 4 * ((long) rowCount + newRows) <= 3L * count;
    }

    private void makeRoomFor(int newRows) {
        int count = slotCount;
        while (!isRoomFor(newRows, count)) {
            count = Math.max(MIN_SLOTS, Math.multiplyExact(count, 2));
        }
        boolean scatters = crowding > MAX_CROWDING && spread != SCATTERING;
        if (scatters || count > slotCount) {
            spread = scatters ? SCATTERING : spread;
            moveSlots(count);
        }
    }

    private void moveSlots(int count) {
        long old = slots;
        int oldCount = slotCount;
        slots = memory.allocate((long) count * SLOT_BYTES);
        slotCount = count;
        slotShift = Long.SIZE - Integer.numberOfTrailingZeros(count);
        for (long slot = old; slot < old + (long) oldCount * SLOT_BYTES; slot += SLOT_BYTES) {
            if (offset(slot) != 0) {
                long target = find(keyAt(slot));
                Raw.set(target, Raw.get(slot));
                place(target, offset(slot), size(slot));
            }
        }
        free(old, (long) oldCount * SLOT_BYTES);
    }

    /** Adds room at the end, unless over a third of the block is vacant. */
    private void growRows(int moreWords) {
        long live = (long) usedWords - vacantWords + moreWords;
        long needed = (long) usedWords + moreWords;
        if (rows == NOTHING || 2 * needed > 3 * live) {
            compactRows(Math.toIntExact((1 + liveWords() + moreWords) * 3 / 2));
        } else {
            int words = Math.toIntExact(needed + needed / 4);
            rows = memory.grow(rows, (long) rowWords * WORD_BYTES, (long) words * WORD_BYTES);
            rowWords = words;
        }
    }

    /** Copies the live rows to a new block. */
    private void compactRows(int words) {
        long larger = memory.allocate((long) words * WORD_BYTES);
        Prefetch prefetch = new Prefetch();
        long[] batch = new long[BATCH];
        usedWords = 1;
        for (int start = 0; start < slotCount; start += BATCH) {
            int count = 0;
            for (int place = start; place < Math.min(slotCount, start + BATCH); place++) {
                batch[count] = slotAt(place);
                count += -offset(slotAt(place)) >>> 31;
            }
            prefetchRows(batch, count, prefetch);
            for (int i = 0; i < count; i++) {
                long slot = batch[i];
                copyRow(slot, larger + (long) WORD_BYTES * usedWords);
                place(slot, usedWords, size(slot));
                usedWords += words(size(slot));
            }
        }
        free(rows, (long) rowWords * WORD_BYTES);
        rows = larger;
        rowWords = words;
        forgetVacancies();
    }

    private void forgetVacancies() {
        Arrays.fill(vacated, 0);
        vacantWords = 0;
    }

    private void free(long block, long bytes) {
        if (block != NOTHING) {
            memory.free(block, bytes);
        }
    }

    /** The cells for which a row of this size has room at least: 1, 2, 3, 5, 7, 11, 15 and so on. */
    private static int room(int size) {
        int step = Math.max(1, Integer.highestOneBit(size) >>> 1);
        return Math.max(2, size + step & -step) - 1;
    }

    private int words(int size) {
        return 1 + cellBytes / WORD_BYTES * room(size);
    }

    private long usedBytes(long slot) {
        return WORD_BYTES + (long) cellBytes * size(slot);
    }

    private static int sizeClass(int size) {
        return 2 * Integer.numberOfLeadingZeros(room(size) + 1) + Integer.bitCount(room(size) + 1) - 1;
    }

    /** Where a search for the key begins. */
    private int firstPlace(long key) {
        return (int) (key * spread >>> slotShift);
    }

    private long slotAt(int place) {
        return slots + (long) (place & slotCount - 1) * SLOT_BYTES;
    }

    private long address(int offset) {
        return rows + (long) WORD_BYTES * offset;
    }

    private long row(long slot) {
        return address(offset(slot));
    }

    private long cell(long slot, int index) {
        return row(slot) + WORD_BYTES + (long) cellBytes * index;
    }

    private long editAt(long cell) {
        return isWide()
                ? Raw.get(cell + WORD_BYTES) >>> Sharding.KEY_BITS - Integer.SIZE
                : palette.editOf(Raw.get(cell) >>> Sharding.KEY_BITS);
    }

    private static void setWide(long cell, long neighbour, long edit) {
        Raw.set(cell, neighbour | edit << Sharding.KEY_BITS);
        Raw.setInt(cell + Long.BYTES, (int) (edit >>> Long.SIZE - Sharding.KEY_BITS));
    }

    private boolean isWide() {
        return cellBytes == WIDE_CELL_BYTES;
    }

    private static long keyAt(long slot) {
        return Raw.get(slot) & Sharding.KEY_MASK;
    }

    private static int tailSize(long slot) {
        return (int) (Raw.get(slot) >>> Sharding.KEY_BITS);
    }

    private static int offset(long slot) {
        return (int) Raw.get(slot + Long.BYTES);
    }

    private static int size(long slot) {
        return (int) (Raw.get(slot + Long.BYTES) >>> Integer.SIZE);
    }

    private static void place(long slot, int offset, int size) {
        Raw.set(slot + Long.BYTES, (long) size << Integer.SIZE | offset);
    }
}
