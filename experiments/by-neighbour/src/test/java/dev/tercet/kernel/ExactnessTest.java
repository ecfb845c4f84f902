package dev.tercet.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Numbers;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

/** Sums over all sites and slices equal a naive count after every epoch, whatever the plan, order and restarts. */
class ExactnessTest {
    @Property(tries = 120)
    void smallDenseGraphs(
            @ForAll long seed,
            @ForAll @IntRange(min = 2, max = 8) int regions,
            @ForAll @IntRange(min = 3, max = 40) int subscribers) {
        check(new Random(seed), regions, 5, subscribers, 60, 1);
    }

    @Property(tries = 10, shrinking = ShrinkingMode.OFF)
    void skewedGraphsWithLongRows(@ForAll long seed, @ForAll @IntRange(min = 2, max = 4) int regions) {
        check(new Random(seed), regions, 2, 600, 3000, 3);
    }

    @Property(tries = 3, shrinking = ShrinkingMode.OFF)
    void sparseGraphsThatOutgrowTheirShards(@ForAll long seed) {
        check(new Random(seed), 2, 2, 12_000, 20_000, 2);
    }

    private static void check(Random random, int regions, int maxParts, int subscribers, int maxRecords, double skew) {
        long[] numbers = LongStream.generate(() -> number(random, regions))
                .distinct()
                .limit(subscribers)
                .toArray();
        LongSupplier pick = () -> numbers[(int) (Math.pow(random.nextDouble(), skew) * subscribers)];
        List<List<List<Long>>> epochs = Stream.generate(() -> records(pick, random.nextInt(maxRecords)))
                .limit(8)
                .toList();
        NaiveCounter naive = new NaiveCounter();
        try (Sites sites = new Sites(random, regions, maxParts)) {
            int sifted = 0;
            for (int epoch = 0; epoch < epochs.size(); epoch++) {
                for (int ahead = Math.min(epochs.size(), epoch + 1 + random.nextInt(3)); sifted < ahead; sifted++) {
                    sites.sift(epochs.get(sifted));
                }
                sites.apply(epoch);
                epochs.get(epoch).forEach(edge -> naive.add(edge.get(0), edge.get(1)));
                assertThat(sites.triangles).isEqualTo(naive.triangles);
                assertThat(sites.edges).isEqualTo(naive.edges);
                assertThat(sites.closed).isEqualTo(naive.closed);
                assertThat(sites.contacts).isEqualTo(naive.contacts());
                if (sifted == epoch + 1) {
                    sites.restartOne();
                }
                for (List<Long> pair : records(pick, 4)) {
                    checkListings(
                            sites,
                            naive,
                            pair.get(0),
                            pair.get(1),
                            random.nextBoolean() ? 0 : pick.getAsLong(),
                            random.nextInt(40));
                }
            }
        }
    }

    private static void checkListings(Sites sites, NaiveCounter naive, long u, long v, long after, int limit) {
        Set<Long> above = naive.of(u).tailSet(after, false);
        assertThat(sites.page(slice -> slice.neighbours(u, after, limit)).stream()
                        .distinct()
                        .limit(limit)
                        .toList())
                .isEqualTo(above.stream().limit(limit).toList());
        assertThat(sites.page(slice -> slice.apexes(u, v, after, limit)).stream()
                        .limit(limit)
                        .toList())
                .isEqualTo(above.stream()
                        .filter(naive.of(v)::contains)
                        .limit(limit)
                        .toList());
    }

    private static List<List<Long>> records(LongSupplier pick, int count) {
        List<List<Long>> records = new ArrayList<>();
        while (records.size() < count) {
            long u = pick.getAsLong();
            long v = pick.getAsLong();
            if (u != v) {
                records.add(List.of(Math.min(u, v), Math.max(u, v)));
            }
        }
        return records;
    }

    /** Numbers of every width, with both ends of the range. */
    private static long number(Random random, int regions) {
        return switch (random.nextInt(8)) {
            case 0 -> 1 + random.nextInt(4);
            case 1 -> Numbers.MAX - random.nextInt(4);
            case 2, 3 -> 1 + (random.nextLong(Numbers.MAX) >>> random.nextInt(50));
            default -> (10 + random.nextInt(regions)) * 1_000_000_000L + random.nextInt(1_000_000_000);
        };
    }
}
