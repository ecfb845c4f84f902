package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.HostedParts;
import dev.tercet.fakes.DiskOperation;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Counting runs ahead of the disk. Here the permanent record stays far behind until the power fails, so whatever was
 * deleted or sealed on the strength of memory alone shows as lost edges.
 */
@Tag("slow")
class SlowDiskTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS));
    private final World world = cluster.world;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {HostedParts.GRAPHS, HostedParts.TALLIES})
    void lanesKeepWhatIsCountedButNotYetOnDisk(String role) {
        world.machines().forEach(machine -> startWithSyncsThatHang(machine, role));
        world.runFor(8_000);
        cluster.grow(30);
        world.runFor(60_000);
        cluster.assertExact();

        cluster.assertDisksHoldEveryEdge();
    }

    @ParameterizedTest
    @ValueSource(strings = {HostedParts.GRAPHS, HostedParts.TALLIES})
    void aReplicaThatIsOnlyInMemoryIsNotACopy(String role) {
        world.machines().forEach(cluster::start);
        startWithSyncsThatHang(world.machine("b-2"), role);
        world.runFor(8_000);
        cluster.grow(10);
        world.runFor(60_000);

        assertThat(cluster.status().redundant()).isFalse();
        assertThat(cluster.status().repairs())
                .isNotEmpty()
                .allMatch(repair -> repair.contains("b-2") && repair.contains("disk"));
    }

    @ParameterizedTest
    @ValueSource(strings = {HostedParts.GRAPHS, HostedParts.TALLIES})
    void aReplicaStaysUntilItsSuccessorIsOnDisk(String role) {
        cluster.startAll().grow(30);
        world.runFor(30_000);
        Machine leaving = world.machine("b-2");
        List<Part> parts = cluster.record().partsOf(leaving.name());
        startWithSyncsThatHang(cluster.addNodes(1, 1).getFirst(), role);
        cluster.remove(leaving);
        world.runFor(40_000);

        assertThat(parts).filteredOn(part -> part.duty() == 1).isNotEmpty().allSatisfy(part -> {
            assertThat(cluster.replicas(part)).contains(leaving);
            assertThat(PermanentRecord.allFiles(leaving, part)).isNotEmpty();
        });
        cluster.assertDisksHoldEveryEdge();
    }

    /** A shard is rewritten from memory, which is ahead of the log. After a restart the two must still fit together. */
    @Test
    void aRewriteThatOvertakesTheLogLosesNothing() {
        Machine machine = world.machine("b-1");
        AtomicBoolean isArmed = new AtomicBoolean();
        AtomicBoolean hasRewriteBegun = new AtomicBoolean();
        cluster.withLittleMemory().startAll();
        start(machine, (operation, path) -> {
            if (isArmed.get() && PermanentRecord.isDraft(path) && !hasRewriteBegun.getAndSet(true)) {
                // Long enough for new edges to enter the graph, and to get stuck on their way to the disk.
                machine.platform().scheduler().block(500);
            } else if (operation == DiskOperation.SYNC && PermanentRecord.isChangeLog(path) && hasRewriteBegun.get()) {
                machine.platform().scheduler().block(DAY_MILLIS);
            }
        });
        world.runFor(8_000);
        isArmed.set(true);
        cluster.growInEveryEpoch(150);
        assertThat(hasRewriteBegun).isTrue();
        world.runFor(30_000);
        machine.losePower();
        cluster.start(machine);
        cluster.awaitWhole();

        // The other replica now copies this one's files.
        world.machine("b-2").wipe();
        cluster.start(world.machine("b-2"));
        cluster.assertDisksHoldEveryEdge();
    }

    private void startWithSyncsThatHang(Machine machine, String role) {
        start(machine, (operation, path) -> {
            if (operation == DiskOperation.SYNC && path.startsWith(role + "/")) {
                machine.platform().scheduler().block(DAY_MILLIS);
            }
        });
    }

    private void start(Machine machine, BiConsumer<DiskOperation, String> beforeDiskCall) {
        Platform platform = machine.boot();
        cluster.start(
                machine.name(),
                platform.withDisk(new WatchedDisk(platform.disk(), beforeDiskCall)),
                cluster.configurationOf(machine));
    }
}
