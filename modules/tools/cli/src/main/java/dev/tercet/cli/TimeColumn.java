package dev.tercet.cli;

import dev.tercet.reading.Rejected;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a row or a message has the time of its call.
 *
 * @param names one, or those of a date and a time of day; without a header, positions from 1
 */
record TimeColumn(List<String> names, CallTimes times) {
    /** As a number, 00:15:30 is written 1530. Four digits that begin with 0 have lost none. */
    private static final Pattern SHORT_CLOCK = Pattern.compile("(?!0[0-9]{3}$)[0-9]{1,5}([.,]0)?");

    private static final Pattern SIX_DIGITS = Pattern.compile("^([0-9]{2})([0-9]{2})([0-9]{2})(?![0-9])");

    static @Nullable TimeColumn of(@Nullable String option, CallTimes times) {
        return option == null ? null : new TimeColumn(List.of(option.strip().split("\\s*,\\s*")), times);
    }

    /** Counted from 0. */
    List<Integer> placesIn(InputFile file, List<String> header) {
        return names.stream().map(name -> placeOf(name, file, header)).toList();
    }

    /** @param values one for each name */
    long read(List<? extends @Nullable Object> values) throws Rejected {
        if (values.size() == 1) {
            return times.read(values.getFirst());
        }
        List<String> parts = values.stream().map(TimeColumn::text).toList();
        if (parts.contains("")) {
            throw new Rejected("the date or the time of day is missing");
        } else if (SHORT_CLOCK.matcher(parts.get(1)).matches()) {
            throw new Rejected(
                    "the time of day may have lost its leading zeros; write it with six digits, or with colons");
        }
        // A date of digits alone is read together with its digits of the clock.
        boolean isCompact = parts.getFirst().chars().allMatch(Character::isDigit);
        String clock = String.join(" ", parts.subList(1, parts.size()));
        return times.read(parts.getFirst() + " "
                + (isCompact ? clock : SIX_DIGITS.matcher(clock).replaceFirst("$1:$2:$3")));
    }

    private static String text(@Nullable Object value) {
        return (value instanceof byte[] bytes ? new String(bytes, StandardCharsets.UTF_8) : Objects.toString(value, ""))
                .strip();
    }

    private static int placeOf(String name, InputFile file, List<String> header) {
        if (header.isEmpty() && name.matches("[1-9][0-9]{0,5}")) {
            return Integer.parseInt(name) - 1;
        }
        return Columns.placeOf(name, header)
                .orElseThrow(() -> file.badRequest(
                        header.isEmpty()
                                ? "has no header, so --time-column is a position from 1"
                                : "must have exactly one column named " + name + Columns.listing(header)));
    }
}
