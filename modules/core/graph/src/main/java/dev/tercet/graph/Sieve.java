package dev.tercet.graph;

import java.util.Arrays;

/** A bit for each of some numbers, by hash. It lets all of those through, and at most about one in sixteen of any others. */
final class Sieve {
    private final long multiplier;
    private long[] words = {};
    private int shift;

    Sieve(long multiplier) {
        this.multiplier = multiplier;
    }

    /** Empties it, and sizes it for about so many numbers. */
    void clear(int numbers) {
        int length = Integer.highestOneBit(numbers / 2 + 1);
        if (length > words.length) {
            words = new long[length];
        } else {
            Arrays.fill(words, 0, length, 0);
        }
        shift = Long.numberOfLeadingZeros((long) Long.SIZE * length - 1);
    }

    void addAll(LongList numbers) {
        for (int i = 0; i < numbers.size; i++) {
            int bit = bitOf(numbers.values[i]);
            words[bit >>> 6] |= 1L << bit;
        }
    }

    /** Drops most of the list's numbers from this one on that were not added. */
    void sift(LongList list, int from) {
        long[] numbers = list.values;
        int kept = from;
        for (int i = from, end = list.size; i < end; i++) {
            long number = numbers[i];
            int bit = bitOf(number);
            numbers[kept] = number;
            kept += (int) (words[bit >>> 6 & words.length - 1] >>> bit) & 1;
        }
        list.size = kept;
    }

    /** One product will do, since an unlucky multiplier only lets more numbers through. */
    private int bitOf(long number) {
        return (int) (number * multiplier >>> shift);
    }
}
