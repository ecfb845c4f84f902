package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Settings;
import dev.tercet.platform.Counter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A small case of {@code bin/suite stragglers} and its calm twin, in virtual time. */
@Tag("slow")
class StragglersTest {
    private static final long GOAL_MILLIS = 2_000;

    private static final long WARM_UP_MILLIS = 15_000;
    private static final long TIMED_MILLIS = 30_000;

    /** A calm leader then works for about a fifth of its time, as on real processes. */
    private static final int USUAL_SLOWNESS = 10;

    /** These are as in {@code bin/hosts.py}, with only the disks' stalls, which are the long ones. */
    private static final int STALLS = 6;

    private static final long SHORTEST_STALL_MILLIS = 50;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 4, Settings.DEFAULT.withParts(4, 2)));
    private final World world = cluster.world;

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void calmHostsMeetTheGoal() {
        SteadyLoad.Service service = exactServiceWhile(() -> world.runFor(TIMED_MILLIS));

        assertThat(service.refusals()).isZero();
        assertThat(service.p99Millis()).isLessThanOrEqualTo(GOAL_MILLIS);
    }

    @Test
    @KnownBug(page = "tail-depends-on-when-a-stall-falls", failsWith = "the goal for the p99")
    void soDoHostsThatAreSlowStallAndDie() {
        SteadyLoad.Service service = exactServiceWhile(() -> {
            world.machine("a-4").setSlowness(7 * USUAL_SLOWNESS);
            Random random = new Random(1);
            for (int rank = 0; rank < STALLS; rank++) {
                if (rank == STALLS / 2) {
                    world.machine("b-2").kill();
                }
                List<Machine> running =
                        world.machines().stream().filter(Machine::isUp).toList();
                Machine stalled = running.get(random.nextInt(running.size()));
                long millis = Math.round(SHORTEST_STALL_MILLIS * STALLS / (rank + 0.5));
                world.runFor(TIMED_MILLIS / STALLS - millis);
                stalled.pause();
                world.runFor(millis);
                stalled.resume();
            }
        });

        assertThat(service.refusals()).isZero();
        assertThat(service.p99Millis()).as("the goal for the p99").isLessThanOrEqualTo(GOAL_MILLIS);
    }

    private SteadyLoad.Service exactServiceWhile(Runnable hosts) {
        cluster.startAll();
        world.machines().forEach(machine -> machine.setSlowness(USUAL_SLOWNESS));
        SteadyLoad load = new SteadyLoad(cluster);
        world.runFor(WARM_UP_MILLIS);
        assertThat(cluster.count(Counter.GRAPH_STANDBYS))
                .as("shadows stand by, as at the real size")
                .isPositive();

        long sinceMillis = world.nowMillis();
        hosts.run();
        load.finish();
        load.assertExact();
        return load.serviceSince(sinceMillis);
    }
}
