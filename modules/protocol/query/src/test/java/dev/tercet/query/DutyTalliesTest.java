package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Numbers;
import dev.tercet.tally.Rank;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DutyTalliesTest {
    private static final int TALLIES = 4;
    private static final int LIMIT = 1_000;

    @Test
    void talliesWithEvenSharesAreAskedOnceForFarLessThanTheLimit() {
        assertThat(depthsAsked(5_000, rank -> Numbers.part(rank.subscriber(), 5, TALLIES)))
                .singleElement()
                .matches(depth -> depth < LIMIT / 2);
    }

    @Test
    void aTallyThatHasMostOfTheBestIsAskedAgain() {
        assertThat(depthsAsked(5_000, rank -> rank.closed() > 5 ? 0 : (int) (rank.subscriber() % TALLIES)))
                .hasSize(2)
                .endsWith(LIMIT);
    }

    @Test
    void soIsOneThatHasEverybodyWhenThereAreFewerThanTheLimit() {
        assertThat(depthsAsked(LIMIT / 2, _ -> 2)).hasSize(2);
    }

    /** Checks the answer for two epochs, in the first of which nobody has closed anything. */
    private static List<Integer> depthsAsked(int subscribers, ToIntFunction<Rank> tallyOf) {
        List<Rank> all = LongStream.rangeClosed(1, subscribers)
                .mapToObj(number -> new Rank(number, 1 + number % 7, 0))
                .sorted()
                .toList();
        List<Integer> depths = new ArrayList<>();
        List<List<Rank>> best = DutyTallies.best(LIMIT, TALLIES, depth -> {
            depths.add(depth);
            return IntStream.range(0, TALLIES)
                    .mapToObj(tally -> List.of(
                            List.<Rank>of(),
                            all.stream()
                                    .filter(rank -> tallyOf.applyAsInt(rank) == tally)
                                    .limit(depth)
                                    .toList()))
                    .toList();
        });
        assertThat(best).containsExactly(List.of(), all.stream().limit(LIMIT).toList());
        return depths;
    }
}
