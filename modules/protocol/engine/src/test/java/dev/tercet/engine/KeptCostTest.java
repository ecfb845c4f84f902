package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What edges have cost to count is measured by leaders, and must outlast their disks. */
@Tag("slow")
class KeptCostTest {
    private static final long FIRST = 100_000_000_000L;

    @Test
    void aReplicaThatHasOnlyFollowedKeepsItsLeadersMeasure() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS))) {
            cluster.startAll();
            Random random = new Random(1);
            for (int second = 0; second < 20; second++) {
                Edges edges = Edges.wrap(random.longs(6_000, FIRST, 2 * FIRST).toArray());
                cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, edges)));
                cluster.world.runFor(1_000);
            }
            cluster.world.runFor(15_000);

            List<List<String>> replicas = cluster.world.machines().stream()
                    .map(machine -> machine.disk().files().stream()
                            .filter(path -> path.startsWith("graphs/0-0/"))
                            .toList())
                    .filter(files -> !files.isEmpty())
                    .toList();
            assertThat(replicas)
                    .hasSize(4)
                    .allSatisfy(files -> assertThat(files).contains("graphs/0-0/cost-1"));
        }
    }
}
