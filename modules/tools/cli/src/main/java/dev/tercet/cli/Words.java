package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Status;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Numbers and times as people read them. */
final class Words {
    private static final DateTimeFormatter CLOCK =
            DateTimeFormatter.ofPattern("HH:mm:ss.S'Z'").withZone(ZoneOffset.UTC);

    private Words() {}

    static String number(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    static String bytes(long value) {
        int power = value < 1000 ? 0 : Math.min(4, (int) Math.log10(value) / 3);
        return power == 0
                ? value + " B"
                : decimal(value / Math.pow(1000, power), 1) + " " + "kMGT".charAt(power - 1) + "B";
    }

    static String decimal(double value, int places) {
        return String.format(Locale.ROOT, "%." + places + "f", value);
    }

    static String span(long millis) {
        long seconds = Math.abs(millis) / 1000;
        if (seconds < 120) {
            return decimal(Math.round(millis / 100.0) / 10.0, 1) + " s";
        }
        if (seconds >= 10 * 86_400) {
            return number(millis / 86_400_000) + " days";
        }
        return seconds < 7200 ? millis / 60_000 + " min" : number(millis / 3_600_000) + " h";
    }

    static String clock(long stamp) {
        return CLOCK.format(Instant.ofEpochMilli(stamp));
    }

    /** Only as exactly as it is known: to the minute, or to the day. */
    static String firstCall(@Nullable Long stamp) {
        return stamp == null
                ? "unknown"
                : Instant.ofEpochMilli(stamp)
                        .toString()
                        .replaceFirst("T00:00:00Z$", "")
                        .replaceFirst(":00Z$", "Z");
    }

    static String watermark(long stamp) {
        return watermark(stamp, System.currentTimeMillis());
    }

    static String watermark(long stamp, long now) {
        return stamp == 0 ? "no T yet" : "T = " + stamp + " (" + clock(stamp) + ", " + span(now - stamp) + " ago)";
    }

    /** Control characters in text that somebody else wrote could steer the terminal. */
    static String printable(String text) {
        return text.replaceAll("\\p{Cc}", " ");
    }

    static String numbers(List<Long> numbers) {
        return numbers.stream().map(String::valueOf).collect(Collectors.joining(" "));
    }

    static String count(Answers.Count count) {
        return number(count.triangles()) + " triangles among " + number(count.edges()) + " edges at "
                + watermark(count.watermark());
    }

    static String cause(Status.Cause cause) {
        return cause.kind() + " " + cause.name() + ": " + cause.detail();
    }
}
