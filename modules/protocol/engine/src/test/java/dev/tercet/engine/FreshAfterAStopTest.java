package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each batch takes 8 to 11 s to count. One is saved just before power is lost, and one just after the start. */
class FreshAfterAStopTest {
    private static final long FRESH_MILLIS = 15_000;
    private static final long FIRST = 100_000_000_000L;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 1, Cluster.FEW_SHARDS));
    private final World world = cluster.world;
    private final Random random = new Random(1);

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    @KnownBug(page = "fresh-and-stale-again-after-a-stop", failsWith = "the age of T once it had been fresh")
    void theWatermarkStaysFreshOnceItHasCaughtUp() {
        startWithSlowCounting();
        cluster.awaitWhole();
        save(8_000);
        world.machines().forEach(Machine::losePower);
        world.runFor(25_000);
        startWithSlowCounting();
        save(11_000);

        cluster.await(status -> ageOf(status) < FRESH_MILLIS, 60_000);
        long oldestMillis = 0;
        for (int second = 0; second < 30; second++) {
            world.runFor(1_000);
            oldestMillis = Math.max(oldestMillis, ageOf(cluster.status()));
        }
        assertThat(oldestMillis).as("what the bug costs, which is 25 s").isLessThan(40_000);
        assertThat(oldestMillis).as("the age of T once it had been fresh").isLessThan(FRESH_MILLIS);
    }

    private void startWithSlowCounting() {
        for (Machine machine : world.machines()) {
            cluster.start(machine.name(), BusyProcessor.in(machine.boot(), 16), cluster.topology);
        }
        world.runFor(5_000);
    }

    private void save(int count) {
        Edges records = Edges.wrap(random.longs(2L * count, FIRST, 2 * FIRST).toArray());
        cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)));
    }

    private static long ageOf(Status status) {
        return status.now() - status.watermark();
    }
}
