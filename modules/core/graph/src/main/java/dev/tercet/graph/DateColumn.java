package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.nio.ByteBuffer;

/**
 * The {@link Dates} of the {@link Page} that is being written. A row's start with its first entry that has one. Most have
 * faded to one of 90 days, and take 7 bits. Only the others pay for their minutes.
 *
 * <pre>
 * column = least minute (4) | least day (4) | bits for a count, a code, a minute (1 each) | count* | date*
 * count  = how many of a row's last entries have a code
 * date   = code 0, and the distance from the least minute; or code 1, for none; or 2 + the distance from the least day
 * </pre>
 */
final class DateColumn {
    private static final int HEADER_BYTES = 11;
    private static final int MINUTE = 0;
    private static final int UNKNOWN = 1;
    private static final int FIRST_DAY = 2;

    private final LongList dates = new LongList();
    private final LongList counts = new LongList();
    private final Range range = new Range();
    private final Range trial = new Range();
    /** Of the values that have been begun: the first that needs a code, and whether they start a row. */
    private int first;

    private boolean isNewRow;

    boolean isEmpty() {
        return dates.size == 0;
    }

    /** Prepares to add a range of values, or the start of it, to the last row or as a new one. */
    void begin(long[] values, int from, int to, boolean startsRow) {
        isNewRow = startsRow;
        first = had() > 0 ? from : firstDated(values, from, to);
    }

    /** Whether the column would fit so many bytes, if that range were added up to this place. */
    boolean fits(long[] values, int to, int bytes) {
        int rows = counts.size + (isNewRow ? 1 : 0);
        int from = Math.min(first, to);
        // Widths only grow. So at a page's end most ranges are ruled out without a look at their dates.
        if (range.bytes(rows) + (to - from) * range.codeBits() / Byte.SIZE > bytes) {
            return false;
        }
        trial.setTo(range);
        trial.add(values, from, to, had());
        return trial.bytes(rows) <= bytes;
    }

    /** Adds what has just been found to fit. */
    void add(long[] values, int to) {
        if (isNewRow) {
            counts.add(0);
        }
        int from = Math.min(first, to);
        range.setTo(trial);
        dates.addAll(values, from, to);
        counts.values[counts.size - 1] += to - from;
    }

    private int had() {
        return isNewRow ? 0 : (int) counts.values[counts.size - 1];
    }

