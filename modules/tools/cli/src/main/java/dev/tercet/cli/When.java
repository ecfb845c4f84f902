package dev.tercet.cli;

import dev.tercet.api.Moment;
import dev.tercet.reading.Rejected;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Which watermark a question is asked at. */
final class When {
    static final class Stamp implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            if (Span.hasUnits(text)) {
                return System.currentTimeMillis() - Math.abs(new Span.Millis().convert(text));
            }
            if (text.matches("\\d{1,18}")) {
                return Long.valueOf(text);
            }
            try {
                String time = text.matches("\\d{4}-\\d\\d-\\d\\d") ? text + "T00:00" : text.replaceFirst(" ", "T");
                return (time.matches(".*T[\\d:.]+")
                                ? LocalDateTime.parse(time).toInstant(ZoneOffset.UTC)
                                : OffsetDateTime.parse(time).toInstant())
                        .toEpochMilli();
            } catch (DateTimeParseException e) {
                throw new TypeConversionException(
                        "give milliseconds since 1970, a time like 2027-01-04T12:00:00Z, or an age like 5m");
            }
        }
    }

    /** A day in UTC. */
    static final class Day implements ITypeConverter<LocalDate> {
        @Override
        public LocalDate convert(String text) {
            LocalDate today = LocalDate.now(ZoneOffset.UTC);
            try {
                return switch (text.toLowerCase(Locale.ROOT)) {
                    case "today" -> today;
                    case "yesterday" -> today.minusDays(1);
                    case String age when age.matches("\\d{1,4}d") -> today.minusDays(new Span.Days().convert(age));
                    default -> CallDates.read(text, null);
                };
            } catch (Rejected | DateTimeException e) {
                throw new TypeConversionException(
                        "'" + text + "' is not clearly a day; give one like 2027-01-04, 4 Jan 2027, yesterday or 7d");
            }
        }
    }

    @Option(
            names = "--at",
            paramLabel = "STAMP",
            converter = Stamp.class,
            description = "Answer as of a past stamp or time, in UTC unless it says, or of a span ago, such as 5m.")
    private @Nullable Long at;

    @Option(
            names = "--min-watermark",
            paramLabel = "STAMP",
            converter = Stamp.class,
            description = "Wait until T has reached this stamp.")
    private long minWatermark;

    // This spares a round trip between sites, and works without a quorum. It is off because the answer may be older
    // than one that another node has given. Turn it on at a site that is cut off. No journal entry covers it; see
    // docs/guarantees.md.
    @Option(names = "--local", description = "Answer from what the site knows, without asking a quorum.")
    private boolean local;

    Moment moment() {
        return new Moment(local, minWatermark, at, Moment.DEFAULT_TIMEOUT_MS);
    }
}
