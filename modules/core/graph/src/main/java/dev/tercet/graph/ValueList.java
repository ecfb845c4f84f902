package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.util.Arrays;

/**
 * The {@link Value}s of some entries, packed in as few bits as their range needs. The edges of one epoch usually have one
 * date and two ages, which makes three bits an entry. Immutable.
 *
 * <pre>
 * list = least age (1) | bits for an age (1) | least date (4) | bits for a date (1) | for each entry: its age, its date
 * </pre>
 *
 * An age or a date is written as 1 more than its distance from the least, or as 0 if there is none. A list without any
 * value takes no bytes at all, and so it must come last.
 */
final class ValueList {
    static final ValueList EMPTY = new ValueList(0, 0, 0, 0, new byte[Wire.PADDING]);

    private final int leastAge;
    private final int ageBits;
    private final int leastDate;
    private final int dateBits;
    private final byte[] bits;

    private ValueList(int leastAge, int ageBits, int leastDate, int dateBits, byte[] bits) {
        this.leastAge = leastAge;
        this.ageBits = ageBits;
        this.leastDate = leastDate;
        this.dateBits = dateBits;
        this.bits = bits;
    }

    static ValueList of(long[] values, int from, int to) {
        int belowAges = Ages.MASK - 1;
        int greatestAge = Ages.NONE;
        int belowDates = Integer.MAX_VALUE - 1;
        int greatestDate = Dates.NONE;
        for (int i = from; i < to; i++) {
            int age = Value.age(values[i]);
            int date = Value.date(values[i]);
            // Taking 1 off turns "none" into the greatest number, without a branch.
            belowAges = Math.min(belowAges, age - 1 & Integer.MAX_VALUE);
            belowDates = Math.min(belowDates, date - 1 & Integer.MAX_VALUE);
            greatestAge = Math.max(greatestAge, age);
            greatestDate = Math.max(greatestDate, date);
        }
        int leastAge = belowAges + 1;
        int leastDate = belowDates + 1;
        int ageBits = Wire.bitsOf(code(greatestAge, leastAge));
        int dateBits = Wire.bitsOf(code(greatestDate, leastDate));
        int width = ageBits + dateBits;
        if (width == 0) {
            return EMPTY;
        }
        byte[] bits = new byte[bytesFor(to - from, width) + Wire.PADDING];
        // Several values are joined in a register, since reading back what was just written would stall.
        for (int start = from, atOnce = Wire.MAX_BITS / width; start < to; start += atOnce) {
            long joined = 0;
            for (int i = Math.min(to, start + atOnce) - 1; i >= start; i--) {
                joined = (joined << dateBits | code(Value.date(values[i]), leastDate)) << ageBits
                        | code(Value.age(values[i]), leastAge);
            }
            Wire.addBits(bits, (long) (start - from) * width, joined);
        }
        return new ValueList(leastAge, ageBits, leastDate, dateBits, bits);
    }

    /** Reads the rest of a message. */
    static ValueList read(Wire.Reader in, int size) {
        if (in.remaining() == 0) {
            return EMPTY;
        }
        int leastAge = (int) in.field(1);
        int ageBits = (int) in.field(1);
        int leastDate = (int) in.field(Integer.BYTES);
        int dateBits = (int) in.field(1);
        Corrupt.unless(
                ageBits <= Ages.BITS && dateBits < Integer.SIZE && ageBits + dateBits > 0,
                "values have no valid width");
        return new ValueList(leastAge, ageBits, leastDate, dateBits, in.padded(bytesFor(size, ageBits + dateBits)));
    }

    boolean isEmpty() {
        return ageBits + dateBits == 0;
    }

    boolean hasAges() {
        return ageBits > 0;
    }

    int bytes() {
        return bits.length;
    }

    int hash() {
        return 31 * (31 * Arrays.hashCode(bits) + leastAge) + leastDate;
    }

    long get(int index) {
        long both = Wire.bits(bits, (long) index * (ageBits + dateBits), ageBits + dateBits);
        return Value.of(
                decode((int) both & (1 << ageBits) - 1, leastAge) & Ages.MASK,
                decode((int) (both >>> ageBits), leastDate) & Integer.MAX_VALUE);
    }

    void writeTo(Wire.Writer out) {
        if (!isEmpty()) {
            out.field(leastAge, 1)
                    .field(ageBits, 1)
                    .field(leastDate, Integer.BYTES)
                    .field(dateBits, 1)
                    .bytes(bits, bits.length - Wire.PADDING);
        }
    }

    private static int code(int number, int least) {
        return number - least + 1 & -number >> 31;
    }

    private static int decode(int code, int least) {
        return code + least - 1 & -code >> 31;
    }

    private static int bytesFor(int size, int width) {
        return Math.toIntExact(Math.ceilDiv((long) size * width, Byte.SIZE));
    }
}
