package dev.tercet.api;

/** Receives records from a parser, in order. Both numbers are valid subscribers. */
public interface RecordSink {
    void add(long first, long second);

    /** The sink for records whose calls were made at this time. One that has no use for the time returns itself. */
    default RecordSink at(long calledAt) {
        return this;
    }
}
