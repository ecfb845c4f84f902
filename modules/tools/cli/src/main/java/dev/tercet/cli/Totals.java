package dev.tercet.cli;

import java.util.regex.Pattern;

/** Knows a spreadsheet's row of totals, whose sums of two columns look like any other ids. */
final class Totals {
    static final String REASON = "this is a row of totals";

    private static final Pattern LABEL =
            Pattern.compile("(?i)((grand|sub)[ -]?)?(totals?|sum|summe|totalt|gesamt|average|mean)\\s*:?");

    /** Among small ids, a real edge can be the sum of a few rows by chance. */
    private static final long LARGE = 1_000_000;

    private static final int MANY_ROWS = 5;

    private static final class Sum {
        private long first;
        private long second;
        private long rows;

        void add(long a, long b) {
            first += a;
            second += b;
            rows++;
        }

        boolean is(long a, long b) {
            return a == first && b == second && rows >= (Math.min(a, b) >= LARGE ? 2 : MANY_ROWS);
        }
    }

    private final Sum all = new Sum();
    private Sum sinceSubtotal = new Sum();
    private long largestFirst;
    private long largestSecond;

    static boolean isLabel(String field) {
        return !field.isEmpty()
                && Character.isLetter(field.charAt(0))
                && LABEL.matcher(field.strip()).matches();
    }

    /** Must be given every row, even a rejected one, with 0 for a field that is no number. */
    boolean isSum(long first, long second) {
        if (first > largestFirst
                && second > largestSecond
                && (all.is(first, second) || sinceSubtotal.is(first, second))) {
            sinceSubtotal = new Sum();
            return true;
        }
        all.add(first, second);
        sinceSubtotal.add(first, second);
        largestFirst = Math.max(largestFirst, first);
        largestSecond = Math.max(largestSecond, second);
        return false;
    }
}
