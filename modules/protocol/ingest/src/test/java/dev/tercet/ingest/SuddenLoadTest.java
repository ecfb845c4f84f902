package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Idle nodes of seven threads, whose {@link Advance} is 320,000 records for each lane. */
class SuddenLoadTest {
    private final Cluster cluster = new Cluster(1, Topologies.of(3, 2));
    private long batches;

    @BeforeEach
    void start() {
        cluster.world.machines().forEach(machine -> machine.setThreads(7));
        cluster.world.machines().forEach(cluster::boot);
        cluster.world.runFor(30_000);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 20_000, 100_000})
    void aBurstIsAcknowledgedWithoutWaitingForT(int records) {
        assertThat(recordsTakenAtOnce(records)).isEqualTo(200_000);
    }

    @Test
    void thereIsNoAdvanceForMinutesAfterRecordsWereCountedLate() {
        cluster.millisPerBatch = 5_000;
        cluster.save("a-1", Cluster.batch(null, 1_000_000, 1));
        cluster.world.runFor(60_000);
        cluster.millisPerBatch = 0;
        assertThat(recordsTakenAtOnce(2_000)).isLessThan(30_000);
        cluster.world.runFor(300_000);
        assertThat(recordsTakenAtOnce(2_000)).isEqualTo(200_000);
    }

    @Test
    void norWhileAnyNodeHasAGraphBeyondItsMemory() {
        cluster.graphBytes = 100 << 20;
        cluster.world.machine("c-2").setMemoryBytes(99 << 20);
        cluster.boot(cluster.world.machine("c-2"));
        cluster.world.runFor(30_000);
        assertThat(recordsTakenAtOnce(2_000)).isLessThan(30_000);
    }

    /** The nodes count 125,000 records a second, which is a twenty-fifth of what ten such nodes usually do. */
    @ParameterizedTest
    @ValueSource(ints = {2_000, 20_000, 200_000})
    void aFloodOfRecordsThatTurnOutCostlyLeavesTFresh(int records) {
        cluster.millisPerBatch = records / 125;
        cluster.worstLagMillis = 0;
        Senders senders = new Senders(cluster, records, 1);
        senders.offer(20, "a-1", 20, "b-1", 20);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(15_000);
    }

    /** Of 200,000 records at one site, while T stands still. */
    private long recordsTakenAtOnce(int records) {
        long usualMillis = cluster.millisPerBatch;
        cluster.millisPerBatch = 1_000 / (200_000 / records);
        Senders senders = new Senders(cluster, records, 1, batches);
        for (int sent = 0; sent < 200_000; sent += records, batches++) {
            senders.send("a-1");
        }
        cluster.world.runFor(300);
        cluster.millisPerBatch = usualMillis;
        return (long) senders.saved("a-1") * records;
    }
}
