package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts.ListName;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlertHandoverTest {
    @Test
    void aPageIsNotTakenForLostWhileItsLeavingKeeperHasNotBeenHeardForAMoment() {
        Topology topology = Topologies.of(3, 2);
        try (Cluster cluster = new Cluster(5, topology).startAll()) {
            cluster.awaitWhole();
            Machine keeper = cluster.world.machine("a-2");
            cluster.call("a-2", engine -> engine.alerts().add(ListName.WATCH, 4_791_234_567L, "", "nils"));
            cluster.world.runFor(2_000);
            for (Machine other : cluster.world.machines()) {
                other.disk().files().stream()
                        .filter(path -> path.startsWith("alerts/") && !other.equals(keeper))
                        .toList()
                        .forEach(other.disk()::delete);
            }

            keeper.kill();
            cluster.world.runFor(3_000);
            cluster.call("a-1", engine -> engine.operations().replan(topology.withoutNode("a-2")));
            cluster.world.runFor(30_000);
            assertThat(cluster.record().topology().nodeNames()).contains("a-2");
            cluster.start(keeper);
            cluster.world.runFor(60_000);

            assertThat(cluster.record().topology().nodeNames()).doesNotContain("a-2");
            assertThat(cluster.call("c-2", engine -> engine.alerts().numbers(ListName.WATCH))
                            .numbers())
                    .hasSize(1);
        }
    }

    @Test
    void aListCanBeChangedBeforeTheSuccessorsOfTwoSitesAreUp() {
        Topology both = Topologies.of(3, 2, Cluster.FEW_SHARDS);
        try (Cluster cluster = new Cluster(5, both.withoutNodes(List.of("b-2", "c-2"))).startAll()) {
            cluster.awaitWhole();
            cluster.world.addMachine("b-2", 1);
            cluster.world.addMachine("c-2", 2);
            cluster.operate(operations -> operations.replan(both.withoutNodes(List.of("b-1", "c-1"))));
            cluster.world.runFor(5_000);

            cluster.call("a-1", engine -> engine.alerts().add(ListName.WATCH, 4_791_234_567L, "", "nils"));

            assertThat(cluster.call("b-1", engine -> engine.alerts().numbers(ListName.WATCH))
                            .numbers())
                    .hasSize(1);

            cluster.start(cluster.world.machine("b-2"));
            cluster.start(cluster.world.machine("c-2"));
            cluster.world.runFor(120_000);
            assertThat(cluster.record().topology().nodeNames()).doesNotContain("b-1", "c-1");
            cluster.world.machines(0).forEach(Machine::kill);
            cluster.world.runFor(10_000);
            assertThat(cluster.call("c-2", engine -> engine.alerts().numbers(ListName.WATCH))
                            .numbers())
                    .as("the list, once every node that first had it is gone")
                    .hasSize(1);
        }
    }
}
