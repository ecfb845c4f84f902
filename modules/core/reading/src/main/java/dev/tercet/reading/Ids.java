package dev.tercet.reading;

import dev.tercet.api.RecordSink;
import org.jspecify.annotations.Nullable;

/** Turns a field into one end of an edge. */
public interface Ids {
    /** @param field null if it is missing */
    long read(@Nullable Object field) throws Rejected;

    default void readPair(String first, String second, RecordSink sink) throws Rejected {
        sink.add(read(first), read(second));
    }

    default boolean areTelephoneNumbers() {
        return false;
    }

    /** Whether the user has said that each id is meant as it is written. */
    boolean areAsWritten();

    /** For an id of a binary file. */
    default long checked(long id) throws Rejected {
        return read(id);
    }
}
