package dev.tercet.graph;

import dev.tercet.model.Dates;

/**
 * What an entry holds besides its two numbers: its edge's age (see {@link Ages}) and date (see {@link Dates}). Only the
 * entry at an edge's smaller end has a value. It comes, moves and goes with that entry.
 *
 * <pre>
 * value = age (bits 0-7) | 0     | 0         | date (10-40)
 * edit  = age (bits 0-7) | FLIPS | SETS_DATE | date (10-40)
 * </pre>
 *
 * An <i>edit</i> is what one change, or a whole layer of a shard, does to an entry. It may flip the entry's presence, it
 * flips the bits that it has in the place of the age, and it may set the date. A date is set and not flipped, because
 * the one below may have faded. An entry's <i>state</i> is the edit that makes it from nothing.
 */
public final class Value {
    public static final long NONE = 0;

    static final long FLIPS = 1L << Ages.BITS;
    static final long SETS_DATE = FLIPS << 1;

    /** Where the date begins. */
    static final int DATE_SHIFT = Ages.BITS + 2;

    private static final long FLIPPED_BITS = FLIPS | Ages.MASK;

    private Value() {}

    public static long of(int age, int date) {
        return (long) date << DATE_SHIFT | age;
    }

    static int age(long value) {
        return (int) value & Ages.MASK;
    }

    public static int date(long value) {
        return (int) (value >>> DATE_SHIFT);
    }

    /** The value in a state, with its date faded. */
    static long faded(long state, Dates dates) {
        return of(age(state), dates.fade(date(state)));
    }

    /** The edit that adds an entry with this value. */
    static long gain(long value) {
        return value | FLIPS | SETS_DATE;
    }

    /** The edit that removes an entry with this value. */
    static long loss(long value) {
        return age(value) | FLIPS;
    }

    /** Whether the edit adds or removes its entry. */
    public static boolean flips(long edit) {
        return (edit & FLIPS) != 0;
    }

    static boolean isPresent(long state) {
        return flips(state);
    }

    /** One edit with the effect of both. It is 0 if they cancel each other. */
    static long then(long earlier, long later) {
        long dated = (later & (FLIPS | SETS_DATE)) == 0 ? earlier : later;
        return (earlier ^ later) & FLIPPED_BITS | dated & ~FLIPPED_BITS;
    }
}
