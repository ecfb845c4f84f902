package dev.tercet.api;

import dev.tercet.model.Numbers;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The first record of a batch, file or message that cannot be read. */
public final class BadRecord extends RuntimeException {
    public static final String RANGE = "a subscriber is an integer from 1 to " + Numbers.MAX;

    private final long record;
    private final @Nullable Long line;
    private final String reason;

    /**
     * @param record counted from 1
     * @param line counted from 1, or null in a format that has no lines
     */
    public BadRecord(long record, @Nullable Long line, String reason) {
        super("record " + record + (line == null ? "" : " (line " + line + ")") + ": " + reason, null, false, false);
        this.record = record;
        this.line = line;
        this.reason = reason;
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }

    public String reason() {
        return reason;
    }

    public long record() {
        return record;
    }

    public @Nullable Long line() {
        return line;
    }
}
