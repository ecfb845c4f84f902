package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One producer sends small batches to a lane that others flood with large ones. All try again as they are told to. */
class SmallProducerTest {
    private static final int LARGE_RECORDS = 200_000;
    private static final int SMALL_RECORDS = 1_000;
    private static final int LARGE_SENDERS_PER_SITE = 8;

    private final Cluster cluster = new Cluster(1, Topologies.of(3, 1, new Settings(null, 1, null, null, null)));
    private final World world = cluster.world;
    private long acknowledgedMillis;
    private long longestGapMillis;
    private int largeSaved;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest(name = "a large batch takes {0} ms to count")
    @ValueSource(ints = {1_000, 3_000})
    void itIsAcknowledgedThroughoutAnOverload(int millisPerLargeBatch) {
        cluster.millisPerEdge = 10;
        Ingest.Batch large = batch(millisPerLargeBatch / 10, LARGE_RECORDS);
        for (Machine machine : world.machines()) {
            for (int sender = 0; sender < LARGE_SENDERS_PER_SITE; sender++) {
                keepSending(machine, large, () -> largeSaved++);
            }
        }
        acknowledgedMillis = world.nowMillis();
        keepSending(world.machine("a-1"), batch(1, SMALL_RECORDS), this::noteGap);

        world.runFor(90_000);
        noteGap();
        assertThat(longestGapMillis).as("the longest gap").isLessThan(15_000);
        assertThat(largeSaved * millisPerLargeBatch)
                .as("time spent on large batches")
                .isGreaterThan(60_000);
        assertThat(cluster.worstLagMillis).isLessThan(15_000);
    }

    private void noteGap() {
        longestGapMillis = Math.max(longestGapMillis, world.nowMillis() - acknowledgedMillis);
        acknowledgedMillis = world.nowMillis();
    }

    private void keepSending(Machine machine, Ingest.Batch batch, Runnable saved) {
        Lanes lanes = cluster.nodes.get(machine.name()).lanes();
        machine.platform().scope().spawn("sender", () -> {
            while (true) {
                boolean isSaved = Cluster.failureOf(() -> {
                            lanes.checkRoom(null, 0, batch.records().size());
                            lanes.save(batch);
                        })
                        == null;
                if (isSaved) {
                    saved.run();
                }
                machine.platform().scheduler().sleep(isSaved ? 200 : 1_000);
            }
        });
    }

    /** The rest are loops, which cost the test nothing. */
    private static Ingest.Batch batch(int edges, int size) {
        Edges records = Cluster.batch(null, size, edges).records();
        while (records.size() < size) {
            records.add(1, 1);
        }
        return new Ingest.Batch(null, 0, records);
    }
}
