package dev.tercet.experiments.flink;

import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.function.Consumer;

/** One subtask's state and logic. State is a few flat arrays: cheap to copy, and nothing for the collector to trace. */
interface Step extends Serializable {
    /** How many look-ups have their cache misses overlapped. */
    int GROUP = 128;

    void run(long epoch, int self, List<long[]> messages, Consumer<long[]> out) throws IOException;

    Step copy();
}
