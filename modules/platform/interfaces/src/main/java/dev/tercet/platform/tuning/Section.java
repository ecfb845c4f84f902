package dev.tercet.platform.tuning;

import java.util.Arrays;

/**
 * The values that one module uses. A subclass declares each as a final field, so that its name, reason, value and
 * permitted range stand together, and checks their order in its constructor.
 */
abstract class Section {
    private final Draw draw;

    Section(Draw draw) {
        this.draw = draw;
    }

    /** A value that may be anywhere in a range without breaking a promise. The simulation tries the whole range. */
    final long vary(long shipped, long least, long most) {
        requireOrder("a shipped value lies in its range", least, shipped, most);
        return draw.within(shipped, least, most);
    }

    /** A size or horizon that the simulation's light load would never reach, unless it is made tiny. */
    final int shrink(int shipped, int tiny) {
        return draw.cramped() ? tiny : shipped;
    }

    final long shrink(long shipped, long tiny) {
        return draw.cramped() ? tiny : shipped;
    }

    /** Fails unless each value is at most the next. */
    static void requireOrder(String rule, long... values) {
        for (int i = 1; i < values.length; i++) {
            if (values[i - 1] > values[i]) {
                throw new IllegalArgumentException(
                        "The tuning breaks the rule that " + rule + ": " + Arrays.toString(values));
            }
        }
    }
}
