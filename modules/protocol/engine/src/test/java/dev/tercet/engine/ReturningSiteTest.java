package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A site copies what it has missed over links of 10 Mbit/s, which live traffic needs too. */
@Tag("slow")
class ReturningSiteTest {
    private static final int MISSED_BATCHES = 150;
    private static final int BATCH_EDGES = 10_000;
    private static final long NUMBERS = 200_000;

    private final Random random = new Random(1);

    @Test
    void itsCopiesLeaveRoomForT() {
        Topology line = Topologies.of(3, 2, Cluster.FEW_SHARDS);
        List<Topology.Link> narrow = line.links().stream()
                .map(link -> new Topology.Link(link.between(), link.roundTripMs(), 10))
                .toList();
        try (Cluster cluster = new Cluster(5, new Topology(line.sites(), narrow, line.settings())).startAll()) {
            cluster.awaitWhole();
            int duty = cluster.record().layout().plan().owner(0, 0, 0);
            cluster.world.cutSite(cluster.record().layout().plan().shadow(duty));
            cluster.world.runFor(10_000);
            for (int batch = 0; batch < MISSED_BATCHES; batch++) {
                Edges records = sparseEdges();
                cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)));
                cluster.world.runFor(200);
            }
            cluster.world.runFor(10_000);

            long slowLinks = cluster.count(Counter.SLOW_LINKS);
            cluster.world.heal();
            long healedMillis = cluster.world.elapsedMillis();
            cluster.await(status -> status.now() - status.watermark() < 3_000, 60_000);
            long freshMillis = cluster.world.elapsedMillis() - healedMillis;
            long oldestMillis = 0;
            for (int tick = 0; tick < 400; tick++) {
                Status status = cluster.status();
                oldestMillis = Math.max(oldestMillis, status.now() - status.watermark());
                cluster.world.runFor(100);
            }

            assertThat(freshMillis).isLessThan(10_000);
            assertThat(oldestMillis).isLessThan(5_000);
            assertThat(cluster.count(Counter.SLOW_LINKS)).isEqualTo(slowLinks);
            cluster.awaitWhole();
        }
    }

    /** All in the first region. */
    private Edges sparseEdges() {
        return Edges.wrap(random.longs(2 * BATCH_EDGES, 0, NUMBERS)
                .map(index -> 100_000_000_000L + 499_979 * index)
                .toArray());
    }
}
