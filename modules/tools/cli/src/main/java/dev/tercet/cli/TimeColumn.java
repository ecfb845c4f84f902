package dev.tercet.cli;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where a row or a message has the time of its call.
 *
 * @param names one, or those of a date and a time of day; without a header, positions from 1
 */
record TimeColumn(List<String> names, CallTimes times) {
    static @Nullable TimeColumn of(@Nullable String option, CallTimes times) {
        return option == null ? null : new TimeColumn(List.of(option.strip().split("\\s*,\\s*")), times);
    }

    /** Counted from 0. */
    List<Integer> placesIn(InputFile file, List<String> header) {
        return names.stream().map(name -> placeOf(name, file, header)).toList();
    }

    /** @param values one for each name */
    long read(List<? extends @Nullable Object> values) throws Rejected {
        return times.read(
                values.size() == 1
                        ? values.getFirst()
                        : values.stream()
                                .map(value -> Objects.toString(value, ""))
                                .collect(Collectors.joining(" ")));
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
