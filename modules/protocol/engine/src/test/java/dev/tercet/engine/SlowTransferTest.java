package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A graph is copied by nodes that cannot keep the full pace. */
@Tag("slow")
class SlowTransferTest {
    private static final long FIRST = 100_000_000_000L;
    private static final int BATCH_RECORDS = 10_000;

    @Test
    void aCopyLeavesTFresh() {
        assertACopyLeavesTFresh(100, 2_500, 25, 4 << 20, 125_000);
    }

    @Test
    void soDoesOneOnMachinesThatCannotKeepTheLeastPace() {
        assertACopyLeavesTFresh(20, 12_500, 25, 4 << 20, 480_000);
    }

    @Test
    void alsoIfTheGraphFitsInTheirMemory() {
        assertACopyLeavesTFresh(20, 12_500, 10, 1L << 30, 200_000);
    }

    @Test
    void andIfTheLinksAreNarrow() {
        Topology wide = Topologies.of(3, 1, Settings.DEFAULT.withParts(4, 1));
        List<Topology.Link> links = wide.links().stream()
                .map(link -> new Topology.Link(link.between(), link.roundTripMs(), 1))
                .toList();
        assertACopyLeavesTFresh(
                new Topology(wide.sites(), links, wide.settings()), 100_000, 2_500, 25, 1L << 30, 480_000);
    }

    /** Each copy may take about a quarter longer than it does. The longest is 277 s of work by itself. */
    private static void assertACopyLeavesTFresh(
            double bytesPerMilli, long millisPerBatch, int batches, long memoryBytes, long copyMillis) {
        Topology topology = Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 2));
        assertACopyLeavesTFresh(topology, bytesPerMilli, millisPerBatch, batches, memoryBytes, copyMillis);
    }

    private static void assertACopyLeavesTFresh(
            Topology topology,
            double bytesPerMilli,
            long millisPerBatch,
            int batches,
            long memoryBytes,
            long copyMillis) {
        try (Cluster cluster = new Cluster(5, topology)) {
            for (Machine machine : cluster.world.machines()) {
                machine.setMemoryBytes(memoryBytes);
                cluster.start(machine.name(), BusyProcessor.in(machine.boot(), bytesPerMilli), cluster.topology);
            }
            cluster.world.runFor(8_000);
            Random random = new Random(1);
            for (int batch = 0; batch < batches; batch++) {
                Edges records = Edges.wrap(
                        random.longs(2 * BATCH_RECORDS, FIRST, 2 * FIRST).toArray());
                cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)));
                cluster.world.runFor(millisPerBatch);
            }
            cluster.awaitWhole();

            int owner = cluster.record().newestRules().assignment().owners().getFirst();
            String taker = cluster.topology.siteName((owner + 1) % 3);
            cluster.operate(operations -> operations.reassign(Map.of("a,a,a", taker)));
            cluster.await(
                    status -> {
                        assertFresh(status);
                        return cluster.record().newestRules().assignment().settledAt() > 0
                                && status.moves().stream().allMatch(move -> move.from() == null);
                    },
                    copyMillis);

            // The last steps have only been ordered so far.
            for (int second = 0; second < 40; second++) {
                cluster.world.runFor(1_000);
                assertFresh(cluster.status());
            }
        }
    }

    private static void assertFresh(Status status) {
        assertThat(status.now() - status.watermark()).as("the age of T").isLessThan(15_000);
    }
}
