package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A producer of ordinary batches is refused once in a short overload, and then tries again once a second, as it is told to. */
class LockedOutTest {
    private static final int DEFAULT_BATCH_RECORDS = 20_000;

    private final Cluster cluster = new Cluster(1, Topologies.of(3, 1, new Settings(null, 1, null, null, null)));
    private final World world = cluster.world;
    private long batches;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void refusalsEndWithTheOverloadWhenTheLaneHasNoOtherProducer() {
        assertThat(refusalsAfterAnOverload()).isLessThan(15);
    }

    @Test
    void refusalsEndWithTheOverloadWhenAnotherProducerSendsSmallBatches() {
        world.scope().spawn("trickle", () -> {
            while (true) {
                var _ = cluster.send("a-1", Cluster.batch("switch", ++batches, 10));
                world.scheduler().sleep(200);
            }
        });
        assertThat(refusalsAfterAnOverload()).isLessThan(15);
    }

    @Test
    void aRefusalJustBeforeASitesLossIsNoticedDoesNotShutTheLane() {
        for (int tick = 0; tick < 50; tick++) {
            cluster.save("a-1", Cluster.batch("p", ++batches, 1));
            world.runFor(200);
        }
        cluster.millisPerBatch = 2_000;
        cluster.save("a-1", batch());
        long savedMillis = world.nowMillis();
        CompletableFuture<?> held = cluster.send("a-1", batch());
        world.runFor(1_000);
        world.machine("c-1").losePower();
        assertThat(Cluster.failureOf(() -> world.await(held))).isEqualTo(ErrorCode.FALLING_BEHIND);

        Ingest.Batch next = batch();
        for (int refusals = 0; refusals < 30 && Cluster.failureOf(saving(next)) != null; refusals++) {
            world.runFor(1_000);
        }
        assertThat(world.nowMillis() - savedMillis)
                .as("the time without an acknowledgement")
                .isLessThan(12_000);
    }

    /** Counts only those that come while T is fresh, and stops at 120. */
    private int refusalsAfterAnOverload() {
        world.runFor(10_000);
        cluster.millisPerBatch = 2_000;
        for (int burst = 0; burst < 20; burst++) {
            var _ = cluster.send("a-1", batch());
        }
        // Batches are encoded side by side, so one that is sent at the same moment could overtake the whole burst.
        world.runFor(50);
        Ingest.Batch batch = batch();
        assertThat(Cluster.failureOf(saving(batch))).isEqualTo(ErrorCode.FALLING_BEHIND);
        cluster.millisPerBatch = 0;

        int refusals = 0;
        for (ErrorCode code; refusals < 120 && (code = Cluster.failureOf(saving(batch))) != null; ) {
            assertThat(code).isEqualTo(ErrorCode.FALLING_BEHIND);
            refusals += cluster.lagMillis() < 1_500 ? 1 : 0;
            world.runFor(1_000);
        }
        return refusals;
    }

    private Runnable saving(Ingest.Batch batch) {
        return () -> cluster.save("a-1", batch);
    }

    /** Nearly all of its records are loops, which cost the test nothing. */
    private Ingest.Batch batch() {
        Edges records = Cluster.batch(null, ++batches, 10).records();
        while (records.size() < DEFAULT_BATCH_RECORDS) {
            records.add(1, 1);
        }
        return new Ingest.Batch("file", batches, records);
    }
}
