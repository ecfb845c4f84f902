package dev.tercet.http;

import dev.tercet.model.Numbers;

/** The first thing wrong with a batch. */
final class BadRecord extends RuntimeException {
    static final String RANGE = "a subscriber is an integer from 1 to " + Numbers.MAX;

    private final int record;
    private final Long line;

    /** @param line null in a format that has none */
    BadRecord(int record, Long line, String reason) {
        super("record " + record + (line == null ? "" : " (line " + line + ")") + ": " + reason, null, false, false);
        this.record = record;
        this.line = line;
    }

    int record() {
        return record;
    }

    Long line() {
        return line;
    }
}
