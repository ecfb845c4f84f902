package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.fakes.DiskOperation;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The graph has outgrown the memory, and rewrites take all of the disks' time. So following is no faster than leading. */
@Tag("slow")
class BusyFollowerTest {
    private static final long WRITE_MILLIS = 250;
    private static final int BATCH_RECORDS = 200;
    private static final int SUBSCRIBERS = 30_000;

    private final Cluster cluster =
            new Cluster(5, Topologies.of(3, 2, Settings.DEFAULT.withParts(1, 4).withEpochs(500, 1))).withLittleMemory();
    private final World world = cluster.world;
    private final Random random = new Random(1);
    private long oldestMillis;
    private int slowerSite = -1;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aNodeThatReturnsCatchesUpUnderLoad() {
        start();
        Machine returning = world.machine("b-2");
        offerLoad(30);
        returning.kill();
        offerLoad(90);
        startWithSlowWrites(returning);
        boolean wasRedundant = false;
        for (int second = 0; second < 300; second++) {
            offerLoad(1);
            wasRedundant |= cluster.status().redundant();
        }

        cluster.await(Status::redundant, 300_000);
        assertThat(wasRedundant).as("redundant within five minutes").isTrue();
        assertThat(oldestMillis).as("the age of T").isLessThan(15_000);
    }

    @Test
    @KnownBug(page = "slow-recovery-beyond-memory", failsWith = "redundant in the last minute")
    void aSiteWithSlowerDisksKeepsUp() {
        slowerSite = 1;
        start();
        offerLoad(300);
        boolean wasRedundant = false;
        for (int second = 0; second < 60; second++) {
            offerLoad(1);
            wasRedundant |= cluster.status().redundant();
        }

        assertThat(oldestMillis).as("the age of T, which the bug leaves fresh").isLessThan(15_000);
        assertThat(wasRedundant).as("redundant in the last minute").isTrue();
    }

    private void start() {
        world.machines().forEach(this::startWithSlowWrites);
        world.runFor(8_000);
        cluster.awaitWhole();
    }

    /** Batches that are refused are not sent again. */
    private void offerLoad(int seconds) {
        Ingest ingest = cluster.call("a-1", Engine::ingest);
        for (int batch = 0; batch < 2 * seconds; batch++) {
            Edges records = Edges.wrap(random.ints(2 * BATCH_RECORDS, 0, SUBSCRIBERS)
                    .mapToLong(subscriber -> (1 + subscriber % 3) * 1_000_000L + subscriber)
                    .toArray());
            world.machine("a-1").start(() -> {
                try {
                    return ingest.save(new Ingest.Batch(null, 0, records)).stamp();
                } catch (TercetException refused) {
                    return 0L;
                }
            });
            world.runFor(500);
            Status status = cluster.status();
            oldestMillis = Math.max(oldestMillis, status.now() - status.watermark());
        }
    }

    /** Writes to shard files take turns at the machine's one disk. */
    private void startWithSlowWrites(Machine machine) {
        Platform platform = machine.boot();
        long writeMillis = WRITE_MILLIS * (machine.site() == slowerSite ? 8 : 1);
        AtomicLong busyUntilMillis = new AtomicLong(Long.MIN_VALUE);
        Disk disk = new WatchedDisk(platform.disk(), (operation, path) -> {
            if (operation == DiskOperation.APPEND && Disk.holdsBlocks(path)) {
                long now = platform.scheduler().monotonicMillis();
                long until = busyUntilMillis.updateAndGet(busy -> Math.max(busy, now) + writeMillis);
                platform.scheduler().block(until - now);
            }
        });
        cluster.start(machine.name(), platform.withDisk(disk), cluster.configurationOf(machine));
    }
}
