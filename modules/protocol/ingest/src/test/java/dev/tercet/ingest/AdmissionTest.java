package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches of 20,000 records, of which few are distinct so that the test is cheap, against readers of a set speed. */
@Tag("slow")
class AdmissionTest {
    private final Map<String, Integer> outcomes = new TreeMap<>();
    private long batches;

    /** Open loop, at the first two sites. */
    private void offer(Cluster cluster, int batchesPerSecond, int seconds, int distinct) {
        outcomes.clear();
        for (int i = 0; i < batchesPerSecond * seconds; i++) {
            Edges records = Cluster.batch(null, ++batches, distinct).records();
            long[] ends = new long[40_000];
            Arrays.fill(ends, 1);
            for (int edge = 0; edge < distinct; edge++) {
                ends[2 * edge] = records.first(edge);
                ends[2 * edge + 1] = records.second(edge);
            }
            cluster.send(i % 2 == 0 ? "a-1" : "b-1", new Ingest.Batch("p" + i % 17, batches, Edges.wrap(ends)))
                    .whenComplete((_, failure) -> outcomes.merge(
                            failure == null
                                    ? "saved"
                                    : ((TercetException) failure).code().id(),
                            1,
                            Integer::sum));
            cluster.world.runFor(1_000 / batchesPerSecond);
        }
    }

