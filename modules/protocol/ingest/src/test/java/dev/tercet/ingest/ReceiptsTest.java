package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Tuning;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int CAPACITY = Tuning.SHIPPED.ingest().maxReceipts;

    @Test
    void producersOfTinyBatchesLeaveRoomForTheOthers() {
        ReceiptTable table = new ReceiptTable(CAPACITY, 1);
        assertThat(fill(table, "first", 1)).isBetween(CAPACITY * 4 / 5, CAPACITY);
        assertThat(fill(table, "second", 2)).isPositive();
        assertThat(fill(table, "modest", 3))
                .as("a batch a second for two hours")
                .isGreaterThan(7_200);

        table.forgetBelow(2, new ForgottenRuns(1));
        assertThat(table.sizeOfProducer(BatchId.of("first", 0), BatchId.senderOf("first")))
                .isZero();
        assertThat(table.hasRoomFor(BatchId.of("second", 0), BatchId.senderOf("second")))
                .isTrue();
    }

    @Test
    void aTokenLeavesRoomForOtherTokensWhateverNamesItUses() {
        for (int names : new int[] {1, 1_000}) {
            ReceiptTable table = new ReceiptTable(CAPACITY / 10, 1);
            fill(table, "thief", sequence -> BatchId.of("p" + sequence % names, sequence), 1);
            assertThat(fill(table, "honest", sequence -> BatchId.of("p0", CAPACITY + sequence), 1))
                    .isGreaterThan(CAPACITY / 10 / 20);
        }
    }

    @Test
    void aProducerThatKeepsChangingItsNameLeavesRoomForThoseThatAreAtWork() {
        ReceiptTable table = new ReceiptTable(CAPACITY, 1);
        char shared = BatchId.senderOf("shared");
        LongStream.range(0, 60)
                .forEach(sequence ->
                        table.add(new ReceiptTable.Receipt(BatchId.of("modest", sequence), 0, 1, shared, sequence)));
        fill(table, "shared", sequence -> BatchId.of("p" + sequence, 0), 1);
        assertThat(fill(table, "shared", sequence -> BatchId.of("modest", 60 + sequence), 1))
                .as("a batch a second for two hours")
                .isGreaterThan(7_200);
    }

    @Test
    @KnownBug(page = "receipts-under-many-names", failsWith = "room for the other producer")
    void aProducerThatKeepsChangingItsNameLeavesRoomOnItsToken() {
        ReceiptTable table = new ReceiptTable(CAPACITY / 10, 1);
        fill(table, "shared", sequence -> BatchId.of("p" + sequence, 0), 1);
        assertThat(table.hasRoomFor(BatchId.of("modest", 0), BatchId.senderOf("another")))
                .as("the bug spares other tokens")
                .isTrue();
        assertThat(table.hasRoomFor(BatchId.of("modest", 0), BatchId.senderOf("shared")))
                .as("room for the other producer")
                .isTrue();
    }

    @Test
    @KnownBug(page = "receipts-under-many-names", failsWith = "has used this sequence for other records")
    void anotherTokenCannotUseUpAProducersSequences() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 1))) {
            cluster.save("a-1", new Ingest.Batch("p", 0, Edges.wrap(1, 2), "honest"));
            var _ = Cluster.failureOf(() -> cluster.save("a-1", new Ingest.Batch("p", 1, Edges.wrap(1, 3), "thief")));
            assertThat(Cluster.failureOf(
                            () -> cluster.save("a-1", new Ingest.Batch("p", 2, Edges.wrap(1, 5), "honest"))))
                    .as("the bug spares other sequences")
                    .isNull();
            assertThat(cluster.save("a-1", new Ingest.Batch("p", 1, Edges.wrap(1, 4), "honest")))
                    .isPositive();
        }
    }

    @Test
    void aProducerLeavesRoomForTheOthersOnItsToken() {
        ReceiptTable table = new ReceiptTable(CAPACITY / 10, 1);
        fill(table, "shared", sequence -> BatchId.of("wild", sequence), 1);
        assertThat(fill(table, "shared", sequence -> BatchId.of("modest", sequence), 1))
                .isGreaterThan(CAPACITY / 10 / 20);
    }

    /** These sequences give ids whose lower 48 bits are all the same. */
    @Test
    void chosenSequencesDoNotShareABucket() {
        ReceiptTable table = new ReceiptTable(CAPACITY, 1);
        long inverse = BigInteger.valueOf(0x9E3779B97F4A7C15L)
                .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                .longValue();
        List<BatchId> ids = LongStream.range(0, 10_000)
                .mapToObj(step -> BatchId.of("p", step * inverse))
                .toList();
        ids.forEach(id -> table.add(new ReceiptTable.Receipt(id, 0, 1, (char) 0, 0)));
        assertThat(ids.stream().mapToInt(table::chainOf).max().orElseThrow()).isLessThan(16);
    }

    @Test
    void theNextLeaderKnowsWhoseTheReceiptsAre() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2, new Settings(null, 1, null, null, null)))) {
            for (String node : List.of("a-1", "a-2")) {
                cluster.save(node, new Ingest.Batch(node, 1, Edges.wrap(11, 12), "feed"));
            }
            cluster.world.runFor(5_000);
            Machine next = cluster.world.machine("a-1");
            List<Character> senders = next.call(() -> {
                Platform platform = next.platform();
                ReplicatedLog log = ReplicatedLog.takeOver(
                        platform,
                        cluster.nodes.get("a-1").membership(),
                        platform.scope(),
                        new LaneId(0, 0).receiptsKey(),
                        new ReplicatedLog.Rolling(1_000, 1 << 20),
                        _ -> {},
                        _ -> Optional.empty());
                Receipts receipts = new Receipts(
                        platform, cluster.nodes.get("a-1").membership().state().record(), log, _ -> {}, List.of());
                return Stream.of("a-1", "a-2")
                        .map(producer -> receipts.find(BatchId.of(producer, 1))
                                .orElseThrow()
                                .sender())
                        .toList();
            });
            assertThat(senders).containsOnly(BatchId.senderOf("feed"));
        }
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
            Machine spare = cluster.world.machine("a-2");
            spare.wipe();
            cluster.boot(spare);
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
                    .isEqualTo(ErrorCode.NOT_READY);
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
                    _ -> Optional.empty());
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
                    Receipts receipts = new Receipts(
                            platform, membership.state().record(), takeOver.apply("its receipts"), _ -> {}, List.of());
                    receipts.catchUpWith(lane, (_, _) -> {});
                    ofEachLeader.add(receipts.isComplete());
                    platform.scheduler().sleep(platform.tuning().ingest().idleReceiptsMillis);
                    receipts.saveIfDue(20, false);
                }
                return ofEachLeader;
            });
            assertThat(complete).containsExactly(false, false);
        }
    }

    /** The second writer brings them to its own site, and deletes the ledgers that the first is about to read. */
    @Test
    void aDeposedLeaderDoesNotTakeMovedReceiptsForLost() {
        try (Cluster cluster = new Cluster(2, Topologies.of(4, 1))) {
            BiFunction<String, ReplicatedLog.Placement, ReplicatedLog> takeOver = (node, placement) -> {
                Platform platform = cluster.world.machine(node).platform();
                return cluster.world
                        .machine(node)
                        .call(() -> ReplicatedLog.takeOver(
                                platform,
                                cluster.nodes.get(node).membership(),
                                platform.scope(),
                                "receipts",
                                new ReplicatedLog.Rolling(3_600_000, 1 << 20, placement),
                                _ -> {},
                                _ -> Optional.empty()));
            };
            Machine machine = cluster.world.machine("a-1");
            ReplicatedLog first = takeOver.apply("a-1", ReplicatedLog.Placement.AT_HOME);
            byte[] record = Receipts.encode(List.of(new ReceiptTable.Receipt(BatchId.of("p", 1), 0, 1, (char) 0, 1)));
            for (int copy = 0; copy < 2; copy++) {
                machine.call(() -> machine.platform().scheduler().await(first.append(1, record)));
            }
            ReplicatedLog deposed = takeOver.apply("a-1", ReplicatedLog.Placement.AT_HOME);
            takeOver.apply("d-1", ReplicatedLog.Placement.AT_HOME);
            cluster.world.runFor(10_000);

            ClusterRecord known = cluster.nodes.get("a-1").membership().state().record();
            assertThat(Cluster.failureOf(() ->
                            machine.call(() -> new Receipts(machine.platform(), known, deposed, _ -> {}, List.of()))))
                    .isEqualTo(ErrorCode.FENCED);
        }
    }

    @Test
    void noForgottenBatchIsDeniedHoweverManyProducersThereWere() {
        ForgottenBatches forgotten = new ForgottenBatches();
        List<Long> producers = new SplittableRandom(1).longs(200_000).boxed().toList();
        producers.forEach(producer -> forgotten.add(producer, producer >>> 54));
        ForgottenBatches read = new ForgottenBatches();
        read.addAll(forgotten.encode());
        assertThat(forgotten.encode()).hasSizeLessThan(1_200_000);
        assertThat(producers)
                .allMatch(producer -> read.mayInclude(producer, producer >>> 54))
                .noneMatch(producer -> read.mayInclude(producer, 1_024));
    }

    @Test
    void aLaneKnowsExactlyWhichSequencesItHasForgottenBesideAProducerWithRandomOnes() {
        SplittableRandom random = new SplittableRandom(1);
        ForgottenRuns forgotten = new ForgottenRuns(2);
        Set<Long> saved = new HashSet<>();
        List<Long> others = random.longs(100_000, 0, Long.MAX_VALUE).boxed().toList();
        for (long other : others) {
            long sequence = 2 * (other % 30_000);
            saved.add(sequence);
            forgotten.add(1, sequence);
            forgotten.add(2, other);
        }
        ForgottenRuns read = new ForgottenRuns(2);
        read.inexact.addAll(forgotten.inexact.encode());
        read.replaceWith(forgotten.encode());

        assertThat(forgotten.encode()).hasSizeLessThan(800_000);
        assertThat(others).allMatch(other -> read.mayInclude(2, other));
        assertThat(LongStream.range(0, 31_000).map(half -> 2 * half))
                .allMatch(sequence -> read.mayInclude(1, sequence) == saved.contains(sequence));
    }

    @Test
    void aForgottenReceiptWithoutASequenceIsCoveredByALaterOne() {
        ForgottenRuns forgotten = new ForgottenRuns(2);
        forgotten.add(1, BatchId.NO_SEQUENCE);
        forgotten.add(1, 900);
        assertThat(List.of(forgotten.mayInclude(1, 16), forgotten.mayInclude(1, 902)))
                .containsExactly(true, false);
    }

    /** No bounded memory can tell these from a new name or a new sequence, but the asker knows when it sent its batch. */
    @Test
    void aRecentBatchIsDeniedAfterAYearOfNewNamesAndRandomSequences() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 1, new Settings(null, 1, null, null, null)))) {
            SplittableRandom random = new SplittableRandom(1);
            long epoch = Settings.DEFAULT.epochAt(cluster.world.nowMillis() - 3 * HOUR_MILLIS);
            byte[] old = Receipts.encode(IntStream.range(0, 365 * 24 * 60 + 100_000)
                    .mapToObj(minute -> {
                        long sequence = minute < 100_000 ? random.nextLong(100, Long.MAX_VALUE) : 0;
                        BatchId id = BatchId.of(minute < 100_000 ? "random" : "run-" + minute, sequence);
                        return new ReceiptTable.Receipt(id, 0, epoch, (char) 0, sequence);
                    })
                    .toList());
            Machine machine = cluster.world.machine("a-1");
            machine.run(() -> {
                ReplicatedLog log = ReplicatedLog.takeOver(
                        machine.platform(),
                        cluster.nodes.get("a-1").membership(),
                        machine.platform().scope(),
                        new LaneId(0, 0).receiptsKey(),
                        new ReplicatedLog.Rolling(HOUR_MILLIS, 1 << 30),
                        _ -> {},
                        _ -> Optional.empty());
                machine.platform().scheduler().await(log.append(log.mark(), old));
            });
            cluster.boot(machine);
            cluster.world.runFor(20_000);

            Lanes lanes = cluster.nodes.get("a-1").lanes();
            for (Map.Entry<String, Long> batch :
                    Map.of("new", 0L, "random", 17L, "run-100000", 0L).entrySet()) {
                Ingest.Finding finding = machine.call(() -> lanes.find("a", batch.getKey(), batch.getValue()));
                assertThat(finding.fate()).isInstanceOf(Ingest.Unsaved.class);
                assertThat(cluster.world.nowMillis() - finding.unlistedThrough().orElseThrow())
                        .as("the age up to which %s is denied", batch)
                        .isBetween(HOUR_MILLIS - 1_000, HOUR_MILLIS + 30_000);
            }
            assertThat(Cluster.failureOf(() -> machine.call(() -> lanes.lookUp("a", "run-100000", 0, 0))))
                    .as("for an asker who does not know that")
                    .isEqualTo(ErrorCode.HISTORY_GONE);
        }
    }

    private static int fill(ReceiptTable table, String producer, long epoch) {
        return fill(table, producer, sequence -> BatchId.of(producer, sequence), epoch);
    }

    private static int fill(ReceiptTable table, String token, IntFunction<BatchId> ids, long epoch) {
        char sender = BatchId.senderOf(token);
        int sequence = 0;
        for (BatchId id = ids.apply(0); table.hasRoomFor(id, sender); id = ids.apply(++sequence)) {
            table.add(new ReceiptTable.Receipt(id, 0, epoch, sender, sequence));
        }
        return sequence;
    }
}
