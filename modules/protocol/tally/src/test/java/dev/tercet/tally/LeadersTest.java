package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeadersTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 31, 32, 33, 100, 1_000, Integer.MAX_VALUE})
    void theyAreThoseThatSortingEverybodyPutsFirst(int limit) {
        SplittableRandom random = new SplittableRandom(limit);
        for (int count : new int[] {0, 1, 63, 64, 65, 200, 5_000}) {
            for (long spread : new long[] {1, 2, 10, 1L << 40}) {
                for (int drift : new int[] {-1, 0, 1}) {
                    Leaders leaders = new Leaders(limit, LeadersTest::rank);
                    List<Rank> all = new ArrayList<>();
                    for (int id = 0; id < count; id++) {
                        long points = count + drift * (id / 7) + random.nextLong(spread);
                        all.add(rank(id % 3, id, points));
                        if (points >= leaders.needed()) {
                            leaders.offer(id % 3, id, points);
                        }
                    }
                    assertThat(leaders.best())
                            .isEqualTo(all.stream().sorted().limit(limit).toList());
                }
            }
        }
    }

    /** The numbers are in another order than the ids. */
    private static Rank rank(int shard, int id, long points) {
        return new Rank(id * 7_919L % 10_007 * 3 + shard, points, 0);
    }
}
