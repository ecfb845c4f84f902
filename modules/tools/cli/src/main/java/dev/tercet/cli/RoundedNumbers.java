package dev.tercet.cli;

import dev.tercet.api.RecordSink;
import dev.tercet.reading.Input;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Refuses a file whose telephone numbers have been through a float of 32 bits or a spreadsheet's {@code 4.79123E+09}, and
 * were then written as digits again. One number cannot show that, but all of one length can. So records are held back
 * while all numbers of some length in a column are round, which nearly always ends with the next row.
 */
final class RoundedNumbers {
    private static final int FLOATS_HOLD_ALL = 1 << 24;
    private static final int LEAST_DIGITS = 8;
    private static final int MOST_DIGITS = 15;

    /** The callers may all be switchboards, whose numbers are round. */
    private static final int ENOUGH_IN_A_COLUMN = 20;

    /** From ten digits on, about one real number in 200 is round. */
    private static final int ENOUGH_IN_BOTH = 6;

    private static final int DIGITS_FOR_BOTH = 10;

    /** One round number may be the only one of its length. */
    private static final int MOST_HELD = 100_000;

    /** The numbers of one length in one column. */
    private static final class Group {
        final Set<String> round = new HashSet<>();
        boolean hasExact;
    }

    private final Input file;
    private final Group[][] groups = new Group[2][MOST_DIGITS + 1];
    private final List<Runnable> held = new ArrayList<>();
    private int groupsInDoubt;

    RoundedNumbers(Input file) {
        this.file = file;
        for (Group[] column : groups) {
            for (int length = 0; length < column.length; length++) {
                column[length] = new Group();
            }
        }
    }

    /** Where the record of these two fields goes. */
    RecordSink gate(String first, String second, RecordSink sink) {
        note(0, first);
        note(1, second);
        if (groupsInDoubt == 0 || held.size() == MOST_HELD) {
            release();
        }
        return groupsInDoubt == 0 ? sink : (a, b) -> held.add(() -> sink.add(a, b));
    }

    boolean isHolding() {
        return !held.isEmpty();
    }

    void release() {
        if (isHolding()) {
            held.forEach(Runnable::run);
            held.clear();
        }
    }

    private void note(int column, String field) {
        String digits = field.endsWith(".0") ? field.substring(0, field.length() - 2) : field;
        int length = digits.length() - (digits.startsWith("+") ? 1 : 0);
        if (length < LEAST_DIGITS || length > MOST_DIGITS || groups[column][length].hasExact) {
            return;
        }
        Group group = groups[column][length];
        if (digits.chars().skip(1).anyMatch(c -> c < '0' || c > '9')
                || !Character.toString(digits.charAt(0)).matches("[+1-9]")) {
            return;
        } else if (!isRound(digits)) {
            groupsInDoubt -= group.round.isEmpty() ? 0 : 1;
            group.hasExact = true;
        } else if (group.round.add(digits)) {
            groupsInDoubt += group.round.size() == 1 ? 1 : 0;
            requireTooFew(group, groups[1 - column][length], digits);
        }
    }

    private void requireTooFew(Group group, Group beside, String digits) {
        Set<String> both = new HashSet<>(group.round);
        both.addAll(beside.round);
        if (group.round.size() >= ENOUGH_IN_A_COLUMN
                || (digits.length() >= DIGITS_FOR_BOTH
                        && !beside.hasExact
                        && !beside.round.isEmpty()
                        && both.size() >= ENOUGH_IN_BOTH)) {
            throw file.badRequest("has only round numbers of " + digits.length() + " digits, such as " + digits
                    + ", so a spreadsheet or a float of 32 bits has changed their last digits. Export them again as"
                    + " text. Only if they are meant as they stand, write them with a +");
        }
    }

    /** A float's value is written either in full, or with as few digits as tell it from the next. */
    private static boolean isRound(String digits) {
        if (digits.startsWith("+")) {
            return false;
        }
        long number = Long.parseLong(digits);
        float nearest = (float) number;
        return number > FLOATS_HOLD_ALL
                && (number % 1_000 == 0
                        || number == (long) nearest
                        || number == new BigDecimal(Float.toString(nearest)).longValue());
    }
}
