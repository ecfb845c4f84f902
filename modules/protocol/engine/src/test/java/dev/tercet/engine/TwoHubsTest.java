package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.platform.Holding;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TwoHubsTest {
    @Test
    @KnownBug(page = "edge-between-two-hubs", failsWith = "the largest piece of credits")
    void theHeapThatOneEdgeTakesDoesNotGrowWithItsCommonContacts() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 1)))
                .with(OldData.withCramped("feed"))
                .startAll()) {
            long few = largestPieceAfterJoining(cluster, 1_000_000, 2_000);
            long many = largestPieceAfterJoining(cluster, 1_100_000, 8_000);

            assertThat(many).as("today's bound, which is linear").isLessThan(5 * few);
            assertThat(many).as("the largest piece of credits").isLessThan(2 * few);
        }
    }

    private static long largestPieceAfterJoining(Cluster cluster, long hub, int common) {
        for (long first = hub + 2; first < hub + 2 + common; first += 500) {
            Edges calls = new Edges(0);
            LongStream.range(first, first + 500).forEach(contact -> {
                calls.add(hub, contact);
                calls.add(hub + 1, contact);
            });
            count(cluster, calls);
        }
        count(cluster, Edges.wrap(new long[] {hub, hub + 1}));
        return cluster.world.machines().stream()
                .mapToLong(machine -> machine.platform().counters().largestPiece(Holding.CREDITS))
                .max()
                .orElseThrow();
    }

    private static void count(Cluster cluster, Edges calls) {
        long stamp = cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, calls)))
                .stamp();
        cluster.call("a-1", engine -> engine.answers().count(Moment.atLeast(stamp)));
    }
}
