package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Counter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** As at a large site, each part has a pair of machines to itself. */
@Tag("slow")
class PairsTest {
    private static final int NODES = 4;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, NODES, Cluster.FEW_SHARDS));
    private final World world = cluster.world;

    @Test
    void twinsRaceHoweverBusyTheirTeamIsUntilTheProcessorsAreFull() {
        try (cluster) {
            cluster.startAll();
            world.machines().forEach(machine -> machine.setSlowness(40));
            cluster.growInEveryEpoch(100);
            long racers = racers();
            assertThat(racers).isGreaterThanOrEqualTo(NODES);

            world.machine("b-2").setSlowness(110);
            cluster.growInEveryEpoch(80);
            world.machine("b-2").setSlowness(40);
            cluster.growInEveryEpoch(50);
            assertThat(cluster.count(Counter.SLOW_NODE_HANDOVERS)).isZero();
            assertThat(racers()).isEqualTo(racers);

            world.machines().forEach(machine -> machine.setSlowness(15));
            cluster.growInEveryEpoch(100);
            assertThat(racers()).isGreaterThanOrEqualTo(NODES);
            world.machines().forEach(machine -> machine.setProcessorLoad(0.95));
            for (int round = 0; round < 30 && racers() > 0; round++) {
                cluster.growInEveryEpoch(10);
            }
            assertThat(racers()).isZero();
            cluster.assertExact();
        }
    }

    private long racers() {
        return cluster.status().nodes().stream()
                .filter(node -> node.roles().stream().anyMatch(role -> role.startsWith("races ")))
                .count();
    }
}
