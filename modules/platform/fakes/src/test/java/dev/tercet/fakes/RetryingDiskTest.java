package dev.tercet.fakes;

import static dev.tercet.fakes.DiskOperation.APPEND;
import static dev.tercet.fakes.DiskOperation.LIST;
import static dev.tercet.fakes.DiskOperation.OPEN;
import static dev.tercet.fakes.DiskOperation.READ;
import static dev.tercet.fakes.DiskOperation.RENAME;
import static dev.tercet.fakes.DiskOperation.SYNC;
import static dev.tercet.fakes.DiskOperation.TRUNCATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.RetryingDisk;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RetryingDiskTest {
    private static final int SECTOR_BYTES = 4096;

    private final World world = new World(1, Topologies.of(2, 1));
    private final Machine machine = world.machine("a-1");
    private final Platform platform = machine.boot();
    private final Disk disk = new RetryingDisk(platform);
    private final byte[] bytes = new byte[5 * SECTOR_BYTES];

    RetryingDiskTest() {
        new Random(1).nextBytes(bytes);
    }

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void passingErrorsAndHalfDoneAppendsLeaveNoTrace() {
        machine.disk().fail(30, OPEN, LIST, READ, APPEND, TRUNCATE, RENAME);
        world.await(start(this::write));
        assertThat(world.await(start(this::read))).isEqualTo(bytes);
        assertThat(world.await(start(() -> disk.list("log")))).containsExactly("1");
    }

    @Test
    void aListingWaitsForTheDiskInsteadOfComingBackEmpty() {
        world.await(start(this::write));
        machine.disk().fail(100);
        CompletableFuture<List<String>> names = start(() -> disk.list("log"));
        world.runFor(20_000);
        assertThat(names).isNotDone();
        machine.disk().heal();
        assertThat(world.await(names)).containsExactly("1");
    }

    @Test
    void aFailedSyncHaltsTheNodeAndIsNeverReportedAsASuccess() {
        machine.disk().fail(100, SYNC);
        CompletableFuture<Boolean> written = start(this::write);
        world.runFor(1_000);
        assertThat(written).isCompletedExceptionally();
        assertThat(machine.haltReason()).isPresent();
        assertThat(machine.disk().errors()).isEqualTo(1);
    }

    @Test
    void aDiskThatStaysBrokenHaltsTheNodeAndIsNotTakenForBadSectors() {
        world.await(start(this::write));
        Disk.File file = disk.open("log/1");
        machine.disk().fail(100);
        CompletableFuture<byte[]> read = start(() -> file.read(0, bytes.length));
        world.runFor(90_000);
        assertThat(read).isCompletedExceptionally();
        assertThat(machine.haltReason()).isPresent();
    }

    @Test
    void aBadSectorReadsAsZerosAndSparesTheRestOfTheFile() {
        world.await(start(this::write));
        machine.disk().spoilSector("log/1", 2 * SECTOR_BYTES + 17);
        Arrays.fill(bytes, 2 * SECTOR_BYTES, 3 * SECTOR_BYTES, (byte) 0);
        assertThat(world.await(start(this::read))).isEqualTo(bytes);

        long before = world.elapsedMillis();
        assertThat(world.await(start(this::read))).isEqualTo(bytes);
        assertThat(world.elapsedMillis() - before).as("the second read").isLessThan(1_000);
        assertThat(disk.list("")).containsExactly("log");
    }

    private <T> CompletableFuture<T> start(Supplier<T> work) {
        return machine.start(() -> platform.scheduler().offload(work));
    }

    private boolean write() {
        try (Disk.File file = disk.open("log/1.new")) {
            for (int offset = 0; offset < bytes.length; offset += 512) {
                file.append(bytes, offset, 512);
            }
            file.sync();
        }
        disk.rename("log/1.new", "log/1");
        return true;
    }

    private byte[] read() {
        try (Disk.File file = disk.open("log/1")) {
            return file.read(0, (int) file.size());
        }
    }
}
