package dev.tercet.fakes;

/** The calls that a disk can be told to fail. Closing a file never fails, and asking for its size counts as a read. */
public enum DiskOperation {
    OPEN,
    LIST,
    READ,
    /** A failed append may leave some of its bytes behind. */
    APPEND,
    TRUNCATE,
    /** As on Linux, the bytes of a failed sync can still be read, but no later sync saves them from a power cut. */
    SYNC,
    RENAME,
    /** A failed deletion of a folder may have removed some of its files. */
    DELETE
}