    void writeTo(ByteBuffer page) {
        if (isEmpty()) {
            return;
        }
        int countBits = Wire.bitsOf(range.longestRow);
        int codeBits = range.codeBits();
        int minuteBits = range.minuteBits();
        byte[] bits = new byte[range.bytes(counts.size) - HEADER_BYTES + Wire.PADDING];
        long at = 0;
        for (int row = 0; row < counts.size; row++, at += countBits) {
            Wire.addBits(bits, at, counts.values[row]);
        }
        int index = (int) (at >>> 3);
        int pendingBits = (int) at & 7;
        // The last word is kept in a register, since reading back what was just written would stall.
        long pending = bits[index] & 0xff;
        for (int i = 0; i < dates.size; i++) {
            int date = Value.date(dates.values[i]);
            int day = date / Dates.DAY;
            if (date != day * Dates.DAY) {
                pending |= (long) (date - range.leastMinute) << pendingBits + codeBits;
                pendingBits += minuteBits;
            } else {
                pending |= (long) (date == Dates.NONE ? UNKNOWN : FIRST_DAY + day - range.leastDay) << pendingBits;
            }
            pendingBits += codeBits;
            RunWriter.WORD.set(bits, index, pending);
            index += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
        page.putInt(range.leastMinute).putInt(range.leastDay);
        page.put((byte) countBits).put((byte) codeBits).put((byte) minuteBits);
        page.put(bits, 0, bits.length - Wire.PADDING);
    }

    void clear() {
        dates.size = counts.size = 0;
        range.setTo(new Range());
    }

    private static int firstDated(long[] values, int from, int to) {
        int first = from;
        while (first < to && Value.date(values[first]) == Dates.NONE) {
            first++;
        }
        return first;
    }

    /** All that the size of a column depends on. */
    private static final class Range {
        private int size;
        private int longestRow;
        private int minutes;
        private int leastMinute = Integer.MAX_VALUE;
        private int greatestMinute;
        private int leastDay = Integer.MAX_VALUE;
        private int greatestDay;

        void setTo(Range other) {
            size = other.size;
            longestRow = other.longestRow;
            minutes = other.minutes;
            leastMinute = other.leastMinute;
            greatestMinute = other.greatestMinute;
            leastDay = other.leastDay;
            greatestDay = other.greatestDay;
        }

        /** @param had how many dates their row has already */
        void add(long[] values, int from, int to, int had) {
            size += to - from;
            longestRow = Math.max(longestRow, had + to - from);
            for (int i = from; i < to; i++) {
                int date = Value.date(values[i]);
                int day = date / Dates.DAY;
                if (date != day * Dates.DAY) {
                    minutes++;
                    leastMinute = Math.min(leastMinute, date);
                    greatestMinute = Math.max(greatestMinute, date);
                } else {
                    leastDay = Math.min(leastDay - 1, day - 1 & Integer.MAX_VALUE) + 1;
                    greatestDay = Math.max(greatestDay, day);
                }
            }
        }

        int codeBits() {
            return Wire.bitsOf(
                    greatestDay > 0 ? FIRST_DAY + greatestDay - leastDay : minutes < size ? UNKNOWN : MINUTE);
        }

        int minuteBits() {
            return minutes == 0 ? 0 : Wire.bitsOf(greatestMinute - leastMinute);
        }

        int bytes(int rows) {
            int bits = rows * Wire.bitsOf(longestRow) + size * codeBits() + minutes * minuteBits();
            return size == 0 ? 0 : HEADER_BYTES + RunWriter.columnBytes(bits);
        }
    }

    /** Reads a page's column, row after row. It fails with CORRUPT rather than read past the page. */
    static final class Reader {
        /** It fades what it reads to this. */
        Dates kept = Dates.UNFADED;

        private byte[] bytes = {};
        private long end;
        private int leastMinute;
        private int leastDay;
        private int countBits;
        private int codeBits;
        private int minuteBits;
        private int nextRow;
        private long at;

        /** Takes a copy of the column, and stands before its first row. */
        void load(long page) {
            int start = Page.datesAt(page);
            nextRow = countBits = 0;
            if (start < Page.BYTES) {
                bytes = bytes.length > 0 ? bytes : new byte[Page.BYTES + Integer.BYTES + Wire.PADDING];
                Raw.read(page + start, bytes, Page.BYTES - start);
                end = (long) Byte.SIZE * (Page.BYTES - start);
                at = 0;
                leastMinute = take(Integer.SIZE);
                leastDay = take(Integer.SIZE);
                countBits = take(Byte.SIZE);
                codeBits = take(Byte.SIZE);
                minuteBits = take(Byte.SIZE);
                at += (long) Page.rows(page) * countBits;
                Corrupt.unless(
                        countBits < Character.SIZE && (codeBits | minuteBits) < Integer.SIZE && at <= end,
                        "a page's dates have no valid width");
            }
        }

        /** Moves to a later row, and returns for how many of its last entries {@link #addTo} must then be called. */
        int seek(int row) {
            if (countBits == 0) {
                return 0;
            }
            int skipped = 0;
            while (nextRow < row) {
                skipped += count(nextRow++);
            }
            if (codeBits == 0 || minuteBits == 0) {
                at += (long) skipped * (codeBits + minuteBits);
            } else {
                for (int i = 0; i < skipped; i++) {
                    boolean hasMinute = take(codeBits) == MINUTE;
                    at += hasMinute ? minuteBits : 0;
                }
            }
            return count(nextRow++);
        }

        /** Gives a range of values their dates. */
        void addTo(long[] values, int from, int to) {
            long bit = at;
            for (int i = from; i < to && bit <= end; i++) {
                int code = (int) Wire.bits(bytes, bit, codeBits);
                int minute = leastMinute + (int) Wire.bits(bytes, bit + codeBits, minuteBits);
                // Masks instead of branches, which the processor would often mispredict.
                int isMinute = code - UNKNOWN >> 31;
                int isDay = UNKNOWN - code >> 31;
                int date = minute & isMinute | (leastDay + code - FIRST_DAY) * Dates.DAY & isDay;
                values[i] |= Value.of(Ages.NONE, date & Integer.MAX_VALUE);
                bit += codeBits + (minuteBits & isMinute);
            }
            Corrupt.unless(bit <= end, "a page's dates are cut short");
            at = bit;
            if (leastMinute < kept.minutesFrom() || (long) leastDay * Dates.DAY < kept.daysFrom()) {
                for (int i = from; i < to; i++) {
                    values[i] = Value.faded(values[i], kept);
                }
            }
        }

        private int count(int row) {
            return (int) Wire.bits(bytes, (long) Byte.SIZE * HEADER_BYTES + (long) row * countBits, countBits);
        }

        private int take(int width) {
            Corrupt.unless(at + width <= end, "a page's dates are cut short");
            at += width;
            return (int) Wire.bits(bytes, at - width, width);
        }
    }
}
