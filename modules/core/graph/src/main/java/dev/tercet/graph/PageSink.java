package dev.tercet.graph;

/** Takes a new file's pages in order. Syncing and naming the file are the caller's work. */
public interface PageSink {
    /** The sink may keep the array. */
    void append(byte[] page);
}
