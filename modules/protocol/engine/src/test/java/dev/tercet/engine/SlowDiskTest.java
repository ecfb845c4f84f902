package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.DiskOperation;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Platform;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Counting runs ahead of the disk. Here the permanent record stays far behind until the power fails, so whatever was
 * deleted or sealed on the strength of memory alone shows as lost edges.
 */
@Tag("slow")
class SlowDiskTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2));
    private final World world = cluster.world;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void lanesKeepWhatIsCountedButNotYetOnDisk() {
        startWithSyncsThatHang(0);
        cluster.grow(30);
        world.runFor(60_000);
        cluster.assertExact();

        cutPowerAndRecount(1);
    }

    @Test
    void aReplicaThatHasItsEdgesOnlyInMemoryIsNotACopy() {
        Machine machine = world.machine("b-2");
        world.machines().forEach(cluster::start);
        startWithSyncsThatHang(machine, 0);
        world.runFor(8_000);
        cluster.grow(10);
        world.runFor(60_000);

        assertThat(cluster.status().redundant()).isFalse();
        assertThat(cluster.status().repairs()).singleElement().asString().contains("b-2", "disk");
    }

    @Test
    void theOldGenerationStaysUntilTheNewOneIsOnDisk() {
        startWithSyncsThatHang(1);
        cluster.grow(30);
        world.runFor(30_000);
        cluster.operate(operations -> operations.replan(null));
        world.runFor(40_000);

        cutPowerAndRecount(2);
    }

    /** The graph remembers an edge as seen before the log has it. After a restart that edge would pass for a repeat. */
    @Test
    void aSnapshotHoldsNoEdgeThatTheLogLacks() {
        Machine machine = world.machine("b-2");
        PermanentRecord record = PermanentRecord.on(machine);
        AtomicBoolean hasSnapshotBegun = new AtomicBoolean();
        world.machines().forEach(cluster::start);
        start(machine, (operation, path) -> {
            if (record.isSnapshot(path) && !hasSnapshotBegun.getAndSet(true)) {
                // Long enough for new edges to enter the graph, and to get stuck on their way to the log.
                machine.platform().scheduler().block(500);
            } else if (operation == DiskOperation.APPEND && record.includes(path) && hasSnapshotBegun.get()) {
                machine.platform().scheduler().block(DAY_MILLIS);
            }
        });
        world.runFor(8_000);
        assertThat(hasSnapshotBegun).isFalse();
        cluster.growInEveryEpoch(60);
        assertThat(hasSnapshotBegun).isTrue();
        world.runFor(30_000);

        cluster.start(machine);
        cluster.awaitWhole(0);
        // The other replica now copies this one's log.
        world.machine("b-1").wipe();
        cutPowerAndRecount(1);
    }

    private void startWithSyncsThatHang(int generation) {
        world.machines().forEach(machine -> startWithSyncsThatHang(machine, generation));
        world.runFor(8_000);
    }

    private void startWithSyncsThatHang(Machine machine, int generation) {
        start(machine, (operation, path) -> {
            if (operation == DiskOperation.SYNC && new PermanentRecord(machine, generation).includes(path)) {
                machine.platform().scheduler().block(DAY_MILLIS);
            }
        });
    }

    private void start(Machine machine, BiConsumer<DiskOperation, String> beforeDiskCall) {
        Platform platform = machine.boot();
        cluster.start(
                machine.name(), platform.withDisk(new WatchedDisk(platform.disk(), beforeDiskCall)), cluster.topology);
    }

    private void cutPowerAndRecount(int generation) {
        world.machines().forEach(Machine::losePower);
        cluster.startAll().awaitWhole(generation - 1);
        cluster.operate(operations -> operations.replan(null));
        cluster.awaitWhole(generation);
        cluster.assertExact();
    }
}
