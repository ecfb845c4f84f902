package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HomesTest {
    static final List<String> PREFIXES = List.of("1", "20", "470", "4710", "47111", "65", "999999999999999", "800");

    static Homes homes(long seed) {
        return new Homes(
                new Topology(
                        PREFIXES.stream()
                                .map(prefix -> new Topology.Site(prefix, prefix, 0, 0, null))
                                .toList(),
                        List.of(),
                        null),
                seed);
    }

    @Property
    void agreesWithComparingDigitsAsText(@ForAll long seed) {
        Random random = new Random(seed);
        Homes homes = homes(seed);
        String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
        for (String rest :
                List.of("0".repeat(15), "9".repeat(15), Long.toString(random.nextLong(1L << 60, 1L << 62)))) {
            for (int digits = 1; digits <= 15; digits++) {
                long near = Long.parseLong((prefix + rest).substring(0, digits));
                for (long number = Math.max(1, near - 1); number <= Math.min(Numbers.MAX, near + 1); number++) {
                    assertThat(homes.of(number)).isEqualTo(byText(number, seed));
                }
            }
        }
    }

    @Test
    void aRangeHasOneRegionOnlyIfItLiesWithinAPrefix() {
        Homes homes = homes(7);
        assertThat(homes.between(470_000, 470_999)).isEqualTo(1 << PREFIXES.indexOf("470"));
        assertThat(homes.between(Numbers.MAX, Numbers.MAX)).isEqualTo(1 << PREFIXES.indexOf("999999999999999"));
        assertThat(List.of(
                        homes.between(469_999, 470_999),
                        homes.between(470_000, 471_000),
                        homes.between(470_999, 4_700_000),
                        homes.between(300, 301)))
                .containsOnly(Homes.ANY);
    }

    @Test
    void spreadsUnmatchedNumbersEvenly() {
        Homes homes = homes(7);
        int[] counts = new int[homes.regions()];
        LongStream.range(0, 80_000).forEach(i -> counts[homes.of(3_000_000_000L + 8 * i)]++);
        assertThat(Arrays.stream(counts).boxed()).allMatch(count -> Math.abs(count - 10_000) < 500);
    }

    @Test
    void aRegionMayHaveSeveralPrefixesAndASiteNone() {
        Topology.Site north = new Topology.Site("north", "47", 0, 0, null, null, List.of("354", "4581"));
        Topology.Site south = new Topology.Site("south", "34", 0, 0, null, null, List.of("4582"));
        Topology.Site spare = new Topology.Site("spare", Topology.Site.NO_REGION, 0, 0, null);
        Homes homes = new Homes(new Topology(List.of(north, south, spare), List.of(), null), 7);
        assertThat(LongStream.of(47_001, 354_001, 4_581_001, 34_001, 4_582_001)
                        .map(homes::of)
                        .toArray())
                .containsExactly(0, 0, 0, 1, 1);
        assertThat(homes.hasPrefix(4_583_001)).isFalse();
        assertThat(LongStream.range(900, 1_000).map(homes::of).boxed()).containsOnly(0L, 1L);
    }

    private static int byText(long number, long seed) {
        return IntStream.range(0, PREFIXES.size())
                .filter(region -> Long.toString(number).startsWith(PREFIXES.get(region)))
                .findFirst()
                .orElse((int) (Numbers.hash(number, seed + 2) >>> 61));
    }

    /** Stored logs and tallies are laid out by these functions, so they are part of the format. */
    @Test
    void hashesAndNumberingDoNotDrift() {
        Homes seeded = new Homes(Topology.halvard(), 7);
        assertThat(Numbers.hash(47_000_000_001L, 7) + " "
                        + LongStream.rangeClosed(991, 999)
                                .map(seeded::of)
                                .boxed()
                                .toList() + " "
                        + LongStream.rangeClosed(1, 9)
                                .map(number -> Numbers.part(number, 7, 10))
                                .boxed()
                                .toList() + " "
                        + Regions.edgeClass(4, 2) + " " + Regions.triple(1, 4, 2))
                .isEqualTo("6196412657708147221 [4, 2, 0, 3, 1, 4, 2, 2, 1] [9, 1, 9, 9, 0, 8, 6, 0, 0] 12 24");
    }
}
