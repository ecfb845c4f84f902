package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.Membership;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
    private static final int CAPACITY = Tuning.SHIPPED.ingest().maxReceipts;

    @Test
    void producersOfTinyBatchesLeaveRoomForTheOthers() {
        ReceiptTable table = new ReceiptTable(CAPACITY);
        assertThat(fill(table, "first", 1)).isBetween(CAPACITY * 4 / 5, CAPACITY);
        assertThat(fill(table, "second", 2)).isPositive();
        assertThat(fill(table, "modest", 3))
                .as("a batch a second for two hours")
                .isGreaterThan(7_200);

        table.forgetBelow(2);
        assertThat(table.sizeOfProducer(BatchId.of("first", 0))).isZero();
        assertThat(table.hasRoomFor(BatchId.of("second", 0))).isTrue();
    }

    /** Both logs' open ledgers are on running nodes here, so only the reading of older receipts has to wait. */
    @Test
    void receiptsAreWaitedForWhileTheyMayExistAndSkippedOnceTheyAreLost() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 3, new Settings(null, 1, null, null, null)))) {
            Ingest.Batch old = Cluster.batch("p", 1, 10);
            cluster.save("a-1", old);
            cluster.world.runFor(45_000);
            List<Machine> holders = List.of(cluster.world.machine("a-3"), cluster.world.machine("b-3"));
            assertThat(cluster.leaderOf(0, "p")).isEqualTo("a-3");
            holders.getFirst().losePower();
            cluster.world.runFor(5_000);
            Ingest.Batch recent = Cluster.batch("p", 2, 10);
            long stamp = cluster.save("a-1", recent);
            holders.getLast().losePower();
            cluster.world.runFor(5_000);
            cluster.boot(cluster.world.machine(cluster.leaderOf(0, "p")));
            cluster.world.runFor(10_000);
            assertThatThrownBy(() -> cluster.save("a-1", old)).hasMessageContaining("waits for a-3 and b-3");

            holders.forEach(Machine::wipe);
            holders.forEach(cluster::boot);
            cluster.world.runFor(20_000);
            assertThat(cluster.save("a-1", recent)).isEqualTo(stamp);
            assertThat(cluster.save("a-1", Cluster.batch("p", 3, 10))).isGreaterThan(stamp);
            assertThat(Cluster.failureOf(() -> cluster.stampOf("c-1", "a", old)))
                    .as("a look-up does not deny a batch whose receipt is lost")
                    .isEqualTo(ErrorCode.SITE_UNREACHABLE);
        }
    }

    /** The lane's log has been trimmed past all that the receipts' log holds, so that log has lost its end. */
    @Test
    void theNextLeaderAlsoKnowsThatReceiptsAreLost() {
        try (Cluster cluster = new Cluster(2, Topologies.of(3, 1))) {
            Machine machine = cluster.world.machine("a-1");
            Platform platform = machine.platform();
            Membership membership = cluster.nodes.get("a-1").membership();
            Function<String, ReplicatedLog> takeOver = key -> ReplicatedLog.takeOver(
                    platform,
                    membership,
                    platform.scope(),
                    key,
                    new ReplicatedLog.Rolling(1_000, 1 << 20),
                    _ -> {},
                    _ -> ReplicatedLog.NO_MARK);
            List<Boolean> complete = machine.call(() -> {
                ReplicatedLog lane = takeOver.apply("a lane");
                for (long mark = 1; mark <= 20; mark++) {
                    platform.scheduler().await(lane.append(mark, StoredBatch.SEAL));
                    platform.scheduler().sleep(500);
                }
                lane.trimBelow(15);
                platform.scheduler().sleep(30_000);
                assertThat(lane.trimmedMark()).isPositive();
                List<Boolean> ofEachLeader = new ArrayList<>();
                for (int leader = 0; leader < 2; leader++) {
                    Receipts receipts = new Receipts(platform, takeOver.apply("its receipts"), _ -> {});
                    receipts.catchUpWith(lane, (_, _) -> {});
                    ofEachLeader.add(receipts.isComplete());
                    platform.scheduler().sleep(platform.tuning().ingest().idleReceiptsMillis);
                    receipts.saveIfDue(20);
                }
                return ofEachLeader;
            });
            assertThat(complete).containsExactly(false, false);
        }
    }

    private static int fill(ReceiptTable table, String producer, long epoch) {
        int sequence = 0;
        for (BatchId id = BatchId.of(producer, 0); table.hasRoomFor(id); id = BatchId.of(producer, ++sequence)) {
            table.add(new ReceiptTable.Receipt(id, 0, epoch));
        }
        return sequence;
    }
}
