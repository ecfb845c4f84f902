package dev.tercet.cli;

import dev.tercet.kafka.NumberSet;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints the feed's rows. From a snapshot on it knows whom its reader has, so that a later one can say who has left. */
final class PrintedRows implements AutoCloseable {
    /** This bounds the scratch space, and how long an erased number stays in it. */
    private static final Duration COMPACT_EVERY = Duration.ofMinutes(15);

    private record Row(long subscriber, long triangles, long contacts) {}

    private final Output output;
    private @Nullable NumberSet known;
    private long compactedNanos = System.nanoTime();

    PrintedRows(Output output) {
        this.output = output;
    }

    boolean knowsItsReader() {
        return known != null;
    }

    /**
     * For a reader whose rows an earlier command has printed.
     *
     * @param snapshot passes all the rows that the reader has to the sink that it is given
     */
    void learn(Consumer<Consumer<long[][]>> snapshot) {
        NumberSet present = new NumberSet();
        try {
            snapshot.accept(rows -> Arrays.stream(rows).forEach(row -> present.add(row[0])));
        } catch (RuntimeException cutShort) {
            present.close();
            throw cutShort;
        }
        known = present;
    }

    /** Several threads may print at once. */
    void print(long[][] rows) {
        output.printAll(
                Arrays.stream(rows).map(row -> new Row(row[0], row[1], row[2])).toList(),
                row -> row.subscriber + "," + row.triangles + "," + row.contacts);
        if (known != null) {
            for (long[] row : rows) {
                if (row[2] == 0) {
                    known.remove(row[0]);
                } else {
                    known.add(row[0]);
                }
            }
        }
    }

    /**
     * Prints a snapshot, and then zeros for everybody else who is known.
     *
     * @param snapshot passes all its rows to the sink that it is given
     */
    void overwrite(Consumer<Consumer<long[][]>> snapshot) {
        try (NumberSet leavers = known == null ? new NumberSet() : known) {
            NumberSet present = new NumberSet();
            known = present;
            try {
                snapshot.accept(rows -> {
                    print(rows);
                    Arrays.stream(rows).forEach(row -> leavers.remove(row[0]));
                });
            } catch (TercetException cutShort) {
                // The reader still has them, so the next snapshot must account for them.
                leavers.zerosTo(rows -> Arrays.stream(rows).forEach(row -> present.add(row[0])));
                throw cutShort;
            }
            leavers.zerosTo(this::print);
        }
    }

    void endRound() {
        if (known != null && System.nanoTime() - compactedNanos >= COMPACT_EVERY.toNanos()) {
            known.compact();
            compactedNanos = System.nanoTime();
        }
    }

    @Override
    public void close() {
        if (known != null) {
            known.close();
        }
    }
}
