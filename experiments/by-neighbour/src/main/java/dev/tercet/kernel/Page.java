package dev.tercet.kernel;

import java.util.Arrays;

/** The smallest numbers above a cursor, out of any number offered, in memory that follows the limit. */
final class Page {
    private final long after;
    private final int limit;
    private long below = Long.MAX_VALUE;
    private long[] numbers = new long[16];
    private int size;

    Page(long after, int limit) {
        this.after = after;
        this.limit = limit;
    }

    boolean wants(long number) {
        return number > after && number < below && limit > 0;
    }

    void add(long number) {
        numbers[size++] = number;
        if (size < numbers.length) {
            return;
        }
        if (size / 2 < limit) {
            numbers = Arrays.copyOf(numbers, 2 * size);
        } else {
            Arrays.sort(numbers);
            size = limit;
            below = numbers[limit - 1];
        }
    }

    long[] ascending() {
        Arrays.sort(numbers, 0, size);
        return Arrays.copyOf(numbers, Math.clamp(limit, 0, size));
    }
}
