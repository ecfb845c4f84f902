package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.DiskFaults;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node is started on files that are not its own. These tests know no file's name but that of the identity. */
@Tag("slow")
class WrongDiskTest {
    private final Cluster cluster = new Cluster().startAll();
    private final World world = cluster.world;
    private final Machine victim = world.machine("b-1");
    private final DiskFaults disk = victim.disk();

    @BeforeEach
    void fill() {
        cluster.grow(20);
        world.runFor(30_000);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void anotherNodesDiskIsRefusedHoweverItsIdentityIsDamaged() {
        Machine.Backup foreign = world.machine("d-1").backUp();
        for (Consumer<String> damage : List.<Consumer<String>>of(
                _ -> {}, path -> disk.flipBit(path, 14), path -> disk.cutShort(path, 9), disk::delete)) {
            victim.rollBack(foreign);
            damage.accept("identity");
            assertRefusedAndUntouched("belongs to node d-1 of cluster");
        }
    }

    @Test
    void oneFileOfAnotherNodeIsEnoughToRefuseTheFolder() {
        victim.kill();
        DiskFaults other = world.machine("d-1").disk();
        String path = other.files().getLast();
        disk.write(path, other.read(path));
        assertRefusedAndUntouched("the file " + path + " belongs to node d-1");
    }

    @Test
    void theDiskOfTheSameNodeOfAnotherClusterIsRefused() {
        try (Cluster other = new Cluster(6).startAll()) {
            other.grow(5);
            victim.rollBack(other.world.machine("b-1").backUp());
        }
        disk.delete("identity");
        assertRefusedAndUntouched("the data folder belongs to node b-1 of cluster");
    }

    @Test
    void filesWithoutLabelsAreRefused() {
        victim.wipe();
        disk.write("data", new byte[1_000]);
        assertRefusedAndUntouched("none names its owner");
    }

    @Test
    void aFolderWithNothingButATornIdentityCountsAsEmpty() {
        int length = disk.read("identity").length;
        victim.wipe();
        disk.write("identity", new byte[length]);

        cluster.start(victim);

        world.runFor(5_000);
        cluster.awaitWhole();
    }

    @Test
    void filesThatHaveChangedPlacesAreSetAsideAndRebuilt() {
        victim.kill();
        List<String> paths = disk.files();
        List<byte[]> contents = paths.stream().map(disk::read).toList();
        for (int i = 0; i < paths.size(); i++) {
            disk.write(paths.get(i), contents.get((i + 1) % paths.size()));
        }
        cluster.start(victim);
        world.runFor(5_000);
        cluster.awaitWhole();

        assertThat(disk.files()).anyMatch(path -> path.startsWith("set-aside/"));
        world.machine("b-2").kill();
        world.runFor(8_000);
        cluster.grow(5);
        cluster.assertExact();
    }

    private void assertRefusedAndUntouched(String reason) {
        List<String> before = fingerprints();
        assertThat(cluster.refusalOf(victim)).contains(reason);
        assertThat(fingerprints()).isEqualTo(before);
        world.runFor(8_000);
        cluster.grow(5);
        cluster.assertExact();
    }

    private List<String> fingerprints() {
        return disk.files().stream()
                .map(path -> path + " " + Arrays.hashCode(disk.read(path)))
                .toList();
    }
}
