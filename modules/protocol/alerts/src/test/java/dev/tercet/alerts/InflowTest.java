package dev.tercet.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InflowTest {
    @Test
    void aGraphThatRetentionKeepsAtOneSizeIsStillGainingEdges() {
        Inflow inflow = new Inflow();
        inflow.add(
                LongStream.rangeClosed(100, 200)
                        .mapToObj(second -> new Answers.Point(1000 * second, 0, 60_000))
                        .toList(),
                60,
                0);
        assertThat(inflow.arrivals(190_001, 200_000)).isEqualTo(10_000);
        assertThat(inflow.reachOf(30_000, 100_000)).isEqualTo(170_000);
    }
}
