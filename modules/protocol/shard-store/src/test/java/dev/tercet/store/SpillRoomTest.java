package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.platform.tuning.Tuning;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A long rewind on a node with little memory and a small disk. */
@Tag("slow")
class SpillRoomTest {
    private static final long RESERVE_BYTES = Tuning.SHIPPED.engine().spareDiskBytes;

    private final Rig rig = new Rig(9, false);
    private final Machine machine = rig.machine("a-1");
    private CountingDisk disk;
    private PartStore store;

    @BeforeEach
    void countForLong() {
        machine.setMemoryBytes(200_000);
        rig.setArchiving(false);
        rig.start();
        rig.adapt = platform -> {
            disk = new CountingDisk(platform.disk());
            return platform.withDisk(disk);
        };
        rig.boot("a-1");
        rig.world.runFor(100_000);
        rig.setFlowing(false);
        rig.world.runFor(3_000);
        store = rig.store("a-1");
        rig.pause("a-1");
    }

    @AfterEach
    void close() {
        rig.close();
    }

    /** There is room above the reserve for any one shard, but not for all. */
    @Test
    void allSpillsTogetherLeaveTheReserve() {
        long fileBytes = rig.shardFiles("a-1").stream()
                .mapToLong(path -> machine.disk().read(path).length)
                .sum();
        machine.fillDisk(RESERVE_BYTES + fileBytes * 7 / 8);
        var seeking = machine.start(() -> {
            store.seek(rig.archived());
            return true;
        });
        awaitWithinReserve("the rewind has ended", seeking::isDone);
        assertThat(disk.namelessBytes()).as("what was spilled").isPositive();
        rig.resume("a-1");
        awaitWithinReserve("a-1 has computed it all again", () -> store.position() == rig.sealed());
        rig.assertAllExact();
    }

    /** Only a rewrite used to free a spill, and the spills had the room that it needed. */
    @Test
    void spillsGiveWayWhenSomethingElseFillsTheDisk() {
        rewindHalfway();
        machine.fillDisk(disk.namelessBytes());
        rig.resume("a-1");
        rig.setFlowing(true);
        rig.await("the spills have gone", () -> disk.namelessBytes() == 0);
        long sealed = rig.sealed();
        rig.await("a-1 counts on in the room that they had", () -> store.isWhole() && store.position() > sealed);
        machine.freeDisk();
        rig.assertAllExact();
        assertThat(machine.haltReason()).isEmpty();
    }

    @Test
    void spillsStayWhileTheDiskHasRoomToWork() {
        rewindHalfway();
        long spilledBytes = disk.namelessBytes();
        machine.fillDisk(RESERVE_BYTES / 2);
        rig.world.runFor(10_000);
        assertThat(disk.namelessBytes()).isEqualTo(spilledBytes);
        rig.resume("a-1");
        rig.setFlowing(true);
        rig.await("the spills have gone", () -> disk.namelessBytes() == 0);
        rig.assertAllExact();
    }

    @Test
    void aRewindThatLosesItsSpillsOnTheWayIsRepeatedInMemory() {
        machine.disk().slowFileSyncs(2_000);
        var seeking = machine.start(() -> {
            store.seek(rig.archived());
            return true;
        });
        rig.await("a shard has been spilled", () -> disk.namelessBytes() > 0);
        machine.fillDisk(RESERVE_BYTES / 8);
        rig.await("the rewind has ended", seeking::isDone);
        rig.await("a-1 is whole without spills", () -> disk.namelessBytes() == 0 && store.isWhole());
        rig.world.runFor(10_000);
        machine.run(() -> store.seek(rig.archived()));
        assertThat(disk.namelessBytes()).isZero();
        assertThat(machine.call(() -> Rig.readRows(store)).value()).isEqualTo(Rig.rowsAt(rig.archived()));
        rig.resume("a-1");
        rig.assertAllExact();
    }

    private void rewindHalfway() {
        machine.run(() -> store.seek((rig.archived() + rig.sealed()) / 2));
        assertThat(disk.namelessBytes()).as("what was spilled").isPositive();
    }

    private void awaitWithinReserve(String what, BooleanSupplier condition) {
        rig.await(what, () -> {
            if (disk.namelessBytes() > 0) {
                assertThat(disk.freeBytes()).as("the room beside the spills").isGreaterThanOrEqualTo(RESERVE_BYTES);
            }
            return condition.getAsBoolean();
        });
    }
}
