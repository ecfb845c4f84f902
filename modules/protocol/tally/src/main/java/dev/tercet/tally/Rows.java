package dev.tercet.tally;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A growable list of credits by subscriber. A row's amounts take 32 bits, so that they can be sorted in one word with
 * its id. The few that need more are kept in a list.
 *
 * <pre>
 * amounts = 0 | closed (11 bits) | opened (11) | contacts (9, signed),   or the complement of a place in that list
 * </pre>
 */
final class Rows {
    private static final int TRIANGLE_BITS = 11;
    private static final int CONTACT_BITS = 9;

    private record Large(long closed, long opened, long contacts) {}

    /** Those whose erasure is done in this epoch. */
    final Set<Long> erased = new TreeSet<>();

    long[] numbers;
    int[] amounts;
    int size;

    private final List<Large> large = new ArrayList<>();

    Rows(int capacity) {
        numbers = new long[capacity];
        amounts = new int[capacity];
    }

    void add(long number, long closed, long opened, long contacts) {
        if (size == numbers.length) {
            grow();
        }
        boolean isSmall = ((closed | opened) >>> TRIANGLE_BITS | Math.abs(contacts) >>> CONTACT_BITS - 1) == 0;
        numbers[size] = number;
        amounts[size++] = isSmall
                ? (int) ((closed << TRIANGLE_BITS | opened) << CONTACT_BITS | contacts & (1 << CONTACT_BITS) - 1)
                : addLarge(new Large(closed, opened, contacts));
    }

    /** The erased stay. */
    void clear() {
        size = 0;
        large.clear();
    }

    long closed(int amounts) {
        return amounts < 0 ? large.get(~amounts).closed : amounts >>> TRIANGLE_BITS + CONTACT_BITS;
    }

    long opened(int amounts) {
        return amounts < 0 ? large.get(~amounts).opened : amounts >>> CONTACT_BITS & (1 << TRIANGLE_BITS) - 1;
    }

    long contacts(int amounts) {
        int above = Integer.SIZE - CONTACT_BITS;
        return amounts < 0 ? large.get(~amounts).contacts : amounts << above >> above;
    }

    private int addLarge(Large row) {
        large.add(row);
        return ~(large.size() - 1);
    }

    private void grow() {
        numbers = Arrays.copyOf(numbers, Math.max(8, size + size / 2));
        amounts = Arrays.copyOf(amounts, numbers.length);
    }
}
