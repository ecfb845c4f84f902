package dev.tercet.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs ascending numbers as runs, in the Elias-Fano code. All fields are little-endian.
 *
 * <pre>
 * run  = head (7 bytes) | followers (1) | upper bytes (1) | lower column | upper column
 * head = first number (bits 0-49) | lower width (bits 50-55; ALONE if the run ends with its head)
 * </pre>
 *
 * A follower is stored as its distance from the first number. The lower column has the low bits of each distance. For
 * follower i, the upper column has bit (i + the remaining high bits) set. Each column is padded to a whole byte.
 */
final class RunWriter {
    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final int MAX_NUMBERS = 256;
    static final int HEAD_BYTES = 7;
    static final int COLUMNS_AT = HEAD_BYTES + 2;
    static final int ALONE = 63;

    /** A gap this wide starts a new run, so that a foreign or 15-digit number does not widen a row's other numbers. */
    private static final long BREAKING_GAP = 1L << 30;

    /** Zero from {@link #size} on. */
    byte[] bytes = new byte[256];

    int size;

    static boolean canFollow(long previous, long number, int numbersInRun) {
        return numbersInRun < MAX_NUMBERS && number - previous < BREAKING_GAP;
    }

    /** Where a run ends that has so many numbers before it takes the first of this range. */
    static int endOfRun(long[] numbers, int from, int to, int numbersInRun) {
        int most = Math.min(to, from + MAX_NUMBERS - numbersInRun);
        int end = numbers[most - 1] - numbers[from] < BREAKING_GAP ? most : from + 1;
        while (end < most && numbers[end] - numbers[end - 1] < BREAKING_GAP) {
            end++;
        }
        return end;
    }

    /** The size of a range of numbers as one run. */
    static int bytesOf(long[] numbers, int from, int to) {
        int followers = to - from - 1;
        if (followers == 0) {
            return HEAD_BYTES;
        }
        long span = numbers[to - 1] - numbers[from];
        int width = lowerWidth(span, followers);
        return COLUMNS_AT + columnBytes(followers * width) + columnBytes((int) (span >>> width) + followers);
    }

    static int columnBytes(int bits) {
        return bits + 7 >>> 3;
    }

    void writeRun(long[] numbers, int from, int to) {
        int start = size;
        size += bytesOf(numbers, from, to);
        if (size + Long.BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * size + Long.BYTES);
        }
        int followers = to - from - 1;
        long first = numbers[from];
        int width = followers == 0 ? ALONE : lowerWidth(numbers[to - 1] - first, followers);
        WORD.set(bytes, start, first | (long) width << Sharding.KEY_BITS);
        if (followers > 0) {
            int upperAt = writeLower(numbers, from, to, width, start + COLUMNS_AT);
            bytes[start + HEAD_BYTES] = (byte) followers;
            bytes[start + HEAD_BYTES + 1] = (byte) (size - upperAt);
            long word = 0;
            int wordAt = 0;
            for (int i = 0; i < followers; i++) {
                int bit = i + (int) (numbers[from + 1 + i] - first >>> width);
                // The word is kept in a register, since reading back what was just written would stall.
                word = word & (bit >>> 6) - wordAt - 1 >> 31 | 1L << bit;
                wordAt = bit >>> 6;
                WORD.set(bytes, upperAt + Long.BYTES * wordAt, word);
            }
        }
    }

    void clear() {
        Arrays.fill(bytes, 0, size, (byte) 0);
        size = 0;
    }

    /** Returns where the column ends. */
    private int writeLower(long[] numbers, int from, int to, int width, int columnAt) {
        int at = columnAt;
        long pending = 0;
        int pendingBits = 0;
        for (int i = from + 1; i < to; i++) {
            pending |= (numbers[i] - numbers[from] & (1L << width) - 1) << pendingBits;
            pendingBits += width;
            WORD.set(bytes, at, pending);
            at += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
        return at + columnBytes(pendingBits);
    }

    /** The width of the mean gap, which leaves the upper column between two and three bits a number. */
    private static int lowerWidth(long span, int followers) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(span / followers);
    }
}
