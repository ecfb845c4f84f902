package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.TercetException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One producer sends small batches, and another a large one each second, which is also the pause that Retry-After
 * asks for. Counting stalls once, for eight seconds for each batch of an epoch, and afterwards costs nothing. Refusals
 * must end within five seconds after T has caught up.
 */
@Tag("slow")
class StarvedBatchTest {
    private static final int SMALL_RECORDS = 100;
    private static final int LARGE_RECORDS = 100_000;

    private final Cluster cluster = new Cluster(1, Topologies.of(3, 2));
    private final World world = cluster.world;
    private final Machine machine = world.machine("a-1");
    private long batches;
    private int largeSaved;
    private int largeRefused;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void largeBatchesAreTakenAgainOnceAnOverloadIsOver() {
        startSmallProducer();

        assertLargeBatchesGoOnAfterAStall(8_000);
    }

    @Test
    void alsoWhenNobodyElseSends() {
        assertLargeBatchesGoOnAfterAStall(8_000);
    }

    @Test
    void controlCountingNeverStalls() {
        startSmallProducer();

        assertLargeBatchesGoOnAfterAStall(0);
    }

    private void assertLargeBatchesGoOnAfterAStall(long stallMillis) {
        world.runFor(10_000);
        startLargeProducer();
        cluster.millisPerBatch = stallMillis;
        world.runFor(1_000);
        cluster.millisPerBatch = 0;
        cluster.awaitFresh();
        world.runFor(5_000);
        largeSaved = 0;
        largeRefused = 0;
        cluster.worstLagMillis = 0;

        world.runFor(120_000);

        assertThat(cluster.worstLagMillis).isLessThan(1_500);
        assertThat(largeSaved).isGreaterThanOrEqualTo(60);
        assertThat(largeRefused)
                .as("refusals in two quiet minutes, beside %d large batches that were saved", largeSaved)
                .isZero();
    }

    private void startSmallProducer() {
        machine.platform().scope().spawn("small batches", () -> {
            while (true) {
                var _ = cluster.send(machine.name(), batch(SMALL_RECORDS));
                machine.platform().scheduler().sleep(100);
            }
        });
    }

    private void startLargeProducer() {
        Lanes lanes = cluster.nodes.get(machine.name()).lanes();
        machine.platform().scope().spawn("large batches", () -> {
            while (true) {
                try {
                    lanes.save(batch(LARGE_RECORDS));
                    largeSaved++;
                } catch (TercetException refusal) {
                    largeRefused++;
                }
                machine.platform().scheduler().sleep(1_000);
            }
        });
    }

    /** One edge, and loops that cost no bytes. */
    private Ingest.Batch batch(int size) {
        Edges records = Cluster.batch(null, ++batches, 1).records();
        while (records.size() < size) {
            records.add(1, 1);
        }
        return new Ingest.Batch(null, 0, records);
    }
}
