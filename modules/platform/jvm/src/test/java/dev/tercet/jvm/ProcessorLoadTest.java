package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.jvm.ProcessorLoad.Ticks;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessorLoadTest {
    @Test
    void itCountsOnlyTheAllowedProcessorsAndLeavesOutWhatTheHostTook() {
        BitSet allowed = ProcessorLoad.processorsIn(List.of("Cpus_allowed_list:\t0-1,3"));

        Ticks ticks = Ticks.of(
                List.of(
                        "cpu  999 999 999 999 999 999 999 999 0 0",
                        "cpu0 10 5 4 20 5 1 5 500 0 0",
                        "cpu1 0 0 0 50 0 0 0 0 0 0",
                        "cpu2 999 0 0 0 0 0 0 0 0 0",
                        "cpu3 20 0 0 40 0 0 0 0 0 0"),
                allowed);

        assertThat(ticks.shareSince(new Ticks(0, 0))).isEqualTo(0.25);
    }
}
