package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Edges;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import dev.tercet.model.Sweep;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Windows of hours and months, which the simulation is too slow for. */
class AgesTest {
    private static final Duty EVERYTHING = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    @Property(tries = 3_000, seed = "1")
    void anEdgeIsDueAtOneVisitWithinTheContractsBounds(@ForAll long seed) {
        Random random = new Random(seed);
        Settings settings = Settings.DEFAULT.withEpochs(1 + random.nextInt(1_000), 1);
        long seconds = 1 + random.nextLong(RetentionPolicy.MAX_SECONDS >> random.nextInt(28));
        Grouping grouping = Grouping.ofParts(new Sharding(seed, 6), 3);
        Calendar calendar = new Calendar(RetentionPolicy.first(seconds, 0), settings, grouping);
        Sweep sweep = calendar.sweep();
        long key = random.nextLong(Sharding.KEY_MASK);
        long larger = random.nextLong(1, 1L << 49);
        long seen = settings.epochAt(NOW_MILLIS) + random.nextInt();
        int age = calendar.ageOf(key, larger, seen);

        long cell = calendar.cellOf(sweep, key);
        assertThat(key)
                .isBetween(
                        calendar.firstKey(sweep, grouping.groupOfKey(key), cell),
                        calendar.firstKey(sweep, grouping.groupOfKey(key), cell + 1) - 1);
        long visit =
                seen + 1 + Math.floorMod(sweep.phase(cell, calendar.lapOf(sweep, larger)) - seen - 1, sweep.period());
        while (!calendar.isDue(sweep, key, larger, age, visit)) {
            assertThat(visit - seen).isLessThanOrEqualTo(sweep.window());
            visit += sweep.period();
        }
        assertThat(settings.stampOf(visit - seen))
                .isBetween(1_000 * seconds + 1, 1_000 * seconds + Math.max(1_000 * seconds / 30, 20_000));
    }

    @Test
    void aHubsEdgesLeaveOverSeveralLapsAndTakeTheirAgesAlong() {
        long seconds = 4 * 3_600;
        Settings settings = Settings.DEFAULT.withEpochs(1_000, 1);
        Grouping grouping = Grouping.ofParts(new Sharding(7, 2), 1);
        Calendar calendar = new Calendar(RetentionPolicy.first(seconds, 0), settings, grouping);
        try (Replica replica = new Replica(grouping.sharding(), EVERYTHING, Samples.ALL_CLASSES, Samples.LARGE_CACHE)) {
            Alone alone = new Alone(replica, grouping, calendar);
            long first = settings.epochAt(NOW_MILLIS);
            alone.close(first, star(0, 8_000));
            replica.rewriteAll(first);
            assertThat(alone.departuresUntil(first + 3_600)).isEmpty();
            alone.close(first + 3_600, star(6_000, 8_000));

            assertThat(alone.departuresUntil(first + seconds)).isEmpty();
            List<Long> departures = alone.departuresUntil(first + seconds + seconds / 30);
            assertThat(departures).hasSize(8).allMatch(edges -> edges > 650 && edges < 850);
            assertThat(replica.neighbours(1)).hasSize(2_000);
            replica.rewriteAll(alone.position);

            assertThat(alone.departuresUntil(Long.MAX_VALUE - 1)).hasSize(8);
            replica.rewriteAll(alone.position);
            assertThat(replica.digests().stream().mapToLong(Digest::entries).sum())
                    .as("only the agenda is left")
                    .isEqualTo(1);
        }
    }

    @Property(tries = 20, seed = "1")
    void lullsSaveStepsAndChangeNoDeparture(@ForAll long seed) {
        Random random = new Random(seed);
        long seconds = 30L << random.nextInt(8);
        Settings settings = Settings.DEFAULT.withEpochs(250, 1);
        Grouping grouping = Grouping.ofParts(new Sharding(seed, 2), 1);
        Calendar calendar = new Calendar(RetentionPolicy.first(seconds, 0), settings, grouping);
        try (Replica one = new Replica(grouping.sharding(), EVERYTHING, Samples.ALL_CLASSES, Samples.LARGE_CACHE);
                Replica other =
                        new Replica(grouping.sharding(), EVERYTHING, Samples.ALL_CLASSES, Samples.LARGE_CACHE)) {
            Alone stepping = new Alone(one, grouping, calendar);
            Alone leaping = new Alone(other, grouping, calendar);
            leaping.looksAhead = true;
            long epoch = 1_000_000;
            for (int batch = 0; batch < 10; batch++) {
                int people = 2 + random.nextInt(4);
                stepping.close(epoch, clique(people));
                leaping.close(epoch, clique(people));
                long end = epoch + 1 + random.nextLong(8 * seconds);
                for (; epoch < end; epoch++) {
                    assertThat(leaping.departuresUntil(epoch)).isEqualTo(stepping.departuresUntil(epoch));
                }
                assertThat(Agenda.read(other.group(grouping, 0))).isEqualTo(leaping.agenda);
            }
            assertThat(leaping.closed).isLessThan(stepping.closed / 3);
        }
    }

    @Test
    void aNewEraEndsALull() {
        Settings settings = Settings.DEFAULT.withEpochs(500, 1);
        Grouping grouping = Grouping.ofParts(new Sharding(7, 1), 1);
        RetentionPolicy first = RetentionPolicy.first(3_600, 0);
        RetentionPolicy shorter = first.changedTo(10, null, 1_000, settings).startingAt(1_100);
        Agenda agenda = Agenda.EMPTY.activeAt(900).with(new Lull(1_000, 2_000));
        assertThat(agenda.nextStep(1_099, new Calendar(first, settings, grouping)))
                .isEqualTo(2_001);
        assertThat(agenda.nextStep(1_099, new Calendar(shorter, settings, grouping)))
                .isEqualTo(1_100);
    }

    private static Edges clique(int people) {
        Edges edges = new Edges(0);
        for (int one = 0; one < people; one++) {
            for (int other = one + 1; other < people; other++) {
                edges.add(47_000_000_000L + 1_000L * one, 47_000_000_000L + 1_000L * other);
            }
        }
        return edges;
    }

    private static Edges star(int from, int to) {
        return Edges.wrap(LongStream.range(from, to)
                .flatMap(contact -> LongStream.of(1, 47_000_000_000L + contact))
                .toArray());
    }
}
