package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.platform.tuning.Tuning;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A long rewind on a node with little memory and a small disk. */
@Tag("slow")
class SpillRoomTest {
    private static final long MEMORY_BYTES = 200_000;
    private static final long RESERVE_BYTES = Tuning.SHIPPED.engine().spareDiskBytes;

    /** A quarter more than the amount below which lanes refuse batches. */
    private static final long LEAST_FREE_BYTES = Tuning.SHIPPED.admission().minFreeDiskBytes * 5 / 4;

    private final Rig rig = new Rig(9, false);
    private final Machine machine = rig.machine("a-1");
    private CountingDisk disk;
    private PartStore store;

    @BeforeEach
    void countForLong() {
        machine.setMemoryBytes(MEMORY_BYTES);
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

    /** There is room above the reserve for any one shard, but not for all. That is enough for this rewind. */
    @Test
    void allSpillsTogetherLeaveTheReserve() {
        assertAllSpillsTogetherLeave(RESERVE_BYTES, epochBackBy(55));
    }

    /** On the same disk, a whole rewind needs more than both the memory and the room above the reserve. */
    @Test
    void aWholeRewindArrivesAndTakesTheReserveOnlyOnceTheMemoryIsNearlyFull() {
        fillDiskAbove(RESERVE_BYTES);
        var seeking = machine.start(() -> {
            store.seek(rig.archived());
            return true;
        });
        LongAccumulator mostDeltaBytes = new LongAccumulator(Math::max, 0);

        rig.await("the rewind has ended", () -> {
            mostDeltaBytes.accumulate(store.deltaBytes());
            if (mostDeltaBytes.get() < MEMORY_BYTES * 3 / 4) {
                assertThat(disk.freeBytes()).as("the room beside the spills").isGreaterThanOrEqualTo(RESERVE_BYTES);
            }
            return seeking.isDone();
        });

        assertThat(seeking).isCompletedWithValue(true);
        assertThat(mostDeltaBytes.get()).isLessThan(MEMORY_BYTES);
        assertThat(machine.call(() -> Rig.readRows(store)).value()).isEqualTo(Rig.rowsAt(rig.archived()));
        rig.resume("a-1");
        awaitLeaving(LEAST_FREE_BYTES, "a-1 has computed it all again", () -> store.position() == rig.sealed());
        rig.assertAllExact();
    }

    /** The room does not suffice for all of its spills, so it stops on the way. */
    @Test
    void aRewindThatFillsTheMemorySpillsIntoTheReserveButLeavesTheLanesTheirRoom() {
        assertAllSpillsTogetherLeave(LEAST_FREE_BYTES, rig.archived());
    }

    /** Without these spills it would have to stop. */
    @Test
    void aRewindThatFillsTheMemoryArrivesIfPartOfTheReserveSuffices() {
        machine.fillDisk(LEAST_FREE_BYTES + (1 << 20));

        machine.run(() -> store.seek(rig.archived()));

        assertThat(store.deltaBytes()).isLessThan(MEMORY_BYTES);
        assertThat(disk.namelessBytes()).as("what was spilled").isPositive();
        assertThat(disk.freeBytes()).isGreaterThanOrEqualTo(LEAST_FREE_BYTES);
        assertThat(machine.call(() -> Rig.readRows(store)).value()).isEqualTo(Rig.rowsAt(rig.archived()));
    }

    @Test
    void spillsLeaveTheLogsRoomToGrowBeforeBatchesAreRefused() {
        machine.fillDisk(LEAST_FREE_BYTES);

        assertThatThrownBy(() -> machine.run(() -> store.seek(rig.archived())))
                .hasMessageContaining("no room for a rewind");
        assertThat(disk.namelessBytes()).isZero();
    }

    /** With more room on the disk, this rewind would spill. */
    @Test
    void aRewindThatFitsTheMemoryLeavesTheReserveAlone() {
        machine.fillDisk(RESERVE_BYTES);

        machine.run(() -> store.seek(epochBackBy(45)));

        assertThat(store.deltaBytes()).isGreaterThan((long) (Tuning.SHIPPED.store().spillShare * MEMORY_BYTES));
        assertThat(disk.freeBytes()).as("the room beside the spills").isGreaterThanOrEqualTo(RESERVE_BYTES);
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
    void aRewindThatLosesItsSpillsOnTheWayIsRepeatedOnceThereIsRoom() {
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
        assertThatThrownBy(() -> machine.run(() -> store.seek(rig.archived())))
                .hasMessageContaining("no room for a rewind");
        assertThat(disk.namelessBytes()).isZero();
        machine.freeDisk();
        machine.run(() -> store.seek(rig.archived()));
        assertThat(machine.call(() -> Rig.readRows(store)).value()).isEqualTo(Rig.rowsAt(rig.archived()));
        rig.resume("a-1");
        rig.assertAllExact();
    }

    /** The disk has too little room for another spill, and too much for the earlier ones to be given up. */
    @Test
    @KnownBug(page = "long-rewind-passes-the-budget", failsWith = "the deltas on the way forward")
    void theWayForwardStaysWithinTheBudgetOnADiskThatHasFilledMeanwhile() {
        machine.run(() -> store.seek(rig.archived()));
        machine.fillDisk(LEAST_FREE_BYTES);

        var seeking = machine.start(() -> {
            store.seek(rig.sealed());
            return true;
        });

        LongAccumulator mostDeltaBytes = new LongAccumulator(Math::max, 0);
        rig.await("it has arrived, or stopped for room", () -> {
            mostDeltaBytes.accumulate(store.deltaBytes());
            return seeking.isDone();
        });
        machine.freeDisk();
        rig.resume("a-1");
        rig.assertAllExact();
        assertThat(mostDeltaBytes.get())
                .as("what the bug costs, which is 1.7 budgets")
                .isLessThan(MEMORY_BYTES * 5 / 2);
        assertThat(mostDeltaBytes.get()).as("the deltas on the way forward").isLessThan(MEMORY_BYTES);
    }

    /** Leaves room above that much for any one shard, but not for all. */
    private void fillDiskAbove(long freeBytes) {
        long fileBytes = rig.shardFiles("a-1").stream()
                .mapToLong(path -> machine.disk().read(path).length)
                .sum();
        machine.fillDisk(freeBytes + fileBytes * 7 / 8);
    }

    private void assertAllSpillsTogetherLeave(long freeBytes, long epoch) {
        fillDiskAbove(freeBytes);
        var seeking = machine.start(() -> {
            store.seek(epoch);
            return true;
        });
        awaitLeaving(freeBytes, "the rewind has ended", seeking::isDone);
        assertThat(store.deltaBytes()).as("the deltas after the rewind").isLessThan(MEMORY_BYTES);
        assertThat(disk.namelessBytes()).as("what was spilled").isPositive();
        rig.resume("a-1");
        awaitLeaving(freeBytes, "a-1 has computed it all again", () -> store.position() == rig.sealed());
        rig.assertAllExact();
    }

    private long epochBackBy(int percent) {
        return rig.sealed() - (rig.sealed() - rig.archived()) * percent / 100;
    }

    private void rewindHalfway() {
        machine.run(() -> store.seek((rig.archived() + rig.sealed()) / 2));
        assertThat(disk.namelessBytes()).as("what was spilled").isPositive();
    }

    private void awaitLeaving(long freeBytes, String what, BooleanSupplier condition) {
        rig.await(what, () -> {
            if (disk.namelessBytes() > 0) {
                assertThat(disk.freeBytes()).as("the room beside the spills").isGreaterThanOrEqualTo(freeBytes);
            }
            return condition.getAsBoolean();
        });
    }
}
