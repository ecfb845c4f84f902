package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import dev.tercet.runtime.Platform;
import dev.tercet.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a restart costs. The graph is small, so the tests count work, or make it slow. */
class RestartTest {
    private static final long LOAD_MILLIS = 120_000;

    private final Cluster cluster = new Cluster().startAll();
    private final World world = cluster.world;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void afterPowerLossEverywhereOnlyTheLastMomentsAreCountedAgain() {
        cluster.grow(100);
        world.runFor(10_000);
        long oldWork = cluster.node("a-1").work();
        cluster.grow(3);
        cluster.assertExact();
        long recentWork = cluster.node("a-1").work() - oldWork;

        world.machines().forEach(Machine::losePower);
        cluster.startAll().awaitWhole(0);

        cluster.assertExact();
        // Loading an edge puts it in two rows. Closing its wedges costs far more.
        long allowedWork = 2 * cluster.edges() + recentWork;
        assertThat(oldWork).isGreaterThan(10 * allowedWork);
        assertThat(cluster.status().nodes()).allMatch(node -> node.work() <= allowedWork);
    }

    @Test
    void nothingWaitsForATwinThatTakesMinutesToLoad() {
        cluster.grow(20);
        world.runFor(10_000);
        Machine machine = world.machine("b-1");
        cluster.start("b-1", slowToLoad(machine.boot()), cluster.topology);

        long start = world.elapsedMillis();
        while (world.elapsedMillis() - start < LOAD_MILLIS) {
            world.runFor(5_000);
            Status status = cluster.status();
            assertThat(status.now() - status.watermark()).isLessThan(15_000);
            assertThat(status.redundant()).isFalse();
            cluster.grow(1);
            cluster.assertExact();
            cluster.assertListsTriangles("b-1");
        }

        cluster.awaitWhole(0);
        world.machine("b-2").losePower();
        world.runFor(8_000);
        cluster.grow(1);
        cluster.assertExact();
    }

    /** The first piece of work that the node's closer does lasts for minutes. */
    private Platform slowToLoad(Platform real) {
        Scheduler scheduler = real.scheduler();
        long loadedMillis = world.elapsedMillis() + LOAD_MILLIS + 10_000;
        Scheduler slow = new Scheduler() {
            @Override
            public <T> T offload(Supplier<T> work) {
                if (world.whoRuns().endsWith(" closer") && world.elapsedMillis() < loadedMillis) {
                    sleep(loadedMillis - world.elapsedMillis());
                }
                return scheduler.offload(work);
            }

            @Override
            public <T> T await(CompletableFuture<T> future, long timeoutMillis) {
                return scheduler.await(future, timeoutMillis);
            }

            @Override
            public void sleep(long millis) {
                scheduler.sleep(millis);
            }

            @Override
            public long monotonicMillis() {
                return scheduler.monotonicMillis();
            }

            @Override
            public long wallMillis() {
                return scheduler.wallMillis();
            }

            @Override
            public RandomGenerator random() {
                return scheduler.random();
            }
        };
        return new Platform(
                slow,
                real.scope(),
                real.network(),
                real.registry(),
                real.ledgers(),
                real.disk(),
                real.threads(),
                real.memoryBytes(),
                real.bytesSent());
    }
}
