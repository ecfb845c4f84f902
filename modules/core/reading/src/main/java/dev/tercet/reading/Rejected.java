package dev.tercet.reading;

/** Why one line of a file cannot become a record. There may be millions, so it has no stack trace. */
public final class Rejected extends Exception {
    private final String reason;

    public Rejected(String reason) {
        super(reason, null, false, false);
        this.reason = reason;
    }

    public String reason() {
        return reason;
    }
}
