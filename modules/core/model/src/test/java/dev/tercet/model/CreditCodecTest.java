package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CreditCodecTest {
    private static final int PARTS = 3;
    private static final long SEED = 7;

    private final Homes homes = new Homes(Topology.halvard(), SEED);
    private final CreditCodec codec = new CreditCodec(homes, SEED, PARTS);
    private final CreditCodec onePart = new CreditCodec(homes, SEED, 1);

    @Property(tries = 50)
    void eachTallyGetsItsOwnRowsAndTheTotals(
            @ForAll long seed,
            @ForAll @IntRange(max = 3000) int size,
            @ForAll @IntRange(min = 10, max = 11) int format) {
        // The same seed gives the same subscribers, so that rows of different parts meet.
        List<Columns> arrivals = List.of(random(seed, size, 1), random(seed, size / 2, 1));
        List<Columns> departures = List.of(random(seed, size / 3, -1), random(seed + 1, size, -1));
        List<List<byte[]>> shares = IntStream.range(0, 2)
                .mapToObj(part -> codec.split(
                        arrivals.get(part).credits(), departures.get(part).credits()))
                .toList();
        for (int index = 0; index < PARTS; index++) {
            byte[] sum =
                    codec.sum(List.of(shares.get(0).get(index), shares.get(1).get(index)), format);
            for (int region = 0; region < homes.regions(); region++) {
                Sums expected = new Sums();
                for (int part = 0; part < 2; part++) {
                    expect(expected, arrivals.get(part), region, index);
                    expect(expected, departures.get(part), region, index);
                }
                Sums actual = new Sums();
                CreditCodec.decode(Sections.select(sum, 1L << region), region, actual);
                assertThat(actual.rows).isEqualTo(expected.rows);
            }
        }
    }

    @Test
    void neitherTheOrderOfRowsNorWhoFoundThemMatters() {
        byte[] whole = share(Credits.of(3, 2, new long[] {5, 9}, new long[] {1, 8}, new int[] {4, 0}));
        byte[] some = share(Credits.of(1, 2, new long[] {9, 7, 5}, new long[] {6, 0, 1}, new int[] {0, 0, 4}));
        byte[] rest = share(Credits.of(2, 0, new long[] {9}, new long[] {2}, new int[] {0}));
        assertThat(onePart.sum(List.of(some, new byte[0], rest)))
                .isEqualTo(onePart.sum(List.of(rest, some)))
                .isEqualTo(onePart.sum(List.of(whole)));
        assertThat(onePart.sum(List.of(some, rest), 10)).isEqualTo(whole);
    }

    @Test
    void aShareThatIsTooLargeToStayLooseAddsUpWithTheOthers() {
        CreditRows repeated = new CreditRows(1 << 20);
        IntStream.range(0, 600_000).forEach(i -> repeated.add(1 + i % 1_000, 1, 0));
        CreditRows summed = new CreditRows(1 << 20);
        IntStream.rangeClosed(1, 1_000).forEach(subscriber -> summed.add(subscriber, 600, 0));
        byte[] packed = firstShare(new Credits(1, 1, 1, List.of(repeated)));
        byte[] loose = firstShare(new Credits(1, 1, 1, List.of(summed)));

        assertThat(packed.length).isLessThan(loose.length);
        assertThat(codec.sum(List.of(packed, loose)))
                .isEqualTo(codec.sum(List.of(loose, loose)))
                .isEqualTo(codec.sum(List.of(packed, packed)));
    }

    @Test
    void aLooseShareHasItsRowsAsWords() {
        Credits credits = Credits.of(1, 0, new long[] {47_000_000_001L}, new long[] {2}, new int[] {3});
        byte[] share = codec.split(credits, Credits.NONE).get(Numbers.part(47_000_000_001L, SEED, PARTS));
        assertThat(HexFormat.of().formatHex(Sections.select(share, 1)))
                .isEqualTo("000000000c" + "04020008" + "234080c55abc0200");
    }

    @Test
    void sharesAreComparedByTheirSumsAndNotByTheirBytes() {
        long[] subscribers = LongStream.range(47_000_000_001L, 47_000_000_041L).toArray();
        long[] reversed = LongStream.of(subscribers)
                .map(one -> subscribers[0] + subscribers[39] - one)
                .toArray();

        assertThat(share(subscribers, 2)).isNotEqualTo(share(reversed, 2));
        assertThat(codec.haveSameSum(share(subscribers, 2), share(reversed, 2))).isTrue();
        assertThat(codec.haveSameSum(share(subscribers, 2), share(reversed, 3))).isFalse();
        assertThat(codec.haveSameSum(share(subscribers, 2), new byte[0])).isFalse();
    }

    private byte[] share(long[] subscribers, long closedEach) {
        long[] closed = LongStream.of(subscribers).map(_ -> closedEach).toArray();
        return codec.split(Credits.of(1, 0, subscribers, closed, new int[subscribers.length]), Credits.NONE)
                .getFirst();
    }

    @Test
    void theFormatDoesNotDrift() {
        Credits arrivals = Credits.of(
                9, 300, new long[] {47_000_000_001L, 34_000_000_002L, 5}, new long[] {1, 200, 0}, new int[] {0, 2, 9});
        Credits departures = Credits.of(-10, -1, new long[] {47_000_000_001L}, new long[] {-10}, new int[] {-1});
        assertThat(HexFormat.of().formatHex(onePart.split(arrivals, departures).getFirst()))
                .isEqualTo("00000000120201d604060d01166bf10a7d01166bf10a03010000000d0201d60408bd02d48eea07c101"
                        + "02000000050201d6040003000000050201d6040004000000080201d60403c10506");
        assertThat(HexFormat.of().formatHex(onePart.sum(onePart.split(arrivals, departures), 11)))
                .isEqualTo(
                        "0000000015050001d60407000960b116af03000960b116afc201010000000f050001d60409c01840eda87e032601"
                                + "0200000006050001d604000300000006050001d60400040000000a050001d6040409000015");
    }

    /** Such rows hold 17.3 bits: 15.9 for a gap, and 1.4 for which of three amounts they have. */
    @Test
    void aSumIsWithinAnEighthOfWhatItsRowsHold() {
        SplittableRandom random = new SplittableRandom(1);
        CreditRows rows = new CreditRows(1 << 20);
        for (int i = 0; i < 45_000; i++) {
            int kind = random.nextInt(10);
            rows.add(47_000_000_000L + random.nextInt(1_000_000_000), kind < 8 ? 1 + kind / 6 : 0, kind / 8);
        }
        byte[] sum = onePart.sum(List.of(share(new Credits(1, 1, 1, List.of(rows)))));
        assertThat(sum.length / 45_000.0 * Byte.SIZE).isLessThan(17.3 * 9 / 8);
    }

    @Test
    void nothingToAddCostsNothing() {
        List<byte[]> shares = codec.split(Credits.NONE, Credits.NONE);
        assertThat(shares).hasSize(PARTS).allMatch(share -> share.length == 0);
        assertThat(codec.sum(shares)).isEmpty();
    }

    @Property
    void damageIsNeverWorseThanCorrupt(@ForAll long seed, @ForAll boolean isSum) {
        byte[] share = onePart.split(
                        random(seed, 20, 1).credits(), random(seed, 5, -1).credits())
                .getFirst();
        byte[] payload = isSum ? onePart.sum(List.of(share)) : share;
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < 3; i++) {
            payload[random.nextInt(payload.length)] = (byte) random.nextInt();
        }
        try {
            IntStream.range(0, homes.regions()).forEach(region -> CreditCodec.decode(payload, region, new Sums()));
            onePart.sum(List.of(payload));
        } catch (TercetException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
        }
    }

    private byte[] firstShare(Credits arrivals) {
        return codec.split(arrivals, Credits.NONE).getFirst();
    }

    private byte[] share(Credits arrivals) {
        return onePart.split(arrivals, Credits.NONE).getFirst();
    }

    private void expect(Sums sums, Columns credits, int region, int index) {
        sums.global(credits.triangles(), credits.edges());
        for (int i = 0; i < credits.subscribers().length; i++) {
            long subscriber = credits.subscribers()[i];
            long triangles = credits.closed()[i];
            if (homes.of(subscriber) == region && Numbers.part(subscriber, SEED, PARTS) == index) {
                sums.row(subscriber, Math.max(0, triangles), Math.max(0, -triangles), credits.contacts()[i]);
            }
        }
    }

    private static Columns random(long seed, int size, int sign) {
        SplittableRandom random = new SplittableRandom(seed);
        long[] subscribers = LongStream.generate(() -> 1 + (random.nextLong(Numbers.MAX) >> random.nextInt(45)))
                .distinct()
                .limit(size)
                .toArray();
        return new Columns(
                sign * random.nextLong(1L << 40),
                sign * (1 + random.nextInt(1000)),
                subscribers,
                Arrays.stream(subscribers)
                        .map(_ -> sign * random.nextLong(1L << random.nextInt(61)))
                        .toArray(),
                Arrays.stream(subscribers)
                        .mapToInt(_ -> sign * random.nextInt(1 << random.nextInt(12)))
                        .toArray());
    }

    private record Columns(long triangles, long edges, long[] subscribers, long[] closed, int[] contacts) {
        Credits credits() {
            return Credits.of(triangles, edges, subscribers, closed, contacts);
        }
    }

    /** The totals are kept as subscriber 0. */
    private static final class Sums implements CreditCodec.Sink {
        final Map<Long, List<Long>> rows = new HashMap<>();

        @Override
        public void global(long triangles, long edges) {
            add(0, triangles, 0, edges);
        }

        @Override
        public void row(long subscriber, long closed, long opened, long contacts) {
            assertThat(subscriber).isBetween(1L, Numbers.MAX);
            add(subscriber, closed, opened, contacts);
        }

        private void add(long key, long closed, long opened, long contacts) {
            List<Long> zero = List.of(0L, 0L, 0L);
            List<Long> old = rows.getOrDefault(key, zero);
            rows.put(key, List.of(old.get(0) + closed, old.get(1) + opened, old.get(2) + contacts));
            rows.remove(key, zero);
        }
    }
}
