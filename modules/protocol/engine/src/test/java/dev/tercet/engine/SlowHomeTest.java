package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.DiskOperation;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The graph has left memory, so the shadow sites stand by. Then one node's disk gets slow. All links are up. */
@Tag("slow")
class SlowHomeTest {
    private static final long FRESH_MILLIS = 15_000;
    private static final Tuning CRAMPED = Tuning.from(Draw.random(new Random(1), true));

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS)).with(CRAMPED);
    private final World world = cluster.world;
    private long readMillis;

    @AfterEach
    void close() {
        cluster.close();
    }

    /** The home site still finishes an epoch now and then, but takes longer for it than the epoch lasts. */
    @Test
    void theShadowHelpsAHomeThatLosesGround() {
        assertThat(oldestWatermarkWithReadsOf(5)).isLessThan(FRESH_MILLIS);
    }

    /** The control: with a disk that is ten times worse, one epoch takes over 5 s. */
    @Test
    void theShadowHelpsAHomeThatStandsStill() {
        assertThat(oldestWatermarkWithReadsOf(50)).isLessThan(FRESH_MILLIS);
    }

    private long oldestWatermarkWithReadsOf(long millis) {
        world.machines().forEach(machine -> machine.setMemoryBytes(64 << 10));
        world.machines().forEach(this::start);
        world.runFor(8_000);
        cluster.grow(50);
        assertThat(cluster.count(Counter.GRAPH_STANDBYS)).isPositive();
        Ingest ingest = cluster.call("a-1", Engine::ingest);
        Random random = new Random(9);
        long oldest = 0;
        for (int epoch = 0; epoch < 280; epoch++) {
            readMillis = epoch < 40 ? 0 : millis;
            Edges records = Edges.wrap(random.ints(200, 0, 1_500)
                    .mapToLong(one -> (1 + one % 4) * 1_000_000L + one)
                    .toArray());
            var _ = world.machine("a-1").start(() -> ingest.save(new Ingest.Batch(null, 0, records)));
            world.runFor(250);
            if (epoch % 4 == 0) {
                oldest = Math.max(oldest, world.nowMillis() - cluster.status().watermark());
            }
        }
        return oldest;
    }

    private void start(Machine machine) {
        if (!machine.name().equals("b-1")) {
            cluster.start(machine);
            return;
        }
        Platform platform = machine.boot(CRAMPED);
        WatchedDisk slow = new WatchedDisk(platform.disk(), (operation, path) -> {
            if (operation == DiskOperation.READ && readMillis > 0 && path.contains("/shards/")) {
                platform.scheduler().block(readMillis);
            }
        });
        cluster.start(machine.name(), platform.withDisk(slow), cluster.topology);
    }
}
