package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole duty is copied over links of 30 Mbit/s, which live traffic needs too. */
@Tag("slow")
class NarrowMoveTest {
    private static final int OLD_BATCHES = 120;
    private static final int BATCH_EDGES = 10_000;
    private static final long NUMBERS = 200_000;

    private final Random random = new Random(1);

    /** @param mbitS what the links really carry. At 10, the configured share of 30 alone would fill them. */
    @ParameterizedTest
    @ValueSource(ints = {30, 10})
    void theCopyLeavesRoomForT(int mbitS) {
        Topology line = Topologies.of(3, 2, Cluster.FEW_SHARDS);
        List<Topology.Link> narrow = line.links().stream()
                .map(link -> new Topology.Link(link.between(), link.roundTripMs(), 30))
                .toList();
        try (Cluster cluster = new Cluster(5, new Topology(line.sites(), narrow, line.settings())).startAll()) {
            for (int batch = 0; batch < OLD_BATCHES; batch++) {
                Edges records = sparseEdges();
                cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)));
                cluster.world.runFor(100);
            }
            cluster.awaitWhole();
            long edges = edges(cluster);
            int duty = cluster.record().layout().plan().owner(0, 0, 0);
            int third = 3 - duty - cluster.record().layout().plan().shadow(duty);
            for (int site = 0; site < 3; site++) {
                cluster.world.starveLink(site, (site + 1) % 3, mbitS);
            }

            long startMillis = cluster.world.elapsedMillis();
            cluster.operate(operations -> operations.moveRegion(line.siteName(duty), line.siteName(third)));
            long oldestMillis = 0;
            for (Status status = cluster.status(); !status.moves().isEmpty(); status = cluster.status()) {
                assertThat(cluster.world.elapsedMillis() - startMillis).isLessThan(600_000);
                oldestMillis = Math.max(oldestMillis, status.now() - status.watermark());
                cluster.world.runFor(100);
            }

            assertThat(oldestMillis).isLessThan(3_000);
            assertThat(edges(cluster)).isEqualTo(edges);
        }
    }

    private static long edges(Cluster cluster) {
        return cluster.call("a-1", engine -> engine.answers().count(Moment.atLeast(0)))
                .edges();
    }

    /** All in the first region. */
    private Edges sparseEdges() {
        return Edges.wrap(random.longs(2 * BATCH_EDGES, 0, NUMBERS)
                .map(index -> 100_000_000_000L + 499_979 * index)
                .toArray());
    }
}
