package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import org.junit.jupiter.api.Test;

/** Machines and sites that come and go. */
class MembersTest {
    private final Topology topology = Topologies.of(3, 2, Settings.DEFAULT.withParts(1, 1));

    @Test
    void aMachineThatHasBeenReplacedAtAnotherAddressDoesNotStart() {
        try (Cluster cluster = new Cluster(5, topology).startAll()) {
            cluster.awaitWhole();
            Machine machine = cluster.world.machine("b-2");
            Machine.Backup replaced = machine.backUp();
            cluster.start(machine);
            cluster.world.runFor(10_000);
            Topology.Node listed = topology.node("b-2").orElseThrow();
            Topology.Node elsewhere = new Topology.Node("b-2", "elsewhere", listed.port(), listed.httpPort());

            // A node may move with its disk, or stay with an old one.
            checkAtStart(cluster, elsewhere);
            machine.rollBack(replaced);
            checkAtStart(cluster, listed);

            assertThatThrownBy(() -> checkAtStart(cluster, elsewhere)).hasMessageContaining("has been replaced");
        }
    }

    @Test
    @KnownBug(page = "third-site-allows-no-retirement", failsWith = "too few sites")
    void ofTwoFoundingSitesAndAThirdTheOneWithASingleVoterCanBeRetired() {
        ClusterRecord record = Founding.record(Topologies.withoutLastRegion(topology), 1, 0);

        assertThat(record.obstacleToRetiring(1)).isEmpty();
    }

    private static void checkAtStart(Cluster cluster, Topology.Node self) {
        cluster.world.bootAll();
        Platform platform = cluster.world.machine(self.name()).platform();
        cluster.world.await(
                Witness.checkFor(self, platform.disk(), platform.scheduler()).apply(platform.registry()));
    }
}
