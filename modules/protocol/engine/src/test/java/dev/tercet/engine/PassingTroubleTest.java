package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.RetentionPolicy.Pace;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Counting is slow for a while, as on cold caches, just when many edges are about to expire. */
@Tag("slow")
class PassingTroubleTest {
    private static final long FIRST = 100_000_000_000L;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 1, Cluster.FEW_SHARDS));
    private final Random random = new Random(1);

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void expiryIsSlowedOnlyWhileItLasts() {
        start(10_000);
        cluster.call("a-1", engine -> engine.privacy().setRetention(150, true));
        cluster.world.runFor(200_000);
        save(10, 30_000);
        start(16);
        for (int batches = 0; pace() == null; batches++) {
            assertThat(batches).as("the batches until expiry is slowed").isLessThan(200);
            save(1, 300);
        }
        save(40, 300);
        assertThat(pace()).as("the pace while counting is slow").isNotNull();

        start(10_000);
        save(100, 300);

        assertThat(pace()).isNull();
    }

    private void start(double bytesPerMilli) {
        cluster.world.machines().forEach(Machine::kill);
        for (Machine machine : cluster.world.machines()) {
            cluster.start(machine.name(), BusyProcessor.in(machine.boot(), bytesPerMilli), cluster.topology);
        }
        cluster.world.runFor(8_000);
        cluster.awaitWhole();
    }

    private void save(int batches, int edges) {
        for (int batch = 0; batch < batches; batch++) {
            Edges records =
                    Edges.wrap(random.longs(2L * edges, FIRST, 2 * FIRST).toArray());
            cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)));
            cluster.world.runFor(1_000);
        }
    }

    private @Nullable Pace pace() {
        return cluster.call("a-1", engine -> engine.privacy().retention())
                .eras()
                .getLast()
                .pace();
    }
}
