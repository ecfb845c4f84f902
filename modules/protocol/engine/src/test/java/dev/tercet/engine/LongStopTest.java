package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** T must cross half a day in which no edge arrives or falls due, as it must after a restore from last night's backup. */
@Tag("slow")
class LongStopTest {
    private static final long DAY_S = 86_400;

    @Test
    void theWatermarkLeapsOverTheStop() {
        stopAndExpectAFreshT(0);
    }

    @Test
    void alsoUnderRetention() {
        stopAndExpectAFreshT(DAY_S);
    }

    /** The edges have no ages, so all fall due in the 48 minutes after the first day. */
    @Test
    @KnownBug(page = "slow-catch-up-under-retention", failsWith = "the age of T after the start")
    void alsoIfEdgesFallDueAllTheWay() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Cluster.FEW_SHARDS)).startAll()) {
            cluster.fill(10);
            cluster.call("a-1", engine -> engine.privacy().setRetention(DAY_S, true));
            cluster.world.runFor(30_000);
            cluster.world.machines().forEach(Machine::kill);
            cluster.world.runFor(1_000 * (DAY_S + 3_600));
            cluster.world.machines().forEach(cluster::start);
            cluster.world.runFor(30_000);

            Status status = cluster.status();
            // The bug costs another 67 s.
            cluster.await(later -> later.now() - later.watermark() < 15_000, 150_000);
            assertThat(status.now() - status.watermark())
                    .as("the age of T after the start")
                    .isLessThan(15_000);
        }
    }

    private static void stopAndExpectAFreshT(long retentionS) {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Cluster.FEW_SHARDS)).startAll()) {
            cluster.call("a-1", engine -> engine.privacy().setRetention(retentionS, true));
            cluster.fill(1);
            cluster.world.machines().forEach(Machine::kill);
            cluster.world.runFor(1_000 * DAY_S / 2);
            cluster.world.machines().forEach(cluster::start);
            cluster.world.runFor(30_000);

            cluster.assertExact();
            Status status = cluster.status();
            assertThat(status.watermark()).as("a T that moves").isGreaterThan(cluster.lastStamp() + 120_000);
            assertThat(status.now() - status.watermark())
                    .as("the age of T after the start")
                    .isLessThan(15_000);
        }
    }
}
