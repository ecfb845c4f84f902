package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes start at once, and are so slow that a takeover lasts until the next candidate begins its own. */
class SlowTakeoverTest {
    private static final int LANES = 6;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void neighboursDoNotKeepFencingEachOther(int seed) {
        // There is time for two takeovers, one after the other.
        assertEveryLaneAcknowledges(seed, 2_000, 30);
    }

    @Test
    void aSlowTakeoverEndsWithinThePromisedTime() {
        assertEveryLaneAcknowledges(2, 2_000, 15);
    }

    @Test
    @KnownBug(page = "slow-neighbours-fenced-each-other", failsWith = "acknowledged a batch within 15 s")
    void alsoIfSyncsTakeUpToThreeSeconds() {
        // This is today's bound.
        assertEveryLaneAcknowledges(2, 3_000, 60);
        assertEveryLaneAcknowledges(2, 3_000, 15);
    }

    private static void assertEveryLaneAcknowledges(int seed, long syncMillis, int seconds) {
        try (Cluster cluster = new Cluster(seed, Topologies.of(3, 2))) {
            World world = cluster.world;
            world.machines().forEach(Machine::kill);
            world.runFor(3_000);
            for (Machine machine : world.machines()) {
                machine.disk().slowSyncs(syncMillis);
                world.scope().spawn("start", () -> {
                    world.scheduler().sleep(world.random().nextLong(3_000));
                    cluster.boot(machine);
                });
            }
            world.runFor(3_100);

            Set<Integer> acknowledging = new TreeSet<>();
            for (int round = 0; round < 2 * seconds && acknowledging.size() < LANES; round++) {
                for (int lane = 0; lane < LANES; lane++) {
                    int sentTo = lane;
                    String node = world.machines(lane / 2).get(round % 2).name();
                    var _ = cluster.send(node, Cluster.batch("p", 2L * round + lane % 2, 1))
                            .thenRun(() -> acknowledging.add(sentTo));
                }
                world.runFor(500);
            }
            assertThat(acknowledging)
                    .as("the lanes that have acknowledged a batch within %d s", seconds)
                    .hasSize(LANES);
        }
    }
}
