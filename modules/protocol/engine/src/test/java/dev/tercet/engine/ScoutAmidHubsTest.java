package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Counter;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** As {@link ScoutTest}, but the graph is dense, so rows that have been read early then change, and become hubs. */
@Tag("slow")
class ScoutAmidHubsTest {
    @Test
    void everyCountStaysExactAlsoAfterADeath() {
        Tuning cramped = Tuning.from(Draw.random(new Random(1), true));
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS)).with(cramped)) {
            World world = cluster.world;
            world.machines().forEach(machine -> machine.setMemoryBytes(64 << 10));
            cluster.startAll().grow(60);
            assertThat(cluster.count(Counter.GRAPH_HINTS)).isPositive();

            cluster.saveOneBatch();
            world.machine("b-1").losePower();
            cluster.start(world.machine("b-1"));
            world.runFor(10_000);
            cluster.grow(10);

            cluster.assertExact();
        }
    }
}
