package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowBatchesTest {
    @Test
    void onlySlowBatchesAreReportedAndOnlyNowAndThen() {
        try (World world = new World(1, Topologies.of(3, 1))) {
            List<String> lines = new ArrayList<>();
            SlowBatches slow = new SlowBatches(world.scheduler(), Tuning.SHIPPED.ingest(), "here", lines::add);
            for (long millis : new long[] {300, 900, 900, 300, 900, 3_000}) {
                SlowBatches.Timing timing = slow.begin(20);
                timing.ended("to come");
                timing.ended("for nothing");
                world.runFor(millis);
                timing.ended("to go");
                timing.saved(7);
            }

            assertThat(lines)
                    .containsExactly(
                            "A batch of 7 records took 920 ms here: 20 ms to come, 900 ms to go",
                            "A batch of 7 records took 3020 ms here: 20 ms to come, 3000 ms to go."
                                    + " Other slow batches since the last such line: 2");
        }
    }
}
