package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the documents promise about ingest and look-ups, in cases in which no record is lost. */
@Tag("slow")
class LanePromisesTest {
    private static final Settings ONE_LANE = Settings.DEFAULT.withParts(1, 1).withEpochs(500, 1);

    @Test
    void aSavedBatchIsFoundAfterAStopOfThreeHoursAndAFailover() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            long stamp = save(cluster, 1);
            cluster.world.runFor(3_000);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.runFor(3 * 3_600_000);
            for (int start = 0; start < 2; start++) {
                cluster.startAll().awaitWhole();
                cluster.world.runFor(10_000);
                assertThat(cluster.<Long>call("a-1", engine -> engine.ingest().stampOf("a", "p", 1)))
                        .isEqualTo(stamp);
            }
        }
    }

    private static long save(Cluster cluster, long sequence) {
        Ingest.Batch batch = new Ingest.Batch("p", sequence, Edges.wrap(1_900_000, 1_800_000 + sequence));
        return cluster.call("a-1", engine -> engine.ingest().save(batch)).stamp();
    }
}
