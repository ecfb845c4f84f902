package dev.tercet.tally;

import dev.tercet.model.Numbers;

/** The digits with which the numbers of a ranking must begin; 0 for any. */
record Prefix(long digits) {
    static final Prefix ANY = new Prefix(0);

    boolean isAny() {
        return digits == 0;
    }

    boolean matches(long number) {
        for (long first = digits, size = 1;
                first > 0 && first <= Math.min(number, Numbers.MAX);
                first *= 10, size *= 10) {
            if (number - first < size) {
                return true;
            }
        }
        return isAny();
    }
}
