package dev.tercet.experiments.flink;

import java.util.Arrays;
import java.util.stream.Stream;

/** Builds the only kind of message in the job: a {@code long[]} of receiver, sender, and then pairs. */
final class Batch {
    static final int RECEIVER = 0;
    static final int SENDER = 1;
    static final int PAIRS = 2;

    private long[] longs = new long[1024];
    private int length = PAIRS;

    static Batch[] several(int count) {
        return Stream.generate(Batch::new).limit(count).toArray(Batch[]::new);
    }

    void add(long first, long second) {
        if (length == longs.length) {
            longs = Arrays.copyOf(longs, 2 * length);
        }
        longs[length++] = first;
        longs[length++] = second;
    }

    long[] message(int receiver, int sender) {
        longs[RECEIVER] = receiver;
        longs[SENDER] = sender;
        return Arrays.copyOf(longs, length);
    }
}
