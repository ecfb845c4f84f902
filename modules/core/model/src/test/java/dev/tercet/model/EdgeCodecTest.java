package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class EdgeCodecTest {
    private static final Homes HOMES = HomesTest.homes(1);
    private static final EdgeCodec CODEC = new EdgeCodec(HOMES);

    private record Edge(long smaller, long larger) {
        int edgeClass() {
            return HOMES.edgeClass(smaller, larger);
        }
    }

    @Property(tries = 400)
    void decodesTheDistinctEdgesOfTheChosenClassesInOrder(@ForAll long seed) {
        Random random = new Random(seed);
        Edges records = awkwardRecords(random, 13);
        long classes = random.nextBoolean() ? Sections.ALL : random.nextLong();
        List<Edge> expected = list(records).stream()
                .map(edge -> new Edge(Math.min(edge.smaller, edge.larger), Math.max(edge.smaller, edge.larger)))
                .filter(edge -> edge.smaller != edge.larger && (classes >>> edge.edgeClass() & 1) != 0)
                .distinct()
                .sorted(Comparator.comparing(Edge::edgeClass)
                        .thenComparing(Edge::smaller)
                        .thenComparing(Edge::larger))
                .toList();

        byte[] payload = CODEC.encode(records);

        assertThat(decode(payload, classes)).isEqualTo(expected);
        assertThat(decode(Sections.select(payload, classes), Sections.ALL)).isEqualTo(expected);
        assertThat(EdgeCodec.count(Sections.select(List.of(payload, payload), Sections.ALL), classes))
                .isEqualTo(2 * expected.size());
    }

    @Property(tries = 100)
    void orderDirectionAndRepeatsDoNotChangeTheBytes(@ForAll long seed) {
        Random random = new Random(seed);
        Edges records = awkwardRecords(random, 11);
        Edges turned = new Edges(0);
        list(records).reversed().forEach(edge -> turned.add(edge.larger, edge.smaller));
        turned.addAll(records);
        assertThat(CODEC.encode(turned)).isEqualTo(CODEC.encode(records));
    }

    @Property(tries = 20_000)
    void damageGivesCorruptOrValidEdges(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] payload = CODEC.encode(awkwardRecords(random, 8));
        for (int flips = 1 + random.nextInt(3); flips > 0 && payload.length > 0; flips--) {
            payload[random.nextInt(payload.length)] ^= (byte) (1 << random.nextInt(8));
        }
        try {
            assertThat(EdgeCodec.count(payload, Sections.ALL)).isBetween(0, payload.length);
            assertThat(decode(payload, Sections.ALL))
                    .allMatch(edge -> 0 < edge.smaller && edge.smaller < edge.larger && edge.larger <= Numbers.MAX);
        } catch (TercetException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
        }
    }

    @Test
    void aBodyThatIsCutShortOrFromTheFutureIsCorrupt() {
        byte[] payload = CODEC.encode(Edges.wrap(100, 1_000_000, 101, 19, 150, 1_234_567_890_123L));
        byte[] body = Arrays.copyOfRange(payload, Sections.HEADER_BYTES, payload.length);
        for (int length = 0; length < body.length; length++) {
            byte[] cut = Sections.of(0, body, length);
            assertThatThrownBy(() -> decode(cut, Sections.ALL)).hasMessageContaining("damaged");
        }
        payload[Sections.HEADER_BYTES] += 2;
        assertThatThrownBy(() -> decode(payload, Sections.ALL)).hasMessageContaining("version 3");
    }

    @Test
    void eachSectionKeepsTheDateOfItsBatch() {
        List<Integer> dates = List.of(30_000_001, Dates.NONE, EdgeCodec.AT_STAMP);
        byte[] payload = Sections.select(
                dates.stream()
                        .map(date -> CODEC.encode(Edges.wrap(100, 1_000_000), date))
                        .toList(),
                Sections.ALL);
        List<Integer> found = new ArrayList<>();

        EdgeCodec.forEachByDate(payload, Sections.ALL, date -> (_, _, _) -> found.add(date));

        assertThat(found).isEqualTo(dates);
        assertThat(HexFormat.of().formatHex(payload))
                .isEqualTo("000000000f12cc0287931f64004071073d020000" + "000000000b113cc80080e20e7a040000"
                        + "000000000c12040e3200a0b8831e010000");
    }

    @Test
    void theFormatDoesNotDrift() {
        assertThat(HexFormat.of().formatHex(CODEC.encode(Edges.wrap(100, 1_000_000, 101, 19, 201, 650))))
                .isEqualTo("000000000f2158cc0300881e520a000000db410f100000000a1144920140121c010000");
    }

    @Test
    void refusesNumbersOutOfRange() {
        for (long number : new long[] {0, -1, Numbers.MAX + 1, Long.MIN_VALUE, Long.MAX_VALUE}) {
            assertThatThrownBy(() -> CODEC.encode(Edges.wrap(1, 2, 5, number))).hasMessageContaining("record 2");
        }
    }

    @Test
    void carrierLikeBatchesTakeAboutSixBytesAnEdge() {
        EdgeCodec codec = new EdgeCodec(new Homes(Topology.halvard(), 1));
        Random random = new Random(1);
        Edges records = new Edges(0);
        for (int i = 0; i < 20_000; i++) {
            long prefix = random.nextInt(10) > 0 ? 47 : List.of(34, 12, 15, 65).get(random.nextInt(4));
            long callee = i % 20 == 0
                    ? 1 + random.nextLong(Numbers.MAX)
                    : prefix * 1_000_000_000 + random.nextInt(1_000_000_000);
            records.add(47_000_000_000L + random.nextInt(1_000_000_000), callee);
        }
        assertThat(codec.encode(records).length / 20_000.0).isLessThan(6.3);
        assertThat(codec.encode(Edges.wrap(47_123_456_789L, 47_987_654_321L))).hasSizeLessThanOrEqualTo(24);
        assertThat(codec.encode(Edges.wrap(7, 7))).isEmpty();
    }

    /** Clusters, stars, extremes and numbers of every magnitude. */
    private static Edges awkwardRecords(Random random, int maxSizeBits) {
        long[] centres = random.longs(1 + random.nextInt(4), 0, 1L << 51)
                .map(centre -> centre >>> random.nextInt(3) * random.nextInt(25))
                .toArray();
        int spreadBits = random.nextInt(51);
        long[] ends = new long[2 * random.nextInt(1 << random.nextInt(maxSizeBits + 1))];
        for (int i = 0; i < ends.length; i++) {
            int bits = random.nextInt(8) == 0 ? random.nextInt(51) : random.nextInt(8) == 0 ? 0 : spreadBits;
            ends[i] = Math.clamp(
                    centres[random.nextInt(centres.length)] + random.nextLong(-(1L << bits), 1L << bits),
                    1,
                    Numbers.MAX);
        }
        return Edges.wrap(ends);
    }

    private static List<Edge> decode(byte[] payload, long classes) {
        Edges edges = new Edges(0);
        EdgeCodec.decode(payload, classes, edges);
        return list(edges);
    }

    private static List<Edge> list(Edges edges) {
        return IntStream.range(0, edges.size())
                .mapToObj(i -> new Edge(edges.first(i), edges.second(i)))
                .toList();
    }
}
