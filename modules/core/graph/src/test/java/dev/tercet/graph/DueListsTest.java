package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Edges;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.RetentionPolicy.Era;
import dev.tercet.model.RetentionPolicy.Pace;
import dev.tercet.model.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** An epoch lasts for a second, and each has a step. */
class DueListsTest {
    private static final Duty EVERYTHING = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
    private static final Settings SETTINGS = Settings.DEFAULT.withEpochs(1_000, 1);
    private static final long FIRST = 1_000_000;
    private static final long NUMBERS = 47_000_000_000L;

    /** It has eight laps, in a period of 480 epochs. */
    private static final long WINDOW = 4 * 3_600;

    private final Grouping usual = Grouping.ofParts(new Sharding(7, 2), 1);

    @Test
    void aPeriodReadsEachEdgeOnceIfItsLapsAreStaggered() {
        assertThat(timesRead(new Era(WINDOW, 0, 0, null, true, 0))).isEqualTo(1);
    }

    /** Rows may outgrow their share of the lists, windows may be shorter than the laps' spread, and old edges move in. */
    @Property(tries = 25, seed = "1")
    void listsChangeNoDeparture(@ForAll long seed) {
        Random random = new Random(seed);
        Grouping grouping = new Grouping(new Sharding(seed, 2), 1, 1_024, 1 << 16, 64 << random.nextInt(12));
        Pace pace = new Pace(2 + random.nextInt(20), 1 + random.nextInt(6));
        Era era = new Era(1 + random.nextInt(60), 0, 0, pace, random.nextInt(4) > 0, 0);
        Calendar calendar = new Calendar(new RetentionPolicy(List.of(era)), SETTINGS, grouping);
        try (Replica replica = replicaOf(grouping)) {
            ShardGroup group = replica.group(grouping, 0);
            Alone alone = new Alone(replica, group, calendar);
            int departures = 0;
            for (long epoch = FIRST; epoch < FIRST + 200; epoch++) {
                if (random.nextBoolean()) {
                    Samples.finish(Forecast.ofSweep(calendar, epoch - 1, epoch + random.nextInt(3)), group);
                }
                List<Long> due = dueIn(group, calendar, epoch);
                assertThat(due).isEqualTo(dueIn(replica.group(grouping, 0), calendar, epoch));
                departures += due.size();
                alone.close(epoch, randomEdges(random, random.nextInt(20), 40));
                if (random.nextInt(30) == 0) {
                    moveInAnOverdueEdge(alone, group, calendar, epoch);
                }
            }
            assertThat(departures).isPositive();
        }
    }

    @Test
    void edgesFromBeforeTheLapsWereStaggeredLeaveJustWhenTheyWouldHave() {
        RetentionPolicy plain = new RetentionPolicy(List.of(new Era(WINDOW, 0, 0, null)));
        RetentionPolicy upgraded =
                plain.pacedAt(null, FIRST, SETTINGS).staggered().startingAt(FIRST + 1_000);
        assertThat(departuresUnder(plain, upgraded)).isEqualTo(departuresUnder(plain, plain));
    }

    /** The stop is longer than an age can count. */
    @Test
    void overdueEdgesLeaveInThePeriodAfterTheSweepResumes() {
        RetentionPolicy before = RetentionPolicy.first(WINDOW, 0);
        long resumes = FIRST + 10 * WINDOW + 7;
        RetentionPolicy after = before.pacedAt(null, FIRST, SETTINGS)
                .staggered()
                .resumingAt(resumes)
                .startingAt(FIRST + 1);
        try (Replica replica = replicaOf(usual)) {
            Random random = new Random(1);
            Alone alone = new Alone(replica, usual, new Calendar(before, SETTINGS, usual));
            alone.close(FIRST, randomEdges(random, 500, 1_000_000));
            alone = alone.under(new Calendar(after, SETTINGS, usual));
            alone.close(FIRST + 2 * WINDOW, randomEdges(random, 500, 1_000_000));

            assertThat(alone.departuresUntil(resumes - 1)).isEmpty();
            assertThat(alone.closed).as("the epochs that T had to take").isEqualTo(1);
            assertThat(alone.departuresUntil(resumes + WINDOW / 30 - 1).stream().reduce(0L, Long::sum))
                    .isEqualTo(1_000);
        }
    }

    private double timesRead(Era era) {
        Calendar calendar = new Calendar(new RetentionPolicy(List.of(era)), SETTINGS, usual);
        try (Replica replica = replicaOf(usual)) {
            ShardGroup group = replica.group(usual, 0);
            Alone alone = new Alone(replica, group, calendar);
            alone.close(FIRST, randomEdges(new Random(1), 5_000, 1_000_000));
            alone.departuresUntil(FIRST + 480);
            long before = group.dueLists.edgesRead;
            alone.departuresUntil(FIRST + 2 * 480);
            return (group.dueLists.edgesRead - before) / 5_000.0;
        }
    }

    /** By epoch, for edges that all come under the first policy. */
    private List<List<Long>> departuresUnder(RetentionPolicy first, RetentionPolicy then) {
        try (Replica replica = replicaOf(usual)) {
            Random random = new Random(1);
            Alone alone = new Alone(replica, usual, new Calendar(first, SETTINGS, usual));
            for (long epoch = FIRST; epoch < FIRST + 500; epoch += 50) {
                alone.close(epoch, randomEdges(random, 200, 100));
            }
            alone = alone.under(new Calendar(then, SETTINGS, usual));
            alone.position = FIRST + WINDOW - 1;
            List<List<Long>> departures = new ArrayList<>();
            for (long epoch = FIRST + WINDOW; epoch < FIRST + WINDOW + 1_000; epoch++) {
                departures.add(alone.departuresUntil(epoch));
            }
            assertThat(replica.neighbours(NUMBERS)).isEmpty();
            assertThat(departures).filteredOn(some -> !some.isEmpty()).hasSizeGreaterThan(300);
            return departures;
        }
    }

    private static void moveInAnOverdueEdge(Alone alone, ShardGroup group, Calendar calendar, long epoch) {
        long smaller = NUMBERS + epoch;
        long larger = 2 * NUMBERS + epoch;
        long key = group.sharding.key(smaller);
        int age = calendar.ageOf(key, larger, epoch - calendar.sweep().window());
        Parcel edge = new Parcel();
        edge.add(key, larger, Value.of(age, 1));
        edge.add(group.sharding.key(larger), smaller, Value.NONE);
        long[] values = edge.sort();
        alone.apply(new ChangeList(group, HalfEpoch.arrivalsOf(epoch))
                .add(Changes.Cause.MOVE_IN, edge.entries, values)
                .toList());
    }

    private static List<Long> dueIn(ShardGroup group, Calendar calendar, long epoch) {
        List<Long> ends = new ArrayList<>();
        group.dueLists.forEachDue(calendar, epoch - 1, epoch, (key, larger) -> ends.addAll(List.of(key, larger)));
        return ends;
    }

    private static Edges randomEdges(Random random, int count, int people) {
        Edges edges = new Edges(count);
        while (edges.size() < count) {
            long smaller = NUMBERS + random.nextInt(people);
            edges.add(smaller, smaller + 1 + random.nextInt(people));
        }
        return edges;
    }

    private static Replica replicaOf(Grouping grouping) {
        return new Replica(grouping.sharding(), EVERYTHING, Samples.ALL_CLASSES, Samples.LARGE_CACHE);
    }
}
