package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Releases;
import dev.tercet.model.Build;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeCheckTest {
    private static final Topology TOPOLOGY = TopologyFile.read(Path.of("../../../deploy/five-sites.json"));
    private static final String NODE = TOPOLOGY.nodeNames().getFirst();

    @Test
    void namesEveryObstacle() {
        Releases.Node cramped =
                new Releases.Node(NODE, "0.1.0", Build.FORMAT, TOPOLOGY.leastHeapMb(NODE) - 1, "25.0.2+10-LTS");
        UpgradeCheck check =
                UpgradeCheck.of(new Releases(Build.FORMAT + 1, TOPOLOGY, List.of(cramped), List.of("lagos-9")));

        assertThat(check.ok()).isFalse();
        assertThat(check.describe()).contains("reads formats", "lagos-9 does not answer", "-Xmx", "runs JDK 25.0.2");
    }

    @Test
    void anOldClustersPartsAreThoseOfItsReplicasAndNotOfItsFile() {
        List<String> folders = List.of("storage", "graphs/0-10", "graphs/1-2", "tallies/0-0");
        assertThat(UpgradeCommand.withFoundedParts(TOPOLOGY, folders).parts()).isEqualTo(11);
    }

    @Test
    void saysWhetherItTakesAStop() {
        List<Releases.Node> nodes =
                List.of(new Releases.Node(NODE, "0.1.0", 8, TOPOLOGY.leastHeapMb(NODE), Build.JAVA));

        assertThat(UpgradeCheck.of(new Releases(8, TOPOLOGY, nodes, List.of())).describe())
                .contains("can run", "stop all nodes");
        assertThat(UpgradeCheck.of(new Releases(Build.OLDEST_LIVE_FORMAT, TOPOLOGY, nodes, List.of()))
                        .describe())
                .contains("can run", "one at a time: " + NODE);
    }
}