    @Test
    void overloadIsRefusedBeforeTheWatermarkIsFifteenSecondsOld() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.millisPerBatch = 40;
            offer(cluster, 20, 10, 1);
            assertThat(outcomes).containsOnlyKeys("saved");
            offer(cluster, 200, 40, 1);
            assertThat(outcomes).containsOnlyKeys("saved", "falling_behind");
            assertThat(outcomes.get("saved"))
                    .as("most of what the readers can take")
                    .isGreaterThan(900);
            offer(cluster, 10, 15, 1);
            offer(cluster, 10, 5, 1);
            assertThat(outcomes).containsOnlyKeys("saved");
            assertThat(cluster.worstLagMillis).isLessThan(15_000);
        }
    }

    @Test
    void costlyRecordsAreRefusedAtARateThatCheapOnesAreNot() {
        try (Cluster cluster = new Cluster(2, Topologies.of(3, 2))) {
            cluster.millisPerBatch = 250;
            offer(cluster, 10, 60, 1);
            assertThat(outcomes).containsOnlyKeys("saved", "falling_behind");
            assertThat(cluster.worstLagMillis).isLessThan(15_000);
        }
    }

    @Test
    void anIdleClusterTakesOneLargestBatchAfterAnother() {
        try (Cluster cluster = new Cluster(7, Topologies.of(3, 2))) {
            cluster.world.runFor(10_000);
            long[] loops = new long[2 * Ingest.MAX_RECORDS];
            Arrays.fill(loops, 1);
            for (int sequence = 0; sequence < 4; sequence++) {
                Ingest.Batch batch = new Ingest.Batch("p", 2L * sequence, Edges.wrap(loops));
                assertThat(Cluster.failureOf(() -> cluster.save("a-1", batch))).isNull();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 8, 12})
    void theWatermarkStaysFreshWhenCountingSuddenlySlows(int timesTooSlow) {
        try (Cluster cluster = new Cluster(6, Topologies.of(3, 2))) {
            slowDown(cluster, timesTooSlow);
            assertThat(cluster.worstLagMillis)
                    .as("the oldest T after the slowing")
                    .isLessThan(15_000);
        }
    }

    @Test
    @KnownBug(page = "capacity-that-falls-at-once", failsWith = "the oldest T after the slowing")
    void alsoIfItBecomesFiftyTimesTooSlow() {
        try (Cluster cluster = new Cluster(6, Topologies.of(3, 2))) {
            slowDown(cluster, 50);
            cluster.awaitFresh();
            assertThat(cluster.worstLagMillis).as("today's bound").isLessThan(90_000);
            assertThat(cluster.worstLagMillis)
                    .as("the oldest T after the slowing")
                    .isLessThan(15_000);
        }
    }

    private void slowDown(Cluster cluster, int timesTooSlow) {
        cluster.millisPerBatch = 10;
        offer(cluster, 40, 15, 1);
        cluster.millisPerBatch = 25L * timesTooSlow;
        offer(cluster, 40, 40, 1);
        assertThat(outcomes).containsOnlyKeys("saved", "falling_behind");
    }

    @Test
    void nothingIsRefusedThroughATakeoverAnOutageOrTheCatchingUp() {
        try (Cluster cluster = new Cluster(3, Topologies.of(3, 2))) {
            cluster.millisPerBatch = 10;
            offer(cluster, 40, 12, 1);
            assertThat(outcomes).containsOnlyKeys("saved");
            cluster.world.machine("b-2").losePower();
            offer(cluster, 40, 12, 1);
            assertThat(outcomes).containsOnlyKeys("saved");
            cluster.world.machines(2).forEach(Machine::losePower);
            offer(cluster, 40, 60, 1);
            assertThat(outcomes).containsOnlyKeys("saved");
            cluster.world.machines(2).forEach(cluster::boot);
            offer(cluster, 40, 70, 1);
            assertThat(outcomes).containsOnlyKeys("saved");
            assertThat(cluster.lagMillis()).isLessThan(1_500);
        }
    }

    /** Only a few timings in a hundred are unlucky. */
    @Test
    void norWithAnyOtherTimingOfTheOutage() {
        for (int seed = 1; seed <= 150; seed++) {
            try (Cluster cluster = new Cluster(seed, Topologies.of(3, 2))) {
                cluster.millisPerBatch = 10;
                offer(cluster, 40, 12, 1);
                cluster.world.machine("b-2").losePower();
                offer(cluster, 40, 12, 1);
                cluster.world.machines(2).forEach(Machine::losePower);
                offer(cluster, 40, 20, 1);
                assertThat(outcomes).as("the outcomes as the outage begins").containsOnlyKeys("saved");
            }
        }
    }

    @Test
    void batchesAreRefusedWhenNoLinkIsWideEnough() {
        try (Cluster cluster = new Cluster(4, Topologies.of(3, 2))) {
            offer(cluster, 20, 10, 10_000);
            cluster.world.starveLink(0, 1, 2);
            cluster.world.starveLink(0, 2, 2);
            offer(cluster, 20, 60, 10_000);
            assertThat(outcomes.keySet()).containsAnyOf("falling_behind", "buffers_full");
            assertThat(cluster.worstLagMillis).isLessThan(15_000);
        }
    }

    @Test
    void aFullBacklogOrDiskRefusesUntilThereIsRoomButFullMemoryDoesNot() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, new Settings(null, 1, 1L, null, null)))) {
            cluster.world.cutSite(2);
            offer(cluster, 4, 20, 10_000);
            assertThat(outcomes).containsOnlyKeys("saved", "buffers_full");
            cluster.world.heal();
            cluster.world.runFor(15_000);

            Machine machine = cluster.world.machine("c-2");
            machine.fillDisk(100 << 20);
            assertThat(outcomeSoon(cluster)).isEqualTo(ErrorCode.DISK_FULL);
            machine.freeDisk();
            assertThat(outcomeSoon(cluster)).isNull();
            machine.setMemoryBytes(1_000);
            cluster.boot(machine);
            assertThat(outcomeSoon(cluster)).isNull();
        }
    }

    @Test
    void theNextLeaderOfAnOverloadedLaneIsNotFlooded() {
        try (Cluster cluster = new Cluster(8, Topologies.of(3, 2))) {
            cluster.millisPerBatch = 200;
            Senders senders = new Senders(cluster, 20_000, 1);
            senders.offer(20, "a-1", 20, "b-1", 20);
            cluster.world.machine("b-2").losePower();
            senders.offer(25, "a-1", 20, "b-1", 20);
            assertThat(cluster.worstLagMillis).isLessThan(15_000);
        }
    }

    @Test
    void aLaneThatMovesDuringAnOverloadIsNotTakenForIdle() {
        try (Cluster cluster = new Cluster(14, Topologies.of(3, 2))) {
            cluster.world.machine("b-1").setThreads(16);
            cluster.boot(cluster.world.machine("b-1"));
            Senders senders = new Senders(cluster, 20_000, 1);
            senders.offer(20, "a-1", 2, "b-1", 2);
            cluster.millisPerBatch = 200;
            senders.offer(10, "a-1", 5, "b-1", 5);
            senders.offer(10, "a-1", 5, "b-1", 100);
            assertThat(senders.refused()).isPositive();
            cluster.world.machine("b-2").losePower();
            senders.offer(30, "a-1", 5, "b-1", 100);
            assertThat(cluster.worstLagMillis).isLessThan(15_000);
        }
    }

    @Test
    void aBurstOnAnIdleClusterThatCountsSlowlyIsHeldBack() {
        try (Cluster cluster = new Cluster(9, Topologies.of(3, 2))) {
            cluster.millisPerBatch = 250;
            cluster.world.runFor(10_000);
            new Senders(cluster, 20_000, 1).offer(25, "a-1", 25, "b-1", 25);
            assertThat(cluster.worstLagMillis).isLessThan(15_000);
        }
    }

    /** Each lane's share is 71,000 records a second, as when nodes of seven threads share a machine and count a dense graph. */
    @Test
    void aFloodOfCostlyRecordsOnIdleNodesWithManyThreadsIsHeldBack() {
        floodIdleNodesWithManyThreads(70);
    }

    @Test
    void alsoIfTheyCostTwiceAsMuch() {
        floodIdleNodesWithManyThreads(140);
    }

    private static void floodIdleNodesWithManyThreads(int millisPerBatch) {
        try (Cluster cluster = new Cluster(16, Topologies.of(3, 2))) {
            cluster.world.machines().forEach(machine -> machine.setThreads(7));
            cluster.world.machines().forEach(cluster::boot);
            cluster.millisPerBatch = millisPerBatch;
            cluster.world.runFor(30_000);
            cluster.worstLagMillis = 0;
            Senders senders = new Senders(cluster, 20_000, 1);
            senders.offer(30, "a-1", 100, "b-1", 100);
            assertThat(senders.refused()).isPositive();
            assertThat(cluster.worstLagMillis).as("the oldest T in the flood").isLessThan(15_000);
        }
    }

    @Test
    void theWatermarkStaysFreshWhenEveryLinkTurnsNarrow() {
        try (Cluster cluster = new Cluster(10, Topologies.of(3, 2))) {
            Senders senders = new Senders(cluster, 2_000, 2_000);
            senders.offer(15, "a-1", 10, "b-1", 10);
            cluster.world.starveLink(0, 1, 0.5);
            cluster.world.starveLink(0, 2, 0.5);
            cluster.world.starveLink(1, 2, 0.5);
            senders.offer(45, "a-1", 10, "b-1", 10);
            assertThat(senders.refused()).isPositive();
            assertThat(cluster.worstLagMillis).isLessThan(15_000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 250})
    void aPauseThatGossipCannotExplainRefusesNothing(int epochMs) {
        try (Cluster cluster = new Cluster(11, Topologies.of(3, 2, Settings.DEFAULT.withEpochs(epochMs, 2)))) {
            Senders senders = new Senders(cluster, 4_000, 1);
            senders.offer(12, "a-1", 10, "b-1", 10);
            cluster.worstLagMillis = 0;
            cluster.millisPerEpoch = 5_000;
            senders.offer(1, "a-1", 10, "b-1", 10);
            cluster.millisPerEpoch = 0;
            senders.offer(15, "a-1", 10, "b-1", 10);
            assertThat(cluster.worstLagMillis).isGreaterThan(5_000);
            assertThat(senders.refused()).isZero();
        }
    }

    @Test
    void aSiteThatComesLateToAnOverloadGetsItsShare() {
        try (Cluster cluster = new Cluster(12, Topologies.of(3, 2))) {
            cluster.millisPerBatch = 20;
            Senders senders = new Senders(cluster, 5_000, 1);
            senders.offer(15, "a-1", 100, "b-1", 1);
            senders.offer(45, "a-1", 100, "b-1", 100);
            senders.offer(20, "a-1", 100, "b-1", 100);
            assertThat(senders.saved("b-1")).isGreaterThan(senders.saved("a-1") * 2 / 3);
            assertThat(cluster.worstLagMillis).isLessThan(15_000);
        }
    }

    /** Huge epochs would go through one stage at a time. */
    @Test
    void anOverloadIsSpreadEvenlyOverEpochs() {
        try (Cluster cluster = new Cluster(15, Topologies.of(3, 2))) {
            cluster.millisPerBatch = 20;
            Senders senders = new Senders(cluster, 5_000, 1);
            senders.offer(30, "a-1", 100, "b-1", 100);
            long fromMillis = cluster.world.nowMillis();
            senders.offer(30, "a-1", 100, "b-1", 100);

            Map<Long, Long> batchesByStamp = cluster.readers.get("c-1").batches.values().stream()
                    .map(sightings -> sightings.getFirst().stamp())
                    .filter(stamp -> stamp > fromMillis)
                    .collect(Collectors.groupingBy(stamp -> stamp, Collectors.counting()));
            assertThat(batchesByStamp.values()).as("at most a second's work").allMatch(batches -> batches <= 50);
            assertThat(senders.saved("a-1") + senders.saved("b-1"))
                    .as("all that can be counted")
                    .isGreaterThan(1_400);
        }
    }

    @Test
    void theBacklogOfASiteThatReturnsCausesNoRefusalsElsewhere() {
        try (Cluster cluster = new Cluster(16, Topologies.of(3, 2))) {
            cluster.millisPerBatch = 20;
            Senders usual = new Senders(cluster, 5_000, 1);
            Senders returning = new Senders(cluster, 5_000, 1, 1_000_000);
            usual.offer(15, "a-1", 10, "b-1", 10);
            cluster.world.machines(2).forEach(Machine::losePower);
            usual.offer(30, "a-1", 10, "b-1", 10);
            cluster.world.machines(2).forEach(cluster::boot);

            cluster.world.scope().spawn("backlog", () -> {
                while (true) {
                    returning.send("c-1");
                    cluster.world.scheduler().sleep(10);
                }
            });
            usual.offer(90, "a-1", 10, "b-1", 10);

            assertThat(usual.refused()).isZero();
            assertThat(returning.saved("c-1")).as("most of the reserve").isGreaterThan(1_000);
            assertThat(cluster.lagMillis()).isLessThan(6_000);
        }
    }

    @Test
    void anOverloadedLaneRefusesNewBatchesUnreadButNotAResend() {
        try (Cluster cluster = new Cluster(13, Topologies.of(3, 2))) {
            cluster.save("a-1", Cluster.batch("p", 1_000_000, 1));
            cluster.millisPerBatch = 20_000;
            // Of larger batches only one would get in, and the other lane would not be overloaded.
            new Senders(cluster, 10_000, 1).offer(10, "a-1", 10, "a-2", 10);
            for (String node : List.of("a-1", "a-2")) {
                Lanes lanes = cluster.nodes.get(node).lanes();
                Machine machine = cluster.world.machine(node);
                assertThat(Cluster.failureOf(() -> machine.run(() -> lanes.checkRoom("p", 1_000_002))))
                        .isEqualTo(ErrorCode.FALLING_BEHIND);
                assertThat(Cluster.failureOf(() -> machine.run(() -> lanes.checkRoom("p", 1_000_000))))
                        .isNull();
            }
        }
    }

    /** Even and odd sequences go to different lanes, of which only one has got a batch in. */
    @Test
    void inAFloodOfLargeBatchesEveryLaneRefusesThemUnread() {
        try (Cluster cluster = new Cluster(13, Topologies.of(3, 2))) {
            cluster.save("a-1", Cluster.batch("p", 1_000_000, 1));
            // A start counts as a fault, during which more tickets are issued.
            cluster.world.runFor(10_000);
            cluster.millisPerBatch = 20_000;
            new Senders(cluster, 20_000, 1).offer(10, "a-1", 10, "a-2", 10);
            Lanes lanes = cluster.nodes.get("a-1").lanes();
            Machine machine = cluster.world.machine("a-1");
            for (long sequence : List.of(1L, 2L)) {
                assertThat(Cluster.failureOf(() -> machine.run(() -> lanes.checkRoom("p", sequence, 20_000))))
                        .as("the room for another large batch")
                        .isEqualTo(ErrorCode.FALLING_BEHIND);
            }
            assertThat(Cluster.failureOf(() -> machine.run(() -> lanes.checkRoom("p", 1_000_000, 20_000))))
                    .as("the room for a resend")
                    .isNull();
        }
    }

    private ErrorCode outcomeSoon(Cluster cluster) {
        cluster.world.runFor(2_000);
        return Cluster.failureOf(() -> cluster.save("a-1", Cluster.batch(null, ++batches, 1)));
    }
}
