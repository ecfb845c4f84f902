package dev.tercet.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PaceTest {
    @Test
    void aGraphThatRetentionKeepsAtOneSizeIsStillGainingEdges() {
        Pace pace = new Pace();
        pace.add(
                LongStream.rangeClosed(100, 200)
                        .mapToObj(second -> new Answers.Point(1000 * second, 0, 60_000))
                        .toList(),
                60,
                0);
        assertThat(pace.arrivals(190_001, 200_000)).isEqualTo(10_000);
        assertThat(pace.reachOf(30_000, 100_000)).isEqualTo(170_000);
    }
}
