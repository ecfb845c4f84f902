package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.workload.Workload;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemoTrafficTest {
    @Test
    void aRingThatIsCaughtWhileItFormsCountsAsPlanted() {
        List<Workload.Ring> rings = List.of(new Workload.Ring(List.of(1L, 2L, 3L, 4L, 5L), 0, 100));
        assertThat(DemoTraffic.isPartOfOne(List.of(1L, 2L, 3L, 4L), rings)).isTrue();
        assertThat(DemoTraffic.isPartOfOne(List.of(1L, 2L, 3L, 9L), rings)).isFalse();
    }
}
