package dev.tercet.model;

/**
 * Sorts pairs of non-negative longs that lie side by side in one array. It is a radix sort from the top that spreads
 * its buckets over just the range that is present, so a few far outliers cost one more pass, not one per digit.
 */
public final class PairSort {
    private static final int INSERTION_SORT_PAIRS = 24;
    private static final int MAX_BUCKET_BITS = 14;

    private final long[] pairs;
    private final long[] scratch;

    private PairSort(long[] pairs, int count) {
        this.pairs = pairs;
        this.scratch = new long[2 * count];
    }

    public static void sort(long[] pairs, int count) {
        if (count > INSERTION_SORT_PAIRS) {
            new PairSort(pairs, count).spread(0, count, 0);
        }
        insertionSort(pairs, count);
    }

    /** Moves every pair to within a few places of its final one. An insertion sort does the rest. */
    private void spread(int from, int to, int column) {
        long min = Long.MAX_VALUE;
        long max = 0;
        for (int i = from; i < to; i++) {
            min = Math.min(min, pairs[2 * i + column]);
            max = Math.max(max, pairs[2 * i + column]);
        }
        if (min == max) {
            if (column == 0) {
                spread(from, to, 1);
            }
            return;
        }
        int shift = Math.max(0, Bits.width(max - min) - Math.min(MAX_BUCKET_BITS, Bits.width(to - from)));
        int[] next = new int[(int) (max - min >>> shift) + 1];
        for (int i = from; i < to; i++) {
            next[(int) (pairs[2 * i + column] - min >>> shift)]++;
        }
        int largest = 0;
        for (int bucket = 0, start = from; bucket < next.length; bucket++) {
            int size = next[bucket];
            largest = Math.max(largest, size);
            next[bucket] = start;
            start += size;
        }
        for (int i = from; i < to; i++) {
            int place = next[(int) (pairs[2 * i + column] - min >>> shift)]++;
            scratch[2 * place] = pairs[2 * i];
            scratch[2 * place + 1] = pairs[2 * i + 1];
        }
        System.arraycopy(scratch, 2 * from, pairs, 2 * from, 2 * (to - from));
        if (largest > INSERTION_SORT_PAIRS) {
            int start = from;
            for (int end : next) {
                if (end - start > INSERTION_SORT_PAIRS) {
                    spread(start, end, column);
                }
                start = end;
            }
        }
    }

    private static void insertionSort(long[] pairs, int count) {
        for (int i = 2; i < 2 * count; i += 2) {
            long first = pairs[i];
            long second = pairs[i + 1];
            int place = i;
            while (place > 0 && (pairs[place - 2] > first || pairs[place - 2] == first && pairs[place - 1] > second)) {
                pairs[place] = pairs[place - 2];
                pairs[place + 1] = pairs[place - 1];
                place -= 2;
            }
            pairs[place] = first;
            pairs[place + 1] = second;
        }
    }
}
