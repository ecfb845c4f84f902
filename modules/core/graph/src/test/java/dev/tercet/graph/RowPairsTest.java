package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowPairsTest {
    @Test
    void eachPairSharesTheNumbersThatItsSecondRowListsAnOddNumberOfTimes() {
        Random random = new Random(1);
        RowPairs pairs = new RowPairs(new RowSet(0x5851f42d4c957f2dL));
        for (int batch = 0; batch < 300; batch++) {
            Map<Integer, List<Long>> expected = new HashMap<>();
            for (int longest = 1 + random.nextInt(20); !pairs.isFull(); ) {
                long[] first = numbers(random, longest).distinct().toArray();
                long[] second = numbers(random, longest).toArray();
                List<Long> shared = Arrays.stream(first)
                        .filter(number -> Arrays.stream(second)
                                                .filter(other -> other == number)
                                                .count()
                                        % 2
                                == 1)
                        .sorted()
                        .boxed()
                        .toList();
                if (!shared.isEmpty()) {
                    expected.put(pairs.size(), shared);
                }
                pairs.firsts.addAll(first, 0, first.length);
                pairs.seconds.addAll(second, 0, second.length);
                pairs.endPair(Arrays.stream(second).distinct().count() < second.length);
            }

            Map<Integer, List<Long>> found = new HashMap<>();
            pairs.intersect((pair, shared) -> found.put(
                    pair, Arrays.stream(shared.toArray()).sorted().boxed().toList()));

            assertThat(found).isEqualTo(expected).isNotEmpty();
        }
    }

    private static LongStream numbers(Random random, int longest) {
        return random.longs(random.nextInt(longest + 1), Numbers.MAX - longest, Numbers.MAX + 1);
    }
}
