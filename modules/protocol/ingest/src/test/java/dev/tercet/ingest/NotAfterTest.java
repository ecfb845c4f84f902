package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A denial is final for every attempt whose {@code not_after} it has reached, however late that attempt arrives. */
class NotAfterTest {
    private static final Ingest.Batch BATCH = Cluster.batch("p", 2, 10);

    @Test
    void aDelayedAttemptIsRefusedAtEveryNodeAndANewOneIsSaved() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            long through = deniedThrough(cluster, "b-1", "a");
            assertThat(through).isBetween(cluster.world.nowMillis() - 2_000, cluster.world.nowMillis());
            assertTooLate(cluster, through, "a-1", "a-2");

            long notAfter = cluster.world.nowMillis() + 2_000;
            long stamp = cluster.save("a-2", BATCH.withNotAfter(notAfter));
            assertThat(stamp).isGreaterThan(through).isLessThanOrEqualTo(notAfter);
            assertThat(cluster.save("a-1", BATCH.withNotAfter(0))).isEqualTo(stamp);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -1_500, -60_000})
    void soItIsAfterEveryNodeHasRestartedOnClocksThatAreBehind(long skewMillis) {
        try (Cluster cluster = new Cluster(2, Topologies.of(3, 2))) {
            cluster.world.runFor(70_000);
            long through = deniedThrough(cluster, "a-1", "a");
            for (Machine machine : cluster.world.machines()) {
                machine.setClockOffset(skewMillis);
                cluster.boot(machine);
            }
            ErrorCode refusal = ErrorCode.NOT_READY;
            for (int tries = 0; tries < 200 && refusal != ErrorCode.TOO_LATE; tries++) {
                refusal = Cluster.failureOf(() -> cluster.save("a-2", BATCH.withNotAfter(through)));
                assertThat(refusal).isNotNull();
                cluster.world.runFor(500);
            }
            assertThat(refusal).isEqualTo(ErrorCode.TOO_LATE);
        }
    }

    @Test
    void aStandInsDenialGoesOnGrowingAndHoldsOnceTheSiteIsRestored() {
        try (Cluster cluster = new Cluster(3, Topologies.of(3, 2))) {
            cluster.world.machines(2).forEach(Machine::kill);
            cluster.setRetired(List.of(2), List.of(0, 0, 1));
            cluster.awaitRedundant();
            long notAfter = cluster.world.nowMillis() + 5_000;
            assertThat(deniedThrough(cluster, "a-1", "c")).isLessThan(notAfter);
            cluster.world.runFor(7_000);
            assertThat(deniedThrough(cluster, "a-1", "c")).isGreaterThanOrEqualTo(notAfter);

            cluster.world.machines(2).forEach(Machine::wipe);
            cluster.setRetired(List.of(), List.of(0, 0, 1));
            cluster.world
                    .machines(2)
                    .forEach(machine -> cluster.readers.get(machine.name()).cursor = cluster.readers.get("a-1").cursor);
            cluster.world.machines(2).forEach(cluster::boot);
            cluster.awaitRedundant();
            assertTooLate(cluster, notAfter, "c-1", "c-2");
        }
    }

    @Test
    void aDeposedLeaderDoesNotCallASavedBatchTooLate() {
        try (Cluster cluster = new Cluster(4, Topologies.of(3, 2))) {
            Machine deposed = cluster.world.machine(cluster.leaderOf(0, "p"));
            String other = deposed.name().equals("a-1") ? "a-2" : "a-1";
            CompletableFuture<Ingest.Receipt> late = cluster.send(deposed.name(), BATCH.withNotAfter(0));
            deposed.pause();
            cluster.world.runFor(20_000);
            long stamp = cluster.save(other, BATCH);
            deposed.resume();

            assertThat(Cluster.failureOf(
                            () -> assertThat(cluster.world.await(late).stamp()).isEqualTo(stamp)))
                    .isNotEqualTo(ErrorCode.TOO_LATE);
        }
    }

    private static void assertTooLate(Cluster cluster, long notAfter, String... nodes) {
        for (String node : nodes) {
            assertThat(Cluster.failureOf(() -> cluster.save(node, BATCH.withNotAfter(notAfter))))
                    .isEqualTo(ErrorCode.TOO_LATE);
        }
    }

    private static long deniedThrough(Cluster cluster, String node, String site) {
        Lanes lanes = cluster.nodes.get(node).lanes();
        return ((Ingest.Unsaved) cluster.world.machine(node).call(() -> lanes.lookUp(site, "p", 2, 0))).through();
    }
}
