package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.tuning.AdmissionTuning;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochLimitTest {
    private static final AdmissionTuning TUNING = Tuning.from(Draw.SHIPPED).admission();

    /** As an outage begins, an idle lane takes millions of records at once. Even batches go to the same lane. */
    @Test
    void largeBatchesThatComeTogetherAreSpreadOverEpochs() {
        try (Cluster cluster = withManyThreads()) {
            cluster.world.runFor(12_000);
            cluster.world.cutSite(2);
            cluster.world.runFor(8_000);
            List<CompletableFuture<Ingest.Receipt>> sent = LongStream.rangeClosed(1, 6)
                    .mapToObj(number -> cluster.send("a-1", batch(2 * number, 350_000)))
                    .toList();
            assertThat(sent.stream()
                            .collect(Collectors.groupingBy(
                                    receipt -> cluster.world.await(receipt).stamp(), Collectors.counting()))
                            .values())
                    .containsExactly(2L, 2L, 2L);
        }
    }

    /** An epoch of this cluster is long enough for a takeover. */
    @Test
    void aNewLeaderDoesNotFillItsLanesShareOfAnEpochAgain() {
        try (Cluster cluster = withManyThreads(Topologies.of(3, 2, new Settings(2_000, 1, null, null, null)))) {
            cluster.world.runFor(12_000);
            cluster.world.cutSite(2);
            cluster.world.runFor(8_000);
            String leader = cluster.leaderOf(0, "p");
            String other = leader.equals("a-1") ? "a-2" : "a-1";
            cluster.world.runFor(2_050 - cluster.world.nowMillis() % 2_000);

            long first = cluster.save(other, batch(1, 600_000));
            cluster.world.machine(leader).kill();

            assertThat(cluster.save(other, batch(2, 600_000))).isGreaterThan(first);
        }
    }

    /** Stamps are coarse here, so a lane whose place on the rota is in the middle of a step has to seal early. */
    @Test
    void oneSmallHeapMakesTheLanesTakeTheLargestBatchesOneAfterAnother() {
        try (Cluster cluster = withManyThreads()) {
            Machine small = cluster.world.machine("c-2");
            small.kill();
            small.setHeapBytes(512 << 20);
            cluster.boot(small);
            cluster.world.runFor(12_000);
            cluster.world.cutSite(2);
            cluster.world.runFor(8_000);
            List<String> nodes = List.of("a-1", "a-2", "b-1", "b-2");
            List<CompletableFuture<Ingest.Receipt>> sent = nodes.stream()
                    .map(node -> cluster.send(node, new Ingest.Batch(null, 0, records(7, Ingest.MAX_RECORDS))))
                    .toList();
            assertThat(sent.stream().map(receipt -> cluster.world.await(receipt).stamp()))
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @CsvSource({"1250000, 10", "2000000, 2", "2000000, 3", "7300000, 10", "9999999, 10", "30000000, 64"})
    void theSharesFitTheBudgetAndEveryLaneSoonHasRoomForTheLargestBatch(long records, int lanes) {
        List<EpochLimit> limits = IntStream.range(0, lanes)
                .mapToObj(lane -> new EpochLimit(TUNING, 8, lane, () -> new EpochLimit.Budget(records, lanes)))
                .toList();
        for (long first = 7; first < 107; first++) {
            long epoch = first;
            assertThat(limits.stream().mapToLong(limit -> limit.records(epoch)).sum())
                    .isBetween(records - lanes, records);
            assertThat(limits)
                    .allMatch(limit -> limit.hasRoom(epoch, 10_000))
                    .allMatch(limit -> LongStream.range(epoch, epoch + lanes)
                            .anyMatch(later -> limit.hasRoom(later, Ingest.MAX_RECORDS)));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1000000", "8, 1000000", "32, 4000000"})
    void withLargeHeapsTheLimitGrowsWithThePartsAndStartsAfreshInEachEpoch(int parts, int records) {
        EpochLimit limit = new EpochLimit(TUNING, parts, 0, () -> new EpochLimit.Budget(100_000_000, 10));
        limit.add(7, records - 1);
        assertThat(limit.hasRoom(7, 1)).isTrue();
        assertThat(limit.hasRoom(7, 2)).isFalse();

        assertThat(limit.hasRoom(8, Ingest.MAX_RECORDS)).isTrue();
        limit.add(8, 1);
        assertThat(limit.hasRoom(8, records - 1)).isTrue();
    }

    /** Such nodes are trusted most as an outage begins, so that only the epochs hold their batches back. */
    private static Cluster withManyThreads() {
        return withManyThreads(Topologies.of(3, 2));
    }

    private static Cluster withManyThreads(Topology topology) {
        Cluster cluster = new Cluster(1, topology);
        cluster.world.machines().forEach(Machine::kill);
        cluster.world.machines().forEach(machine -> machine.setThreads(16));
        cluster.world.machines().forEach(cluster::boot);
        cluster.awaitFresh();
        return cluster;
    }

    private static Ingest.Batch batch(long number, int records) {
        return new Ingest.Batch("p", number, records(number, records));
    }

    /** All records but one are self-calls, which keeps the test cheap. */
    private static Edges records(long number, int records) {
        long[] ends = new long[2 * records];
        Arrays.fill(ends, number);
        ends[1] = 1_000_000_000;
        return Edges.wrap(ends);
    }
}
