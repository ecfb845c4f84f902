package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Replan;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PreviewTest {
    @Test
    void aDryRunNamesTheMovesThatTheChangeThenMakesAndChangesNothing() {
        try (Cluster cluster = new Cluster().startAll()) {
            cluster.awaitWhole();
            Topology present = cluster.record().topology();
            List<Topology.Site> sites = new ArrayList<>(present.sites());
            sites.set(
                    0,
                    sites.getFirst()
                            .withNodes(
                                    Stream.concat(sites.getFirst().nodes().stream(), Stream.of(Topologies.node(0, 2)))
                                            .toList()));
            Topology larger = new Topology(sites, present.links(), present.settings());

            Replan.Preview preview =
                    cluster.call("a-1", engine -> engine.operations().preview(new Replan(larger, false, false, null)));

            assertThat(preview.differences()).singleElement().asString().startsWith("sites.a.nodes.a-3 is added");
            assertThat(cluster.record().topology()).isEqualTo(present);
            assertThat(cluster.status().moves()).isEmpty();
            cluster.world.addMachine("a-3", 0);
            int moves = cluster.call("a-1", engine -> engine.operations().replan(larger));
            assertThat(preview.moves()).hasSize(moves).anyMatch(move -> "a-3".equals(move.to()));
        }
    }
}
