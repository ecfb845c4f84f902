package dev.tercet.cli;

import dev.tercet.client.CallTimeLimits;
import dev.tercet.reading.Rejected;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the time of a call, as switches, databases and spreadsheets write it. A time that could mean two moments is
 * rejected, because an edge keeps its first date. No reason quotes the value, since reasons are counted.
 *
 * @param zone of the times that name none
 * @param order of the dates that are all digits
 * @param allowsDays whether a date will do without a time of day
 */
record CallTimes(@Nullable ZoneId zone, CallDates.@Nullable Order order, boolean allowsDays) {
    static final String UNKNOWN = "the time is not written in a known way, such as 2027-01-08T16:05:00Z";

    private static final Pattern SPACES = Pattern.compile("\\h+");
    private static final Pattern NUMBER = Pattern.compile("\\d{1,20}([.,]\\d{1,20})?([eE]\\+?\\d{1,2})?");
    private static final Pattern COMPACT = Pattern.compile(
            "((?:19|20)\\d\\d)(\\d\\d)(\\d\\d)(?:[T _-]?(\\d\\d):?(\\d\\d)(?::?\\d\\d(?:\\d{3}|\\.\\d+)?)?( ?[A-Z+-].*)?)?");
    /** As a number, it may have lost its leading 0. */
    private static final Pattern COMPACT_WITH_YEAR_LAST =
            Pattern.compile("([0-3]?\\d)([0-3]\\d)(20\\d\\d)(?: ?([0-2]\\d)([0-5]\\d)(?:[0-5]\\d)?)?");

    private static final Pattern TIME_OF_DAY = Pattern.compile(
            "(?i)(?:(?<=\\d)T|[ _]|(?<=\\d{4}):)(\\d{1,2})([:.])(\\d\\d)(?:\\2\\d\\d(?:[.,:]\\d+)?)?(?!\\d)"
                    // A lone capital may be a military zone.
                    + "(?: ?([ap](?=(?:\\. ?)?m\\b)|(?-i:[ap])\\b)(?:(?:\\. ?)?m\\.?)?)?");
    private static final Pattern DATE_LAST = Pattern.compile(
            "(?i)^(\\d{1,2}:\\d\\d.*?),? ((?:(?:mon|tue|wed|thu|fri|sat|sun)\\w*,? )?\\w+[ ./-]\\w+,?[ ./-]\\d+)$");
    private static final Pattern SHORT_YEAR_FIRST =
            Pattern.compile("(?!19|20)\\d{6}[T _-]?\\d\\d:?\\d\\d:?\\d\\d( ?[A-Z+-].*)?");
    private static final Pattern ZONE = Pattern.compile(
            "(?i) ?(?:(?:UTC|GMT)? ?([+-])(\\d{1,2})(?::?(\\d\\d))?(?: ?[\\[(].*[\\])]| [A-Z]{3,5})?|([A-Z][\\w/+-]*))?( \\d{4})?");

    private static final Pattern WEEKDAY = Pattern.compile("(?i)^(mon|tue|wed|thu|fri|sat|sun)\\p{L}*\\.?,? ");

    /** @param home a zone that has this name for part of the year or all of it */
    private record Abbreviation(ZoneOffset offset, ZoneId home) {}

    /** Others, such as CST, IST and BST, name several zones. */
    private static final Map<String, Abbreviation> ABBREVIATIONS = Map.ofEntries(
            abbreviation("Z", 0, "UTC"),
            abbreviation("UTC", 0, "UTC"),
            abbreviation("UT", 0, "UTC"),
            abbreviation("GMT", 0, "UTC"),
            abbreviation("WET", 0, "Europe/Lisbon"),
            abbreviation("WEST", 1, "Europe/Lisbon"),
            abbreviation("CET", 1, "Europe/Berlin"),
            abbreviation("CEST", 2, "Europe/Berlin"),
            abbreviation("MET", 1, "Europe/Berlin"),
            abbreviation("MEST", 2, "Europe/Berlin"),
            abbreviation("MEZ", 1, "Europe/Berlin"),
            abbreviation("MESZ", 2, "Europe/Berlin"),
            abbreviation("EET", 2, "Europe/Athens"),
            abbreviation("EEST", 3, "Europe/Athens"),
            abbreviation("EST", -5, "America/New_York"),
            abbreviation("EDT", -4, "America/New_York"),
            abbreviation("PDT", -7, "America/Los_Angeles"),
            abbreviation("BRT", -3, "America/Sao_Paulo"),
            abbreviation("SGT", 8, "Asia/Singapore"),
            abbreviation("JST", 9, "Asia/Tokyo"));

