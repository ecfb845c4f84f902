package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import org.junit.jupiter.api.Test;

/**
 * All nodes start again, and count more slowly than before. Then the producers send what they have kept: 2 million records
 * a second, where warm nodes would count 3.3 million.
 */
class ColdCachesTest {
    private static final long WARM_MILLIS_PER_BATCH = 6;

    @Test
    void theWatermarkStaysFreshIfCountingIsEightTimesAsSlow() {
        restartAndFlood(8, 8);
    }

    @Test
    void alsoIfItIsTwentyTimesAsSlow() {
        restartAndFlood(20, 8);
    }

    @Test
    void alsoThenIfFewThreadsMakeTheFirstAllowanceSmall() {
        restartAndFlood(20, 2);
    }

    private static void restartAndFlood(int slowness, int threads) {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 1))) {
            cluster.world.machines().forEach(Machine::kill);
            cluster.world.runFor(25_000);
            cluster.millisPerBatch = slowness * WARM_MILLIS_PER_BATCH;
            cluster.world.machines().forEach(machine -> machine.setThreads(threads));
            cluster.world.machines().forEach(cluster::boot);
            cluster.world.runFor(10_000);
            assertThat(cluster.lagMillis()).as("the age of T before the flood").isLessThan(5_000);

            cluster.worstLagMillis = 0;
            Senders senders = new Senders(cluster, 20_000, 1);
            senders.offer(25, "a-1", 50, "b-1", 50);
            assertThat(senders.saved("a-1") + senders.saved("b-1")).isGreaterThan(100);
            assertThat(cluster.worstLagMillis).as("the oldest T on cold caches").isLessThan(15_000);
        }
    }
}
