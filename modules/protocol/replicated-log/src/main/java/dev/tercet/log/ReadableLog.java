package dev.tercet.log;

import java.util.List;

/** What a reader needs of a log. */
public interface ReadableLog {
    /** Reads the records with at least the given mark, or those of them that are not trimmed yet. */
    LogReader read(long fromMark);

    /** The last mark. After a crash it may be that of a record that was left incomplete. */
    long mark();

    /** Every record with a higher mark than this is still there, apart from the {@link #losses}. */
    long trimmedMark();

    /** Oldest first. */
    List<Loss> losses();
}
