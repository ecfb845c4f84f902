package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LateRetirementTest {
    /** With this tuning, the headers of a tally's log leave the heap seconds ahead of a frozen T, and not hours. */
    @Test
    void aLateRetirementMakesTFresh() {
        Tuning cramped = Tuning.from(Draw.random(new Random(1), true));
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 1))).with(cramped)) {
            cluster.startAll().awaitWhole();
            cluster.world.machines().forEach(machine -> machine.setSlowness(40));
            cluster.world.machines(2).forEach(Machine::wipe);
            cluster.world.runFor(20_000);
            Ingest ingest = cluster.call("a-1", Engine::ingest);
            for (long batch = 0; batch < 2_400; batch++) {
                Edges edge = Edges.wrap(new long[] {1_000_000 + batch, 2_000_000 + batch});
                var _ = cluster.world.machine("a-1").start(() -> ingest.save(new Ingest.Batch(null, 0, edge)));
                cluster.world.runFor(250);
            }

            cluster.operate(operations -> operations.retire("c"));
            cluster.world.runFor(30_000);

            Status status = cluster.status();
            assertThat(status.now() - status.watermark())
                    .as("the age of T after the retirement")
                    .isLessThan(15_000);
        }
    }
}
