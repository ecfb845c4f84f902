package dev.tercet.cli;

import dev.tercet.reading.Rejected;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the time of a call from a message. Debezium writes a database's local time as a number since 1970, which looks
 * just like a moment. Unless a schema says which it is, the options must.
 *
 * @param areNumbersLocal whether such numbers show what the clocks of the given zone did
 */
record MessageTimes(TimeColumn column, boolean areNumbersLocal) {
    /** @param isFromDebezium whether the message is one of Debezium's envelopes */
    long read(List<? extends @Nullable Object> values, boolean isFromDebezium) throws Rejected {
        Optional<Instant> since1970 =
                values.size() == 1 && values.getFirst() instanceof Number number ? momentOf(number) : Optional.empty();
        if (since1970.isEmpty()) {
            return column.read(values);
        } else if (areNumbersLocal) {
            return column.read(List.of(LocalDateTime.ofInstant(since1970.get(), ZoneOffset.UTC)));
        }
        ZoneId zone = column.times().zone();
        if (zone == null ? isFromDebezium : !zone.normalized().equals(ZoneOffset.UTC)) {
            throw new Rejected("the time is a number since 1970, and no schema says whether it is a local time, as"
                    + " Debezium writes those; if so, give --local-times and its --time-zone, and otherwise"
                    + " --time-zone UTC");
        }
        return since1970.get().toEpochMilli();
    }

    /** Nothing for a number that cannot be read without a zone, such as 20270109225600. */
    private Optional<Instant> momentOf(Number number) {
        try {
            return Optional.of(
                    Instant.ofEpochMilli(new CallTimes(null, column.times().order(), false).read(number)));
        } catch (Rejected other) {
            return Optional.empty();
        }
    }
}
