package dev.tercet.api;

/** Receives records from a parser, in order. Both numbers are valid subscribers. */
public interface RecordSink {
    void add(long first, long second);
}