    /** By their names in capitals, as Oracle writes them. */
    private static final Map<String, String> ZONES = ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toMap(name -> name.toUpperCase(Locale.ROOT), name -> name));

    private static final DateTimeFormatter SHORT_NAME = DateTimeFormatter.ofPattern("z", Locale.US);

    /** Returns milliseconds since 1970. */
    long read(@Nullable Object value) throws Rejected {
        Instant time;
        try {
            time = switch (value) {
                case Instant instant -> instant;
                case LocalDateTime local -> inZone(local, zone);
                case LocalDate day -> startOf(day);
                case byte[] bytes -> parse(new String(bytes, StandardCharsets.UTF_8));
                case Double number
                when Double.isFinite(number) ->
                    parse(BigDecimal.valueOf(number).toBigInteger().toString());
                case null, default -> parse(Objects.toString(value, ""));
            };
        } catch (DateTimeException e) {
            throw new Rejected("there is no such date, time of day or zone");
        }
        Optional<String> problem = CallTimeLimits.problemWith(time);
        if (problem.isPresent()) {
            throw new Rejected(problem.get());
        }
        return time.toEpochMilli();
    }

    private Instant parse(String written) throws Rejected {
        String text = SPACES.matcher(written).replaceAll(" ").strip();
        if (text.isEmpty()) {
            throw new Rejected("the time is missing");
        }
        text = WEEKDAY.matcher(DATE_LAST.matcher(text).replaceFirst("$2 $1")).replaceFirst("");
        if (order == CallDates.Order.YMD && SHORT_YEAR_FIRST.matcher(text).matches()) {
            text = "20" + text;
        }
        Matcher compact = COMPACT.matcher(text);
        Matcher yearLast = COMPACT_WITH_YEAR_LAST.matcher(text);
        if (order == null && SHORT_YEAR_FIRST.matcher(text).matches()) {
            throw new Rejected(
                    "the digits may begin with the year, the day or the month; give --date-order dmy, mdy or ymd");
        } else if (yearLast.matches()) {
            text = yearLast.group(1) + "/" + yearLast.group(2) + "/" + yearLast.group(3)
                    + (yearLast.group(4) == null ? "" : " " + yearLast.group(4) + ":" + yearLast.group(5));
        } else if (text.length() > 1
                && text.chars().allMatch(Character::isDigit)
                && (text.startsWith("0") || (order != null && text.length() == 10))) {
            throw new Rejected(
                    "the digits may be a date whose year has two, or a time since 1970; write the year in full, or for such a time leave out --date-order and any leading 0");
        } else if (compact.matches()) {
            text = compact.group(1) + "-" + compact.group(2) + "-" + compact.group(3)
                    + (compact.group(4) == null ? "" : " " + compact.group(4) + ":" + compact.group(5))
                    + Objects.toString(compact.group(6), "");
        } else if (NUMBER.matcher(text).matches()) {
            return since1970(new BigDecimal(text.replace(',', '.')));
        }
        Matcher clock = TIME_OF_DAY.matcher(text);
        if (!clock.find()) {
            return startOf(CallDates.read(text, order));
        }
        Matcher after = ZONE.matcher(text.substring(clock.end()));
        if (!after.matches()) {
            throw new Rejected(UNKNOWN);
        }
        LocalDate day = CallDates.read(text.substring(0, clock.start()) + Objects.toString(after.group(5), ""), order);
        return inWrittenZone(day.atTime(hourOf(clock), Integer.parseInt(clock.group(3))), after);
    }

    /** The unit shows in the length: from 2001 to 2286, seconds have ten digits. */
    private static Instant since1970(BigDecimal number) throws Rejected {
        int finerDigits = number.precision() - number.scale() - 10;
        if (finerDigits == -5) {
            throw new Rejected("the time may be a spreadsheet's count of days; format the column as a date and time");
        } else if (finerDigits < 0 || finerDigits > 9 || finerDigits % 3 != 0) {
            throw new Rejected(
                    "the time is a number, but not of seconds, milliseconds, microseconds or nanoseconds since 1970");
        }
        BigDecimal seconds = number.scaleByPowerOfTen(-finerDigits);
        if (seconds.scale() < -1) {
            throw new Rejected("the time has lost digits, as it does when a spreadsheet shows it with an E");
        }
        return Instant.ofEpochSecond(seconds.longValue());
    }

    private static int hourOf(Matcher clock) {
        int hour = Integer.parseInt(clock.group(1));
        String half = clock.group(4);
        return half == null
                ? hour
                : ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12 + (half.equalsIgnoreCase("p") ? 12 : 0);
    }

    private Instant inWrittenZone(LocalDateTime local, Matcher written) throws Rejected {
        if (written.group(1) != null) {
            return local.toInstant(offsetOf(written));
        } else if (written.group(4) == null) {
            return inZone(local, zone);
        }
        String name = written.group(4).toUpperCase(Locale.ROOT);
        Abbreviation known = ABBREVIATIONS.get(name);
        if (known != null) {
            // Many programs write the name of winter or of summer all year, and mean the time on the wall.
            if (Stream.concat(Stream.of(known.home), Stream.ofNullable(zone))
                    .noneMatch(one -> one.getRules().isValidOffset(local, known.offset))) {
                throw new Rejected("the zone's name after the time belongs to another season, so the time has two"
                        + " readings; write its offset, or give --time-zone with that name's offset if it is meant");
            }
            return local.toInstant(known.offset);
        } else if (name.contains("/")) {
            return inZone(local, ZoneId.of(ZONES.getOrDefault(name, name)));
        }
        // Any other word must be what the given zone is called at that time, which also settles a doubled hour.
        List<Instant> named = Stream.ofNullable(zone)
                .flatMap(given -> given.getRules().getValidOffsets(local).stream()
                        .map(offset -> ZonedDateTime.ofStrict(local, offset, given)))
                .filter(time -> SHORT_NAME.format(time).equalsIgnoreCase(name))
                .map(ZonedDateTime::toInstant)
                .toList();
        if (named.size() != 1) {
            throw new Rejected(
                    "the word after the time is unknown or names several zones; give --time-zone with a zone that has"
                            + " that short name at that time, as America/Chicago has CST");
        }
        return named.getFirst();
    }

    private static Map.Entry<String, Abbreviation> abbreviation(String name, int hours, String home) {
        return Map.entry(name, new Abbreviation(ZoneOffset.ofHours(hours), ZoneId.of(home)));
    }

    private static ZoneOffset offsetOf(Matcher written) throws Rejected {
        int sign = written.group(1).equals("-") ? -1 : 1;
        int hours = sign * Integer.parseInt(written.group(2));
        int minutes = Integer.parseInt(Objects.toString(written.group(3), "0"));
        if (hours < -12 || hours > 14 || (minutes != 0 && minutes != 30 && minutes != 45)) {
            throw new Rejected("no zone has the offset after the time, so that may be the end of the call");
        }
        return ZoneOffset.ofHoursMinutes(hours, sign * minutes);
    }

    private Instant inZone(LocalDateTime local, @Nullable ZoneId zone) throws Rejected {
        if (zone == null) {
            throw new Rejected("the time names no zone; give --time-zone, as in UTC or Europe/Oslo");
        }
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
        if (offsets.size() != 1 && !givesOneOldDay(local, offsets)) {
            throw new Rejected(
                    "the clocks of that zone " + (offsets.isEmpty() ? "skipped this time" : "showed this time twice")
                            + " when they were changed; write it with its offset, or give --time-zone as one, such as +01:00");
        }
        return local.toInstant(offsets.getFirst());
    }

    /** An old call keeps only its day, so it mostly does not matter which of two doubled hours a backfill means. */
    private boolean givesOneOldDay(LocalDateTime local, List<ZoneOffset> offsets) {
        List<LocalDate> days = offsets.stream()
                .map(offset -> LocalDate.ofInstant(local.toInstant(offset), ZoneOffset.UTC))
                .distinct()
                .toList();
        return allowsDays
                && days.size() == 1
                && days.getFirst().isBefore(LocalDate.now(ZoneOffset.UTC).minusDays(2));
    }

    /** Old dates are kept as days of UTC, so no zone moves a day. */
    private Instant startOf(LocalDate day) throws Rejected {
        if (!allowsDays) {
            throw new Rejected(
                    "the date has no time of day, so a whole day's calls would look sudden; that needs --backfill");
        }
        return day.atStartOfDay().toInstant(ZoneOffset.UTC);
    }
}
