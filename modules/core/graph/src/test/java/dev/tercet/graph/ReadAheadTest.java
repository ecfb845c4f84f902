package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Edges;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Each batch of reads waits for the disk once, however many pages it has. */
class ReadAheadTest {
    private static final Duty EVERYTHING = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
    private static final int PEOPLE = 4_000;
    private static final int LONG_ROWS = 40;

    private final Random random = new Random(1);

    @Test
    void aColdEpochWaitsForTheDiskOnlyOnceInEachStep() {
        Grouping grouping = Grouping.ofParts(new Sharding(7, 32), 1);
        Calendar calendar = new Calendar(RetentionPolicy.first(86_400, 0), Settings.DEFAULT, grouping);
        try (Replica replica = new Replica(grouping.sharding(), EVERYTHING, Samples.ALL_CLASSES, 16 << 20)) {
            Alone alone = new Alone(replica, grouping, calendar);
            alone.close(1, records(400_000));
            replica.rewriteAll(1);
            replica.disk.batches = 0;

            alone.close(3, records(150));

            assertThat(replica.disk.batches).isBetween(2L, 6L);
        }
    }

    /** Half of them have as their larger end one of a few subscribers, whose rows take several pages. */
    private Edges records(int count) {
        Edges records = new Edges(count);
        while (records.size() < count) {
            int smaller = random.nextInt(PEOPLE);
            int larger = random.nextBoolean() ? PEOPLE + random.nextInt(LONG_ROWS) : random.nextInt(PEOPLE);
            if (smaller < larger) {
                records.add(number(smaller), number(larger));
            }
        }
        return records;
    }

    private static long number(int person) {
        return 47_000_000_000L + (1L << 28) * person;
    }
}
