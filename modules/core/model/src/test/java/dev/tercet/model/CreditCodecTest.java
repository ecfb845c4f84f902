package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CreditCodecTest {
    private static final Layout LAYOUT = new Layout(null, Collections.nCopies(5, Collections.nCopies(3, List.of("a"))));

    private final Homes homes = new Homes(Topology.halvard(), 7);
    private final CreditCodec codec = new CreditCodec(homes, 7, 3);

    @Property(tries = 100)
    void eachTallyGetsItsOwnRowsAndTheGlobalChange(@ForAll long seed, @ForAll @IntRange(max = 3000) int size) {
        Credits credits = random(seed, size);
        byte[] payload = codec.encode(credits);
        for (Part tally : LAYOUT.allParts()) {
            Received expected = new Received();
            expected.global(credits.triangles(), credits.edges());
            for (int i = 0; i < size; i++) {
                if (LAYOUT.tallyOf(credits.subscribers()[i], homes, 7).equals(tally)) {
                    expected.row(credits.subscribers()[i], credits.closed()[i], credits.contacts()[i]);
                }
            }
            Received actual = new Received();
            CreditCodec.decode(Sections.select(payload, 1L << tally.duty()), tally, actual);
            assertThat(actual.rows).hasSameSizeAs(expected.rows);
            assertThat(Set.copyOf(actual.rows)).isEqualTo(Set.copyOf(expected.rows));
        }
    }

    @Test
    void theOrderOfRowsDoesNotMatter() {
        assertThat(codec.encode(new Credits(1, 2, 2, new long[] {5, 9}, new long[] {1, 8}, new int[] {4, 0})))
                .isEqualTo(codec.encode(new Credits(1, 2, 2, new long[] {9, 5}, new long[] {8, 1}, new int[] {0, 4})));
    }

    @Test
    void theFormatDoesNotDrift() {
        Credits credits = new Credits(
                9, 300, 3, new long[] {47_000_000_001L, 34_000_000_002L, 5}, new long[] {1, 200, 0}, new int[] {0, 2, 9
                });
        assertThat(HexFormat.of().formatHex(codec.encode(credits)))
                .isEqualTo("000000000b0109ac02060d01166bf10a02000000040109ac0203"
                        + "0000000e0109ac020008bd02d48eea07c10104000000080109ac0203c10506");
    }

    @Test
    void nothingToAddCostsNothing() {
        assertThat(codec.encode(new Credits(0, 0, 0, new long[1], new long[1], new int[1])))
                .isEmpty();
    }

    @Property
    void damageIsNeverWorseThanCorrupt(@ForAll long seed) {
        byte[] payload = codec.encode(random(seed, 20));
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < 3; i++) {
            payload[random.nextInt(payload.length)] = (byte) random.nextInt();
        }
        try {
            LAYOUT.allParts().forEach(tally -> CreditCodec.decode(payload, tally, new Received()));
        } catch (TercetException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
        }
    }

    private static Credits random(long seed, int size) {
        SplittableRandom random = new SplittableRandom(seed);
        return new Credits(
                random.nextLong(1L << 40),
                1 + random.nextInt(1000),
                size,
                LongStream.generate(() -> 1 + (random.nextLong(Numbers.MAX) >> random.nextInt(45)))
                        .distinct()
                        .limit(size)
                        .toArray(),
                LongStream.generate(() -> random.nextLong(1L << random.nextInt(40)))
                        .limit(size)
                        .toArray(),
                IntStream.generate(() -> random.nextInt(1 << random.nextInt(12)))
                        .limit(size)
                        .toArray());
    }

    private static final class Received implements CreditCodec.Sink {
        final List<List<Long>> rows = new ArrayList<>();

        @Override
        public void global(long triangles, long edges) {
            rows.add(List.of(0L, triangles, edges));
        }

        @Override
        public void row(long subscriber, long closed, long contacts) {
            assertThat(subscriber).isBetween(1L, Numbers.MAX);
            rows.add(List.of(subscriber, closed, contacts));
        }
    }
}
