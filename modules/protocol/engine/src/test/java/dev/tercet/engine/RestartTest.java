package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a restart costs. The graph is small, so the tests count work, or make it slow. */
@Tag("slow")
class RestartTest {
    private static final long SNAPSHOT_MILLIS = 35_000;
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
        world.runFor(SNAPSHOT_MILLIS);
        long oldWork = cluster.node("a-1").work();
        cluster.grow(1);
        cluster.assertExact();
        long recentWork = cluster.node("a-1").work() - oldWork;

        world.machines().forEach(Machine::losePower);
        cluster.startAll().awaitWhole(0);

        // Loading an edge puts it in two rows. A snapshot may lack an eighth of the edges.
        assertThat(cluster.node("a-1").work()).isLessThanOrEqualTo(recentWork + 2 * cluster.edges() / 8);
        cluster.assertExact();
        cluster.grow(5);
        cluster.assertExact();
    }

    @Test
    void aDamagedSnapshotCostsOnlyALoadFromTheLogs() {
        cluster.grow(50);
        world.runFor(SNAPSHOT_MILLIS);

        for (Machine machine : world.machines(0)) {
            damage(machine, "slices/0-0/snapshots");
        }
        cluster.startAll().awaitWhole(0);

        assertThat(cluster.node("a-1").work()).isBetween(cluster.edges(), 2 * cluster.edges());
        cluster.grow(5);
        cluster.assertExact();
    }

    /** With a cramped tuning, a snapshot is spread over many files, as that of a large graph is. */
    @Test
    void anOldBackupCopiedOverTheFolderDoesNotMixTwoSnapshots() {
        Tuning cramped = Tuning.from(Draw.random(new SplittableRandom(1), true));
        Machine machine = world.machine("b-1");
        cluster.start("b-1", machine.boot(cramped), cluster.topology);
        cluster.grow(1);
        world.runFor(15_000);
        Map<String, byte[]> backup = new TreeMap<>();
        machine.disk().files().forEach(path -> backup.put(path, machine.disk().read(path)));
        // Without its last file, the old snapshot has no end of its own.
        backup.keySet().stream()
                .filter(path -> path.contains("snapshots"))
                .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                .ifPresent(backup::remove);

        for (int round = 0; round < 4; round++) {
            cluster.grow(2);
            world.runFor(15_000);
            machine.kill();
            Machine.Backup present = machine.backUp();
            backup.forEach(machine.disk()::write);
            cluster.start("b-1", machine.boot(cramped), cluster.topology);
            cluster.awaitWhole(0);
            cluster.assertExact();
            machine.rollBack(present);
            cluster.start("b-1", machine.boot(cramped), cluster.topology);
        }
    }

    /** Changes the middle byte of every file. */
    private static void damage(Machine machine, String path) {
        Disk disk = machine.platform().disk();
        List<String> names = disk.list(path);
        names.forEach(name -> damage(machine, path + "/" + name));
        if (names.isEmpty()) {
            try (Disk.File file = disk.open(path)) {
                byte[] bytes = file.read(0, (int) file.size());
                bytes[bytes.length / 2] ^= 1;
                file.truncate(0);
                file.append(bytes, 0, bytes.length);
            }
        }
    }

    @Test
    void nothingWaitsForAReplicaThatTakesMinutesToLoad() {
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
            public void block(long millis) {
                scheduler.block(millis);
            }

            @Override
            public Cancelled halt(String reason) {
                return scheduler.halt(reason);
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
        return real.withScheduler(slow);
    }
}
