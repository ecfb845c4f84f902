package dev.tercet.backup;

/** Takes pairs of numbers, such as the ends of edges. */
public interface PairSink {
    void add(long first, long second);
}
