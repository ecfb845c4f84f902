package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Edges;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.util.Random;
import java.util.stream.IntStream;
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

    @Test
    void rowsThatWereForecastNeedNoReadAtAnyGroup() {
        Grouping grouping = Grouping.ofParts(new Sharding(7, 12), 3);
        try (Replica replica = new Replica(grouping.sharding(), EVERYTHING, Samples.ALL_CLASSES, 16 << 20)) {
            replica.run(grouping, HalfEpoch.arrivalsOf(1), shortRows(100_000));
            replica.rewriteAll(1);
            // Every pass reads the lists of hubs.
            replica.run(grouping, HalfEpoch.arrivalsOf(2), new Edges(0));
            Edges records = shortRows(40);
            for (int index = 0; index < grouping.groups(); index++) {
                Edges share = grouping.deal(records).get(index);
                readEarly(Forecast.ofRecords(grouping, () -> share), replica, grouping, index);
            }
            long early = replica.disk.pagesRead;

            replica.run(grouping, HalfEpoch.arrivalsOf(3), records);

            assertThat(replica.disk.pagesRead).isEqualTo(early);
            assertThat(readsOfAllRows(replica, grouping))
                    .as("what it left unread")
                    .isPositive();
        }
    }

    @Test
    void aStepOfTheSweepThatWasForecastNeedsNoRead() {
        Grouping grouping = Grouping.ofParts(new Sharding(7, 4), 1);
        Calendar calendar = new Calendar(RetentionPolicy.first(600, 0), Settings.DEFAULT, grouping);
        try (Replica replica = new Replica(grouping.sharding(), EVERYTHING, Samples.ALL_CLASSES, 16 << 20)) {
            Alone alone = new Alone(replica, grouping, calendar);
            alone.close(1, shortRows(100_000));
            replica.rewriteAll(1);
            alone.position = calendar.sweep().window() + 1;
            long step = alone.agenda.nextStep(alone.position, calendar);
            readEarly(Forecast.ofSweep(calendar, alone.position, step), replica, grouping, 0);
            long early = replica.disk.pagesRead;

            assertThat(alone.departuresUntil(step).getFirst()).isGreaterThan(1_000);
            assertThat(replica.disk.pagesRead).isEqualTo(early);
        }
    }

    @Test
    void pagesThatNobodyUsesNeverTakeTheWholeCache() {
        Grouping grouping = Grouping.ofParts(new Sharding(7, 1), 1);
        try (Replica replica = new Replica(grouping.sharding(), EVERYTHING, Samples.ALL_CLASSES, 32 * Page.BYTES)) {
            replica.run(grouping, HalfEpoch.arrivalsOf(1), shortRows(100_000));
            replica.rewriteAll(1);

            assertThat(readsOfAllRows(replica, grouping)).isBetween(15L, 31L);
        }
    }

    private static long readsOfAllRows(Replica replica, Grouping grouping) {
        long before = replica.disk.pagesRead;
        long[] keys = IntStream.range(0, PEOPLE)
                .mapToLong(person -> grouping.sharding().key(number(person)))
                .toArray();
        Samples.finish(RowFetch.of(keys), replica.group(grouping, 0));
        return replica.disk.pagesRead - before;
    }

    private static void readEarly(Forecast forecast, Replica replica, Grouping grouping, int index) {
        Samples.finish(forecast, replica.group(grouping, index));
        for (int other = 0; other < grouping.groups(); other++) {
            Samples.finish(
                    other == index ? forecast.ownRows() : RowFetch.of(forecast.rowsOf(other)),
                    replica.group(grouping, other));
        }
    }

    private Edges shortRows(int count) {
        Edges records = new Edges(count);
        while (records.size() < count) {
            int smaller = random.nextInt(PEOPLE - 1);
            records.add(number(smaller), number(random.nextInt(smaller + 1, PEOPLE)));
        }
        return records;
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
