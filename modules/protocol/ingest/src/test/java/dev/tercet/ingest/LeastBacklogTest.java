package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the records that a lane may hold without a measured speed are too many. */
class LeastBacklogTest {
    private static final long FRESH_MILLIS = 15_000;

    private final Cluster cluster = new Cluster(1, Topologies.of(3, 1));

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** The nodes count 10,000 records a second, and the producers have kept much more during the stop. */
    @ParameterizedTest(name = "{0} s of counting are left from before the stop")
    @ValueSource(ints = {9, 10, 14})
    void theWatermarkStaysFreshOnceItHasPassedAStop(int seconds) {
        cluster.millisPerEdge = 1;
        cluster.save("a-1", Cluster.batch(null, 1_000_000, 1_000 * seconds));
        cluster.world.machines().forEach(Machine::losePower);
        cluster.world.runFor(25_000);
        cluster.world.machines().forEach(cluster::boot);

        Senders senders = new Senders(cluster, 500, 50);
        boolean wasFresh = false;
        long oldestMillis = 0;
        for (int tick = 0; tick < 300; tick++) {
            for (int batch = 0; batch < 3; batch++) {
                senders.send("a-1");
                senders.send("b-1");
            }
            cluster.world.runFor(100);
            wasFresh |= cluster.lagMillis() < FRESH_MILLIS;
            oldestMillis = wasFresh ? Math.max(oldestMillis, cluster.lagMillis()) : 0;
        }
        assertThat(wasFresh).isTrue();
        assertThat(oldestMillis).as("the age of T once it had been fresh").isLessThan(FRESH_MILLIS);
    }

    /** The nodes count 2,000 records a second, and are offered 10,000. */
    @Test
    void aLongOverloadOfSlowMachinesDoesNotKeepTStale() {
        cluster.millisPerBatch = 250;
        Senders senders = new Senders(cluster, 500, 1);
        for (int seconds = 0; seconds < 150; seconds += 10) {
            cluster.worstLagMillis = seconds == 60 ? 0 : cluster.worstLagMillis;
            senders.offer(10, "a-1", 10, "b-1", 10);
            assertThat(Math.min(senders.saved("a-1"), senders.saved("b-1")))
                    .as("each site's batches")
                    .isPositive();
        }
        assertThat(cluster.worstLagMillis)
                .as("the age of T after the first minute")
                .isLessThan(FRESH_MILLIS);
        assertThat(senders.saved("a-1") + senders.saved("b-1"))
                .as("of the 40 that can be counted")
                .isGreaterThan(30);
    }
}
