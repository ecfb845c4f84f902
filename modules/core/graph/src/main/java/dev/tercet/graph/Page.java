package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The layout of a page. Every page of a file starts with a CRC-32C of its other bytes, XORed with
 * {@link FileIdentity#salt}. A data page goes on as follows, in little-endian order.
 *
 * <pre>
 * 0     4            6           8           8 + 8 * rows
 * | CRC | rows, flags | run bytes | directory | runs, row after row | ends of ages | ages | dates | zeros |
 *
 * directory word = key (bits 0-49) | where the row's runs start, counted from the first run (bits 50-63)
 * </pre>
 *
 * Keys ascend. The last row may go on in the next page. Behind the runs, two bytes for each row say where its {@link Ages}
 * end. They belong to the row's last entries in the page, one byte each. A page without ages has only zeros there, as
 * far as it has room, unless it has a {@link DateColumn}. Two flags say whether it has that, and whether that follows
 * the runs directly. So a page without dates is just as formats 5 to 8 wrote it.
 *
 * <p>A data page is read at its native address. Whatever its bytes are, nothing here leads outside it.
 */
final class Page {
    static final int BYTES = 4096;
    static final int CRC_BYTES = 4;
    static final int DIRECTORY_AT = 8;

    private static final int HAS_DATES = 1 << 14;
    private static final int SKIPS_AGES = 1 << 15;
    private static final int ROWS_SHIFT = 32;
    private static final int RUN_BYTES_SHIFT = 48;
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private Page() {}

    /** A page of zeros, ready to be filled from just behind its CRC. */
    static ByteBuffer blank() {
        return ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN).position(CRC_BYTES);
    }

    /** The bytes behind the CRC. */
    static ByteBuffer body(MemorySegment page) {
        return page.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN).position(CRC_BYTES);
    }

    static byte[] seal(ByteBuffer page, int salt) {
        byte[] sealed = new byte[BYTES];
        page.putInt(0, crc(page.position(CRC_BYTES)) ^ salt).get(0, sealed);
        return sealed;
    }

    static boolean isIntact(MemorySegment page, int salt) {
        return page.byteSize() == BYTES && page.get(INT, 0) == (crc(body(page)) ^ salt);
    }

    static ByteBuffer of(LongList directory, RunWriter runs, AgeColumn ages, DateColumn dates) {
        int flags = dates.isEmpty() ? 0 : ages.isEmpty() ? HAS_DATES | SKIPS_AGES : HAS_DATES;
        ByteBuffer page = blank().putChar((char) (directory.size | flags)).putChar((char) runs.size);
        for (int row = 0; row < directory.size; row++) {
            page.putLong(directory.values[row]);
        }
        ages.writeTo(page.put(runs.bytes, 0, runs.size));
        dates.writeTo(page);
        return page;
    }

    static long directoryWord(long key, int runsStart) {
        return key | (long) runsStart << Sharding.KEY_BITS;
    }

    static int rows(long page) {
        int rows = rowsAndFlags(page) & HAS_DATES - 1;
        Corrupt.unless(DIRECTORY_AT + Long.BYTES * rows <= BYTES, "a page's directory is too long");
        return rows;
    }

    static long key(long page, int row) {
        return wordOf(page, row) & Sharding.KEY_MASK;
    }

    /** The key's place in the directory, or -1. */
    static int find(long page, long key) {
        int row = 0;
        int rows = rows(page);
        for (int length = rows; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            row += half & (int) (key(page, row + half - 1) - key >> 63);
        }
        return rows > 0 && key(page, row) == key ? row : -1;
    }

    static void loadRuns(long page, int row, RunReader runs) {
        Corrupt.unless(row < rows(page), "a page lacks a row that its fence names");
        int start = runsAt(page, row);
        int end = runsAt(page, row + 1);
        Corrupt.unless(start < end, "a row ends before it starts");
        runs.load(page + start, end - start);
    }

    /** Where a row's runs start. Given the number of rows, it says where the last one's end. */
    static int runsAt(long page, int row) {
        int rows = rows(page);
        long start = row < rows ? wordOf(page, row) >>> Sharding.KEY_BITS : Raw.get(page) >>> RUN_BYTES_SHIFT;
        int at = DIRECTORY_AT + Long.BYTES * rows + (int) start;
        Corrupt.unless(at <= BYTES, "a row lies outside its page");
        return at;
    }

    /** Where a row's ages start. Given the number of rows, it says where the last one's end. */
    static int agesAt(long page, int row) {
        int ends = runsAt(page, rows(page));
        if (skipsAges(page)) {
            return ends;
        }
        int first = ends + Character.BYTES * rows(page);
        if (first >= BYTES) {
            return BYTES;
        }
        int at = first + (row == 0 ? 0 : fieldBefore(page, ends + Character.BYTES * row, Character.SIZE));
        Corrupt.unless(at <= BYTES, "a row's ages lie outside its page");
        return at;
    }

    /** Where the {@link DateColumn} starts, or the page's end if it has none. */
    static int datesAt(long page) {
        return (rowsAndFlags(page) & HAS_DATES) == 0 ? BYTES : agesAt(page, rows(page));
    }

    private static boolean skipsAges(long page) {
        return (rowsAndFlags(page) & SKIPS_AGES) != 0;
    }

    /**
     * Sets the list to the {@link Value}s of all the row's entries in the page.
     *
     * @param dates has loaded the page, and has not passed the row
     */
    static void readValues(long page, int row, int entries, DateColumn.Reader dates, LongList values) {
        int agesAt = agesAt(page, row);
        int agesEnd = agesAt(page, row + 1);
        int dated = dates.seek(row);
        Corrupt.unless(dated <= entries, "a row has more dates than entries");
        values.size = 0;
        values.reserve(entries);
        values.size = entries;
        int plain = entries - Math.clamp(agesEnd - agesAt, 0, entries);
        Arrays.fill(values.values, 0, plain, Value.NONE);
        for (int i = plain; i < entries; i++) {
            values.values[i] = fieldBefore(page, agesEnd - entries + i + 1, Ages.BITS);
        }
        dates.addTo(values.values, entries - dated, entries);
    }

    /** @param fromEnd 1 for the row's last entry in the page */
    static int age(long page, int agesAt, int agesEnd, int fromEnd) {
        return fromEnd > agesEnd - agesAt ? Ages.NONE : fieldBefore(page, agesEnd - fromEnd + 1, Ages.BITS);
    }

    /** Reads the word that ends with the field, since the one that starts with it could reach past the page. */
    private static int fieldBefore(long page, int end, int bits) {
        return (int) (Raw.get(page + end - Long.BYTES) >>> Long.SIZE - bits);
    }

    private static int rowsAndFlags(long page) {
        return (char) (Raw.get(page) >>> ROWS_SHIFT);
    }

    private static long wordOf(long page, int row) {
        return Raw.get(page + DIRECTORY_AT + (long) Long.BYTES * row);
    }

    private static int crc(ByteBuffer body) {
        CRC32C crc = new CRC32C();
        crc.update(body);
        return (int) crc.getValue();
    }
}
