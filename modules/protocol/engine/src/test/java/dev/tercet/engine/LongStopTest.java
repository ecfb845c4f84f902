package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Moment;
import dev.tercet.api.Status;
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
    void alsoIfEdgesFallDueAllTheWay() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Cluster.FEW_SHARDS)).startAll()) {
            cluster.fill(10);
            cluster.call("a-1", engine -> engine.privacy().setRetention(DAY_S, true));
            cluster.world.runFor(30_000);
            long edges = edgesAt(cluster, cluster.status().watermark());
            cluster.world.machines().forEach(Machine::kill);
            cluster.world.runFor(1_000 * (DAY_S + 3_600));
            cluster.world.machines().forEach(cluster::start);
            cluster.world.runFor(30_000);

            Status status = cluster.status();
            assertThat(status.now() - status.watermark())
                    .as("the age of T after the start")
                    .isLessThan(15_000);

            long resumed = cluster.call("a-1", engine -> engine.privacy().retention())
                            .eras()
                            .getLast()
                            .resumes()
                    * cluster.topology.settings().epochMs();
            assertThat(resumed).isBetween(status.now() - 30_000, status.now());
            assertThat(edgesAt(cluster, resumed - 1))
                    .as("the edges that have waited")
                    .isEqualTo(edges);
            cluster.world.runFor(60_000);
            assertThat(edgesAt(cluster, resumed + 60_000))
                    .as("and a 48th of them has left")
                    .isBetween(edges * 9 / 10, edges - 1);
        }
    }

    private static long edgesAt(Cluster cluster, long stamp) {
        return cluster.call("a-1", engine -> engine.answers().count(Moment.asOf(stamp)))
                .edges();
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
