package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.log.Loss;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetsTest {
    private static final String TOPIC = "calls";
    private static final String OWNER = "source";

    @Test
    void aBatchIsSavedOnlyFromWhereItsOffsetsAre() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            long stamp = cluster.save("a-1", batch(1, null, "1"));
            cluster.world.runFor(1_000);
            assertThat(cluster.save("a-2", batch(1, null, "1"))).isEqualTo(stamp);
            assertThat(Cluster.failureOf(() -> cluster.save("a-2", batch(2, null, "2"))))
                    .isEqualTo(ErrorCode.CONFLICT);
            long later = cluster.save("a-2", batch(3, "1", "3"));
            assertThat(Cluster.failureOf(() -> cluster.save("a-1", batch(1, null, "1"))))
                    .isEqualTo(ErrorCode.CONFLICT);

            assertThat(offsetsAt(cluster, "c-1").offsets())
                    .containsExactly(new Offsets.Entry("a", "g", 0, "3", later, OWNER));
            cluster.awaitFresh();
            assertThat(cluster.readers.get("b-1").batches).containsOnlyKeys(1L, 3L);
        }
    }

    @Test
    void thePartitionsOfABatchMoveTogetherAndShareALane() {
        try (Cluster cluster = new Cluster(2, Topologies.of(3, 2))) {
            cluster.save("a-1", batch(1, null, "1"));
            Offsets.Move stale = new Offsets.Move(0, null, "2");
            assertThat(Cluster.failureOf(() -> cluster.save("a-1", batch(2, new Offsets.Move(2, null, "2"), stale))))
                    .isEqualTo(ErrorCode.CONFLICT);
            assertThat(Cluster.failureOf(() -> cluster.save("a-1", batch(2, new Offsets.Move(1, null, "2"), stale))))
                    .isEqualTo(ErrorCode.BAD_REQUEST);
            assertThat(offsetsAt(cluster, "a-1").offsets()).hasSize(1);
        }
    }

    /** Two senders race for each step, while the lane's leader loses power at any moment. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachStepIsSavedOnceThroughFailovers(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        try (Cluster cluster = new Cluster(seed, Topologies.of(3, 2))) {
            List<Long> winners = new ArrayList<>();
            String offset = null;
            for (long number = 2; number <= 24; number += 2) {
                List<CompletableFuture<?>> attempts = List.of(
                        cluster.send("a-1", batch(number, offset, Long.toString(number))),
                        cluster.send("a-2", batch(number + 1, offset, Long.toString(number + 1))));
                cluster.world.runFor(random.nextLong(120));
                if (number % 4 == 0) {
                    Machine leader = cluster.world.machine(cluster.leaderOf(0, TOPIC));
                    leader.losePower();
                    cluster.world.runFor(8_000);
                    cluster.boot(leader);
                    cluster.awaitRedundant();
                } else {
                    cluster.world.runUntil(() -> attempts.stream().allMatch(CompletableFuture::isDone), 10_000);
                }
                offset = offsetsAt(cluster, "a-1").offsets().getFirst().offset();
                winners.add(Long.valueOf(offset));
            }
            cluster.awaitFresh();
            assertThat(cluster.readers.get("b-1").batches)
                    .containsOnlyKeys(winners)
                    .hasSizeGreaterThanOrEqualTo(6)
                    .allSatisfy((_, sightings) -> assertThat(sightings).hasSize(1));
        }
    }

    /** The engine's YearTest keeps one for longer than any receipt. */
    @Test
    void anOffsetOutlivesItsBatchAndARestartOfAllNodes() {
        try (Cluster cluster = new Cluster(3, Topologies.of(3, 1))) {
            long stamp = cluster.save("a-1", batch(1, null, "1"));
            cluster.world.runFor(90_000);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.machines().forEach(cluster::boot);
            cluster.awaitFresh();
            cluster.awaitRedundant();
            assertThat(offsetsAt(cluster, "a-1").offsets())
                    .containsExactly(new Offsets.Entry("a", "g", 0, "1", stamp, OWNER));
        }
    }

    @Test
    void thePartnerOfAnAbsentSiteTellsItsOffsets() {
        try (Cluster cluster = new Cluster(4, Topologies.of(3, 2))) {
            long stamp = cluster.save("a-1", batch(1, null, "1"));
            List.of("a-1", "a-2").forEach(node -> cluster.world.machine(node).losePower());
            assertThat(offsetsAt(cluster, "b-1").unheard()).containsExactly("a");
            cluster.world.runFor(60_000);
            assertThat(offsetsAt(cluster, "b-1"))
                    .isEqualTo(new Offsets(
                            "b",
                            2,
                            List.of(new Offsets.Entry("a", "g", 0, "1", stamp, OWNER)),
                            List.of(),
                            OWNER,
                            List.of()));
        }
    }

    @Test
    void theOffsetOfABatchThatWasGivenUpIsVoid() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1))) {
            cluster.save("a-1", batch(1, null, "1"));
            cluster.world.runFor(5_000);
            long stamp = cluster.save("a-1", batch(2, "1", "2"));
            cluster.world.runFor(5_000);
            Platform platform = cluster.world.machine("a-1").platform();
            Membership membership = cluster.nodes.get("a-1").membership();
            long epoch = membership.state().record().settings().epochAt(stamp);
            List<OffsetTable.Kept> left = cluster.world.machine("a-1").call(() -> {
                ReplicatedLog log = ReplicatedLog.takeOver(
                        platform,
                        membership,
                        platform.scope(),
                        new LaneId(0, BatchId.laneOf(TOPIC, 0, 2)).receiptsKey(),
                        new ReplicatedLog.Rolling(1_000, 1 << 20),
                        _ -> {},
                        _ -> Optional.empty());
                List<Loss> losses = List.of(new Loss(epoch - 1, epoch, false, List.of()));
                return new Receipts(platform, membership.state().record(), log, _ -> {}, losses).offsets.in(TOPIC);
            });
            assertThat(left).extracting(OffsetTable.Kept::offset).containsExactly("1");
        }
    }

    @Test
    void aClusterThatIsNotFinalizedKeepsNone() {
        try (Cluster cluster = new Cluster(6, Topologies.of(3, 1))) {
            ClusterState state = cluster.nodes.get("a-1").membership().state();
            state.learn(state.record().inFormat(Offsets.FORMAT - 1));
            assertThatThrownBy(() -> cluster.save("a-1", batch(1, null, "1"))).hasMessageContaining("finalized");
            assertThatThrownBy(() -> offsetsAt(cluster, "a-1")).hasMessageContaining("finalized");
        }
    }

    @Test
    void aNameWithAllTheOffsetsThatItMayKeepForgetsOnlyItsOwn() {
        OffsetTable table = new OffsetTable(2, 6);
        table.confirmed(advance("other", new Offsets.Move(7, null, "1")), 0, 1);
        for (int partition : new int[] {0, 1, 0, 2}) {
            Offsets.Advance advance = advance(OWNER, new Offsets.Move(partition, null, "1"));
            table.checkRoomFor(advance);
            table.confirmed(advance, 0, 1);
        }
        assertThat(table.in(TOPIC)).extracting(kept -> kept.key().partition()).containsExactly(7, 0, 2);
    }

    @Test
    void anOldOffsetKeepsNoHashOfItsRecords() {
        OffsetTable table = new OffsetTable(2, 6);
        table.confirmed(advance(OWNER, new Offsets.Move(0, null, "1")), 77, 1);
        table.confirmed(advance(OWNER, new Offsets.Move(1, null, "1")), 88, 5);
        table.forgetContentsBelow(5);
        assertThat(table.in(TOPIC)).extracting(OffsetTable.Kept::content).containsExactly(null, 88L);
        assertThat(table.check(advance(OWNER, new Offsets.Move(0, null, "1")), 77))
                .hasValue(1);
    }

    @Test
    void greedyNamesLeaveRoomForOthers() {
        OffsetTable table = new OffsetTable(100, 300);
        for (String name : List.of("a", "b", "c", "d")) {
            try {
                for (int partition = 0; partition < 100; partition++) {
                    table.checkRoomFor(advance(name, new Offsets.Move(partition, null, "1")));
                    table.confirmed(advance(name, new Offsets.Move(partition, null, "1")), 0, 1);
                }
            } catch (TercetException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.BUFFERS_FULL);
            }
        }
        assertThat(table.in(TOPIC)).hasSizeBetween(250, 295);
        table.checkRoomFor(advance(OWNER, new Offsets.Move(0, null, "1")));
        table.checkRoomFor(advance("d", new Offsets.Move(0, "1", "2")));
    }

    @Test
    void anotherNameMovesOnlyAnOffsetOfItsOwn() {
        try (Cluster cluster = new Cluster(7, Topologies.of(3, 1))) {
            cluster.save("a-1", batch(1, null, "1"));
            assertThat(Cluster.failureOf(() -> cluster.save("a-1", batch(2, "other", new Offsets.Move(0, "5", "9")))))
                    .isEqualTo(ErrorCode.CONFLICT);
            cluster.save("a-1", batch(2, "other", new Offsets.Move(0, "1", "9")));
            cluster.world.runFor(90_000);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.machines().forEach(cluster::boot);
            cluster.awaitFresh();
            cluster.awaitRedundant();

            Offsets seen = offsetsAt(cluster, "a-1");
            assertThat(seen.offsets()).extracting(Offsets.Entry::offset).containsExactly("1");
            assertThat(seen.others()).extracting(Offsets.Entry::owner).containsExactly("other");
            cluster.save("a-1", batch(3, "1", "2"));
        }
    }

    @Test
    void anOffsetOfFormat11StandsForEveryNameThatHasNoneYet() {
        try (Cluster cluster = new Cluster(8, Topologies.of(3, 1))) {
            ClusterState state = cluster.nodes.get("a-1").membership().state();
            state.learn(state.record().inFormat(Offsets.FORMAT));
            long stamp = cluster.save("a-1", batch(1, null, "1"));
            cluster.save("a-1", batch(2, new Offsets.Move(2, null, "half a pair: \ud83d")));
            assertThat(offsetsAt(cluster, "a-1").asker()).isNull();

            state.learn(state.record().inFormat(Offsets.OWNERS_FORMAT));
            cluster.save("a-1", batch(3, "other", new Offsets.Move(0, "1", "9")));
            assertThat(offsetsAt(cluster, "a-1").offsets())
                    .containsExactly(new Offsets.Entry("a", "g", 0, "1", stamp, null));
            assertThat(cluster.save("a-1", batch(1, null, "1"))).isEqualTo(stamp);
            assertThat(Cluster.failureOf(() -> cluster.save("a-1", batch(4, null, "2"))))
                    .isEqualTo(ErrorCode.CONFLICT);
            cluster.save("a-1", batch(4, "1", "2"));
        }
    }

    @Test
    void aResendIsKnownAtEveryNodeAndOtherRecordsAreNone() {
        try (Cluster cluster = new Cluster(9, Topologies.of(3, 2))) {
            cluster.save("a-1", batch(1, null, "1"));
            cluster.save("a-1", Cluster.batch("p", 5, 3));
            for (String node : List.of("a-1", "a-2")) {
                Lanes lanes = cluster.nodes.get(node).lanes();
                assertThat(List.of(
                                batch(1, null, "1"),
                                Cluster.batch("p", 5, 3),
                                batch(2, "1", "2"),
                                Cluster.batch("p", 6, 3)))
                        .map(batch -> cluster.world.machine(node).call(() -> lanes.isResend(batch, 0)))
                        .containsExactly(true, true, false, false);
            }
            assertThat(Cluster.failureOf(() -> cluster.save("a-1", batch(2, null, "1"))))
                    .isEqualTo(ErrorCode.CONFLICT);
        }
    }

    /** These texts do not compress, and each would stay in the log of receipts for two hours. */
    @Test
    void aNameWhoseOffsetsWouldFillTheDisksIsRefusedAndOthersAreNot() {
        try (Cluster cluster = new Cluster(10, Topologies.of(3, 1))) {
            SplittableRandom random = new SplittableRandom(10);
            ErrorCode refusal = null;
            for (int turn = 0; turn < 300 && refusal == null; turn++) {
                int first = 2_000 * turn;
                Offsets.Move[] moves = IntStream.range(0, Offsets.MAX_MOVES)
                        .mapToObj(i -> new Offsets.Move(first + 2 * i, null, noise(random)))
                        .toArray(Offsets.Move[]::new);
                try {
                    cluster.save("a-1", batch(1 + turn, "greedy", moves));
                    cluster.world.runFor(100);
                } catch (TercetException e) {
                    refusal = e.code();
                }
            }
            assertThat(refusal).isEqualTo(ErrorCode.BUFFERS_FULL);
            cluster.save("a-1", batch(1_000, null, "1"));
        }
    }

    @Test
    void longAnswersWaitForEachOtherAndShortOnesDoNot() {
        try (Cluster cluster = new Cluster(11, Topologies.of(3, 1))) {
            for (int first = 0; first < 20_000; first += 2_000) {
                int from = first;
                cluster.save(
                        "a-1",
                        batch(
                                1 + first,
                                IntStream.range(0, Offsets.MAX_MOVES)
                                        .mapToObj(i -> new Offsets.Move(from + 2 * i, null, "1"))
                                        .toArray(Offsets.Move[]::new)));
            }
            Lanes lanes = cluster.nodes.get("a-1").lanes();
            Scope scope = cluster.world.machine("a-1").platform().scope();
            List<CompletableFuture<Offsets>> floods = IntStream.range(0, 30)
                    .mapToObj(_ -> scope.async(() -> lanes.offsetsIn(TOPIC, OWNER)))
                    .toList();
            CompletableFuture<Offsets> other = scope.async(() -> lanes.offsetsIn("texts", OWNER));
            cluster.world.runFor(1_500);
            assertThat(other).isCompleted();
            assertThat(floods).filteredOn(CompletableFuture::isDone).hasSizeBetween(1, 16);
        }
    }

    private static String noise(SplittableRandom random) {
        return random.ints(Offsets.MAX_LENGTH, '0', '~')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    private static Offsets.Advance advance(String owner, Offsets.Move... moves) {
        return new Offsets.Advance(TOPIC, "g", List.of(moves), owner);
    }

    private static Ingest.Batch batch(long number, String from, String to) {
        return batch(number, new Offsets.Move(0, from, to));
    }

    private static Ingest.Batch batch(long number, Offsets.Move... moves) {
        return batch(number, OWNER, moves);
    }

    private static Ingest.Batch batch(long number, String owner, Offsets.Move... moves) {
        return Cluster.batch(null, number, 3).moving(new Offsets.Head(advance(owner, moves), List.of()));
    }

    private static Offsets offsetsAt(Cluster cluster, String node) {
        return cluster.world
                .machine(node)
                .call(() -> cluster.nodes.get(node).lanes().offsetsIn(TOPIC, OWNER));
    }
}
