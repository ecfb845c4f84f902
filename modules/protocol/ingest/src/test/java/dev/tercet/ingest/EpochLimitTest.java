package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochLimitTest {
    /** A lane admits at any rate in the first seconds of an outage. */
    @Test
    void largeBatchesThatComeTogetherAreSpreadOverEpochs() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.world.runFor(12_000);
            cluster.world.cutSite(2);
            cluster.world.runFor(8_000);
            List<CompletableFuture<Ingest.Receipt>> sent = LongStream.rangeClosed(1, 6)
                    .mapToObj(number -> cluster.send("a-1", batch(number, 400_000)))
                    .toList();
            assertThat(sent.stream()
                            .collect(Collectors.groupingBy(
                                    receipt -> cluster.world.await(receipt).stamp(), Collectors.counting()))
                            .values())
                    .containsExactly(2L, 2L, 2L);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1000000", "8, 1000000", "32, 4000000"})
    void theLimitGrowsWithThePartsAndStartsAfreshInEachEpoch(int parts, int records) {
        long[] open = {7};
        EpochLimit limit = new EpochLimit(Tuning.from(Draw.SHIPPED).admission(), parts, () -> open[0]);
        limit.add(7, records - 1);
        assertThat(limit.hasRoom(1)).isTrue();
        assertThat(limit.hasRoom(2)).isFalse();

        open[0] = 8;
        assertThat(limit.hasRoom(Ingest.MAX_RECORDS)).isTrue();
        limit.add(8, 1);
        assertThat(limit.hasRoom(records - 1)).isTrue();
    }

    /** All records but one are self-calls, which keeps the test cheap. */
    private static Ingest.Batch batch(long number, int records) {
        long[] ends = new long[2 * records];
        Arrays.fill(ends, number);
        ends[1] = 1_000_000_000;
        return new Ingest.Batch("p", number, Edges.wrap(ends));
    }
}
