package dev.tercet.cli;

/** Why one line of a file cannot become a record. There may be millions, so it has no stack trace. */
final class Rejected extends Exception {
    private final String reason;

    Rejected(String reason) {
        super(reason, null, false, false);
        this.reason = reason;
    }

    String reason() {
        return reason;
    }
}
