package dev.tercet.model;

/** Subscriber numbers and their seeded hashes. */
public final class Numbers {
    public static final long MAX = 999_999_999_999_999L;

    private Numbers() {}

    public static boolean isValid(long number) {
        return number >= 1 && number <= MAX;
    }

    public static long hash(long number, long seed) {
        long z = (number ^ seed) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 29) ^ (seed >>> 7)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 32);
    }

    /** Which of its home's tallies the number belongs to. */
    public static int part(long number, long seed, int parts) {
        return (int) (((hash(number, seed + 1) >>> 32) * parts) >>> 32);
    }
}
