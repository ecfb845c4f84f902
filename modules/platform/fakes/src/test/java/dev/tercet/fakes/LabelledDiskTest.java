package dev.tercet.fakes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Disk;
import dev.tercet.platform.FolderCheck;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Owner;
import dev.tercet.platform.Platform;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LabelledDiskTest {
    private static final Owner OWNER = new Owner(0xc1, "a-1");
    private static final String GOLDEN = "tercet 9 00000000000000c1 a-1 parts/0/log 00da0713\n";
    private static final String FORMAT_5 = "tercet 5 00000000000000c1 a-1 parts/0/log 07749b3d\n";
    private static final String FORMAT_7 = "tercet 7 00000000000000c1 a-1 parts/0/log fa9d8c9f\n";

    private final World world = new World(1, Topologies.of(2, 1));
    private final Machine machine = world.machine("a-1");
    private final Platform platform = machine.boot();
    private final DiskFaults raw = machine.disk();
    private final Disk disk = new LabelledDisk(platform, OWNER);

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void theLabelIsStoredButHiddenAndSurvivesAChangeOfSuffix() {
        assertThat(read("parts/0/log.new")).isEmpty();
        write(disk, "parts/0/log.new", "some data");
        disk.rename("parts/0/log.new", "parts/0/log");

        assertThat(new String(raw.read("parts/0/log"), UTF_8)).isEqualTo(GOLDEN + GOLDEN + "some data");
        assertThat(read("parts/0/log")).isEqualTo("some data");
        assertThatThrownBy(() -> disk.rename("parts/0/log", "parts/1/log"))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aFileOfFormatFiveIsReadAndAppendedTo() {
        assertIsReadAndAppendedTo(FORMAT_5);
    }

    @Test
    void aFileOfFormatSevenIsReadAndAppendedTo() {
        assertIsReadAndAppendedTo(FORMAT_7);
    }

    private void assertIsReadAndAppendedTo(String label) {
        raw.write("parts/0/log", (label + label + "some").getBytes(UTF_8));
        assertThat(FolderCheck.ownerOf(platform.disk(), "a-1")).hasValue(OWNER);
        write(disk, "parts/0/log", " data");
        assertThat(read("parts/0/log")).isEqualTo("some data");
    }

    @Test
    void theContentOfAFileOfBlocksStartsAtABlock() {
        write(disk, "graphs/0-0/shards/3-7", "some data");
        byte[] stored = raw.read("graphs/0-0/shards/3-7");
        assertThat(new String(stored, UTF_8)).matches("(tercet [ -~]+\n){2}\0+some data");
        assertThat(stored).hasSize(Disk.BLOCK_BYTES + "some data".length());
        assertThat(read("graphs/0-0/shards/3-7")).isEqualTo("some data");
    }

    @Test
    void noDamagedByteOfALabelCostsTheFileOrChangesItsOwner() {
        write(disk, "parts/0/log", "some data");
        byte[] intact = raw.read("parts/0/log");
        for (int offset = 0; offset < 2 * GOLDEN.length(); offset++) {
            for (int value = 0; value < 256; value++) {
                byte[] damaged = intact.clone();
                damaged[offset] = (byte) value;
                raw.write("parts/0/log", damaged);
                assertThat(read("parts/0/log"))
                        .as("with %d at %d", value, offset)
                        .isEqualTo("some data");
                assertThat(FolderCheck.ownerOf(platform.disk(), "a-1")).hasValue(OWNER);
            }
        }
    }

    @Test
    void aFileOfAnotherPartOrWithoutALabelIsSetAsideAndLooksEmpty() {
        write(disk, "parts/1/log", "other data");
        byte[] misplaced = raw.read("parts/1/log");
        byte[] unlabelled = misplaced.clone();
        Arrays.fill(unlabelled, 0, 2 * GOLDEN.length(), (byte) 0);

        raw.write("parts/0/log", misplaced);
        assertThat(read("parts/0/log")).isEmpty();
        raw.write("parts/0/log", unlabelled);
        assertThat(read("parts/0/log")).isEmpty();

        assertThat(raw.read("set-aside/parts/0/log/1")).isEqualTo(misplaced);
        assertThat(raw.read("set-aside/parts/0/log/2")).isEqualTo(unlabelled);
    }

    @Test
    void aLabelThatWasCutShortIsWrittenAgain() {
        write(disk, "identity", "first");
        raw.cutShort("identity", 20);
        assertThat(FolderCheck.ownerOf(platform.disk(), "a-1")).isEmpty();
        write(disk, "identity", "second");
        assertThat(read("identity")).isEqualTo("second");
    }

    @Test
    void aFileOfAnotherClusterHaltsTheNodeAndIsThenRefused() {
        write(disk, "identity", "ours");
        write(new LabelledDisk(platform, new Owner(0xc2, "a-1")), "parts/0/log", "theirs");

        assertThatThrownBy(() -> disk.open("parts/0/log")).isInstanceOf(Cancelled.class);
        assertThat(machine.haltReason()).isPresent();
        assertThatThrownBy(() -> FolderCheck.ownerOf(machine.boot().disk(), "a-1"))
                .hasMessageStartingWith("the file parts/0/log belongs to node a-1 of cluster 00000000000000c2");
    }

    private static void write(Disk disk, String path, String text) {
        try (Disk.File file = disk.open(path)) {
            file.append(text.getBytes(UTF_8), 0, text.length());
        }
    }

    private String read(String path) {
        try (Disk.File file = disk.open(path)) {
            return new String(file.read(0, (int) file.size()), UTF_8);
        }
    }
}
