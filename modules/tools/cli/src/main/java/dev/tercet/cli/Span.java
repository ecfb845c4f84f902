package dev.tercet.cli;

import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a span of time such as 250ms, 90s, 5m, 1h30m or 7d. A bare number is in the option's own unit. */
final class Span {
    private static final Map<String, Long> UNIT_MILLIS =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final Pattern PART = Pattern.compile("(\\d+(?:\\.\\d+)?)(ms|s|m|h|d)");
    private static final Pattern WITH_UNITS = Pattern.compile("-?(" + PART.pattern() + ")+");

    /** May be negative, as a clock's offset is. */
    static final class Millis implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parse(text, "ms", Long.MIN_VALUE, Long.MAX_VALUE);
        }
    }

    static final class Seconds implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return (int) parse(text, "s", 0, Integer.MAX_VALUE);
        }
    }

    static final class Days implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return (int) parse(text, "d", 0, Integer.MAX_VALUE);
        }
    }

    private Span() {}

    static boolean hasUnits(String text) {
        return WITH_UNITS.matcher(text).matches();
    }

    /** For a span that decides what is deleted. A bare number may be meant as days, and 3m as months. */
    static void requirePlain(String text) {
        if (text.matches("[\\d.]*[1-9][\\d.]*m?|[\\d.]+m[\\d.]+[dh].*")) {
            throw new TypeConversionException(
                    "'" + text + "' is easily misread; give days, hours or seconds, as in 90d, 12h or 180s");
        }
    }

    private static long parse(String text, String unit, long min, long max) {
        String spelled = text.matches("-?\\d+") ? text + unit : text;
        if (!hasUnits(spelled)) {
            throw new TypeConversionException("'" + text + "' is not a span of time like 90s, 5m, 1h30m or 7d");
        }
        BigDecimal millis = BigDecimal.ZERO;
        for (Matcher part = PART.matcher(spelled); part.find(); ) {
            millis = millis.add(new BigDecimal(part.group(1)).multiply(millisIn(part.group(2))));
        }
        BigDecimal[] units = (text.startsWith("-") ? millis.negate() : millis).divideAndRemainder(millisIn(unit));
        if (units[1].signum() != 0) {
            throw new TypeConversionException("'" + text + "' is not a multiple of 1" + unit);
        }
        if (units[0].compareTo(BigDecimal.valueOf(min)) < 0 || units[0].compareTo(BigDecimal.valueOf(max)) > 0) {
            throw new TypeConversionException("'" + text + "' is out of range");
        }
        return units[0].longValue();
    }

    private static BigDecimal millisIn(String unit) {
        return BigDecimal.valueOf(Objects.requireNonNull(UNIT_MILLIS.get(unit)));
    }
}
