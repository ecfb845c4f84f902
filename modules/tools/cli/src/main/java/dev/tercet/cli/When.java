package dev.tercet.cli;

import dev.tercet.api.Moment;
import java.time.Instant;
import java.time.format.DateTimeParseException;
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
            try {
                return text.matches("\\d{1,18}")
                        ? Long.parseLong(text)
                        : Instant.parse(text).toEpochMilli();
            } catch (DateTimeParseException e) {
                throw new TypeConversionException(
                        "give milliseconds since 1970, a time like 2027-01-04T12:00:00Z, or an age like 5m");
            }
        }
    }

    @Option(
            names = "--at",
            paramLabel = "STAMP",
            converter = Stamp.class,
            description = "Answer as of a past stamp or time, or of a span ago, such as 5m.")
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
