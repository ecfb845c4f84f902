package dev.tercet.tally;

import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/** A growable list of credits by subscriber. A row's amounts lie together, since rows are read in another order. */
final class Rows {
    private static final int AMOUNTS = 3;

    /** Those whose erasure is done in this epoch. */
    final Set<Long> erased = new TreeSet<>();

    long[] numbers;
    int size;

    private long[] amounts;

    Rows(int capacity) {
        numbers = new long[capacity];
        amounts = new long[AMOUNTS * capacity];
    }

    void add(long number, long closed, long opened, long contacts) {
        if (size == numbers.length) {
            numbers = Arrays.copyOf(numbers, Math.max(8, size + size / 2));
            amounts = Arrays.copyOf(amounts, AMOUNTS * numbers.length);
        }
        numbers[size] = number;
        amounts[AMOUNTS * size] = closed;
        amounts[AMOUNTS * size + 1] = opened;
        amounts[AMOUNTS * size + 2] = contacts;
        size++;
    }

    long closed(int row) {
        return amounts[AMOUNTS * row];
    }

    long opened(int row) {
        return amounts[AMOUNTS * row + 1];
    }

    long contacts(int row) {
        return amounts[AMOUNTS * row + 2];
    }
}
