package dev.tercet.cli;

import dev.tercet.reading.Rejected;
import java.time.LocalDate;
import java.time.Month;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the date in a call's time. */
final class CallDates {
    enum Order {
        DMY,
        MDY,
        YMD
    }

    private static final Pattern WORD = Pattern.compile("(\\d{1,9})(?:st|nd|rd|th)?|\\p{L}+");
    private static final Pattern FILLER = Pattern.compile("(?i)at|kl|(mon|tue|wed|thu|fri|sat|sun)\\p{L}*");
    private static final int CENTURY = 2000;

    private CallDates() {}

    /** Fails with a DateTimeException if there is no such day. */
    static LocalDate read(String text, @Nullable Order given) throws Rejected {
        List<Integer> parts = new ArrayList<>();
        int namedMonth = -1;
        for (Matcher word = WORD.matcher(text); word.find(); ) {
            if (word.group(1) != null) {
                parts.add(Integer.parseInt(word.group(1)));
            } else if (!FILLER.matcher(word.group()).matches()) {
                namedMonth = parts.size();
                parts.add(month(word.group()));
            }
        }
        if (parts.size() != 3 || namedMonth == 2 || text.contains(":")) {
            throw new Rejected(CallTimes.UNKNOWN);
        }
        int first = parts.get(0);
        int second = parts.get(1);
        int third = parts.get(2);
        Order shown = first > 99
                ? Order.YMD
                : namedMonth == 0
                        ? Order.MDY
                        : third <= 99
                                ? null
                                : namedMonth == 1
                                        ? Order.DMY
                                        : given != null ? given : onlyOrderOf(first, second, text);
        Order order = shown == null ? given : shown;
        if (order == null) {
            throw new Rejected((third <= 99
                            ? "the date's year has two digits, and may come first or last"
                            : "the date may have its day or its month first")
                    + "; give --date-order dmy, mdy or ymd");
        }
        if (order == Order.MDY && namedMonth == 1) {
            throw new Rejected(
                    "the date's month is named in the middle, so its order is not mdy; give --date-order dmy or ymd");
        }
        return switch (order) {
            case YMD -> day(first, second, third);
            case MDY -> day(third, first, second);
            case DMY -> day(third, second, first);
        };
    }

    /** Wherever dates are written with dots and end in the year, they begin with the day. */
    private static @Nullable Order onlyOrderOf(int first, int second, String text) {
        return first > 12 || first == second || text.contains(".") ? Order.DMY : second > 12 ? Order.MDY : null;
    }

    private static LocalDate day(int year, int month, int day) {
        return LocalDate.of(year > 99 ? year : CENTURY + year, month, day);
    }

    private static int month(String name) throws Rejected {
        String start = name.toUpperCase(Locale.ROOT);
        return Stream.of(Month.values())
                .filter(month -> start.length() >= 3 && month.name().startsWith(start))
                .findAny()
                .orElseThrow(() -> new Rejected(CallTimes.UNKNOWN))
                .getValue();
    }
}
