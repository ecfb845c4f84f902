package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Share;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Build;
import dev.tercet.model.Dates;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.Homes;
import dev.tercet.model.Regions;
import dev.tercet.model.Sections;
import dev.tercet.model.SmallHeap;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DealerTest {
    private static final int PARTS = 8;
    private static final long WITHIN_A = 1L << Regions.edgeClass(0, 0);
    private static final long WITHIN_B = 1L << Regions.edgeClass(1, 1);

    private final Topology topology = Topologies.of(2, 1);
    private final World world = new World(1, topology);
    private final Machine machine = world.machine("a-1");
    private final Grouping grouping = Grouping.ofParts(new Sharding(7, 2 * PARTS), PARTS);
    private final Dealer dealer = new Dealer(machine.boot(), grouping);
    private final EdgeCodec codec = new EdgeCodec(new Homes(topology, 7));

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void eachRecordGoesToThePartOfItsSmallerNumberAndToNoOther() {
        Random random = new Random(1);
        Edges records = new Edges(0);
        IntStream.range(0, 500).forEach(i -> records.add(1_500_000 + i, random.nextLong(1_000_000, 1_500_000)));
        byte[] payload = codec.encode(records);

        for (int part = 0; part < PARTS; part++) {
            int own = part;
            assertThat(pairs(read(deal(0, 5, payload, WITHIN_A, part)).records(0)))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(pairs(records).stream()
                            .filter(pair -> grouping.groupOf(pair.getFirst()) == own)
                            .toList());
        }
    }

    @Test
    void roundsAreLargeOnlyWithLargeHeapsAndFromFormat11() {
        Edges records = new Edges(0);
        IntStream.range(0, 500).forEach(i -> records.add(1_000_001, 1_000_002 + i));
        int part = grouping.groupOf(1_000_001);
        List<byte[]> large = deal(0, 5, codec.encode(records), WITHIN_A, part);
        List<byte[]> small = deal(1, 5, fromSmallHeap(records), WITHIN_A, part);

        assertThat(new Shares(large, grouping, 0, 11).allowsLargeRounds()).isTrue();
        assertThat(List.of(
                        new Shares(large, grouping, 0, 10),
                        new Shares(small, grouping, 0, 11),
                        new Shares(List.of(large.getFirst(), small.getFirst()), grouping, 0, 11)))
                .noneMatch(Shares::allowsLargeRounds);
    }

    /** Two lanes bring one subscriber's records, so one part has them all. */
    @Test
    void allPartsTakeAsManyPassesAsTheBusiestNeedsAndEachRecordIsInOne() {
        Grouping cramped = new Grouping(grouping.sharding(), PARTS, 6, 24, 2_000);
        List<Edges> lanes = List.of(new Edges(0), new Edges(0));
        IntStream.range(0, 500).forEach(i -> lanes.get(i < 130 ? 0 : 1).add(1_000_001, 1_000_002 + i));
        Edges taken = new Edges(0);

        for (int part = 0; part < PARTS; part++) {
            List<byte[]> shares = List.of(
                    deal(0, 5, fromSmallHeap(lanes.get(0)), WITHIN_A, part).getFirst(),
                    deal(1, 5, fromSmallHeap(lanes.get(1)), WITHIN_A, part).getFirst());
            Shares dealt = new Shares(shares, cramped, 0, Build.FORMAT);
            int passes = dealt.passes();
            assertThat(passes).isEqualTo(Math.ceilDiv(500, cramped.passRecords()));
            for (int pass = 0; pass < passes; pass++) {
                Edges records = dealt.records(pass);
                assertThat(records.size()).isLessThanOrEqualTo(cramped.passRecords());
                taken.addAll(records);
            }
        }
        assertThat(new Shares(deal(0, 6, codec.encode(lanes.get(1)), WITHIN_A, 0), cramped, 0, Build.FORMAT).passes())
                .as("with large heaps")
                .isEqualTo(Math.ceilDiv(370, 4 * cramped.passRecords()));
        assertThat(pairs(taken))
                .isEqualTo(lanes.stream().flatMap(lane -> pairs(lane).stream()).toList());
    }

    /** Otherwise some parts would wait for messages that the others never send. */
    @Test
    void everyPartGetsAShareOrNoneDoes() {
        byte[] one = codec.encode(Edges.wrap(1_000_001, 1_000_002));
        List<Erasure> erasures = List.of(new Erasure(1_000_001, 3));

        for (int part = 0; part < PARTS; part++) {
            assertThat(deal(0, 5, one, WITHIN_A, part)).hasSize(1);
            assertThat(deal(0, 5, one, WITHIN_B, part)).isEmpty();
            assertThat(read(deal(0, 6, Erasure.encode(erasures), WITHIN_B, part))
                            .erasures())
                    .isEqualTo(erasures);
        }
    }

    @Test
    void whatItRemembersOfOneLaneOrEpochIsNotGivenForAnother() {
        int part = grouping.groupOf(1_000_001);
        for (int i = 0; i < 4; i++) {
            byte[] payload = codec.encode(Edges.wrap(1_000_001, 1_000_002 + i));
            assertThat(pairs(read(deal(i % 2, 5 + i / 2, payload, WITHIN_A, part))
                            .records(0)))
                    .containsExactly(List.of(1_000_001L, 1_000_002L + i));
        }
    }

    @Test
    void passesTakeTheRecordsOfAllLanesByDateAndNoCallIsLaterThanItsStamp() {
        int now = 30_000_000;
        int part = grouping.groupOf(1_000_001);
        List<Integer> dates = List.of(EdgeCodec.AT_STAMP, now - 5, now + 8, Dates.NONE, now - 9, now - 5);
        List<byte[]> batches = IntStream.range(0, dates.size())
                .mapToObj(i -> codec.encode(Edges.wrap(1_000_001, 1_000_002 + i), dates.get(i)))
                .toList();
        for (int some = 0; some < PARTS; some++) {
            List<byte[]> shares =
                    new ArrayList<>(deal(0, 5, Sections.select(batches.subList(0, 3), Sections.ALL), WITHIN_A, some));
            shares.addAll(deal(1, 5, Sections.select(batches.subList(3, 6), Sections.ALL), WITHIN_A, some));
            Shares dealt = new Shares(shares, grouping, Dates.stampOf(now) + 59_999, Build.FORMAT);
            List<List<Long>> taken = new ArrayList<>();
            dealt.forEach(0, (_, larger, date) -> taken.add(List.of(larger - 1_000_002, (long) date)));

            assertThat(List.of(dealt.earliestDate(), dealt.latestDate())).containsExactly(Dates.NONE, Dates.live(now));
            assertThat(taken)
                    .isEqualTo(
                            some != part
                                    ? List.of()
                                    : List.of(
                                            List.of(3L, 0L),
                                            List.of(4L, now - 9L),
                                            List.of(1L, now - 5L),
                                            List.of(5L, now - 5L),
                                            List.of(2L, (long) now),
                                            List.of(0L, (long) Dates.live(now))));
        }
    }

    private Shares read(List<byte[]> shares) {
        return new Shares(shares, grouping, 0, Build.FORMAT);
    }

    private byte[] fromSmallHeap(Edges records) {
        return Sections.select(List.of(codec.encode(records), SmallHeap.section()), Sections.ALL);
    }

    private List<byte[]> deal(int site, long epoch, byte[] payload, long classes, int part) {
        Chunk chunk = new Chunk(epoch, List.of(new Chunk.Item(epoch, payload)));
        return machine.call(() -> dealer.deal(FeedId.lane(site, 0), chunk, new Share(classes, part))).items().stream()
                .map(Chunk.Item::payload)
                .toList();
    }

    private static List<List<Long>> pairs(Edges edges) {
        return IntStream.range(0, edges.size())
                .mapToObj(i ->
                        List.of(Math.min(edges.first(i), edges.second(i)), Math.max(edges.first(i), edges.second(i))))
                .toList();
    }
}
