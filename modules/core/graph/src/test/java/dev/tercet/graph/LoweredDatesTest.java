package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoweredDatesTest {
    private static final Sharding SHARDING = new Sharding(7, 4);
    private static final long SHORT_ROW = 500;

    @Test
    void longRowsAreReadOnlyWithinABudgetAndDisplaceNoShortOne() {
        Grouping grouping = Grouping.ofParts(SHARDING, 1);
        Duty duty = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
        List<Long> numbers = LongStream.concat(LongStream.rangeClosed(1, 20), LongStream.of(SHORT_ROW))
                .boxed()
                .sorted(Comparator.comparingLong(SHARDING::key))
                .toList();
        Edges calls = new Edges(0);
        LoweredDates lowered = new LoweredDates(1);
        for (long number : numbers) {
            long first = 10_000 * number;
            LongStream.range(first, first + (number == SHORT_ROW ? 6 : 4_000))
                    .forEach(contact -> calls.add(number, contact));
            lowered.add(SHARDING.key(number), first);
        }
        try (Replica replica = new Replica(SHARDING, duty, Samples.ALL_CLASSES, Samples.LARGE_CACHE)) {
            replica.run(grouping, HalfEpoch.arrivalsOf(1), Valuation.of(Dates.live(Dates.DAY)), calls);

            assertThat(lowered.clues(replica.group(grouping, 0)))
                    .extracting(Clue::one)
                    .hasSize(3)
                    .contains(SHORT_ROW);
        }
    }
}
