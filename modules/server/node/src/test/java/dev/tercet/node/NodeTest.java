package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTest {
    @TempDir
    Path folder;

    @Test
    void refusesAnExposedHostOrAnUnknownNameBeforeItTouchesTheDisk() throws IOException {
        assertThatThrownBy(() -> run("127.0.0.1", "oslo-1", "0.0.0.0"))
                .hasMessageContaining("refusing to listen at 0.0.0.0");
        assertThatThrownBy(() -> run("192.0.2.1", "oslo-1", "127.0.0.1"))
                .hasMessageContaining("refusing to listen at 192.0.2.1");
        assertThatThrownBy(() -> run("127.0.0.1", "bergen-1", null)).hasMessageContaining("no node named bergen-1");
        assertThat(folder.resolve("data")).doesNotExist();
    }

    @Test
    void refusesAFolderWhoseRestoreHasNotFinished() throws IOException {
        try (DataFolder data = new DataFolder(folder.resolve("data"))) {
            data.beginFilling();
        }
        assertThatThrownBy(() -> run("127.0.0.1", "oslo-1", null)).hasMessageContaining("has not finished");
    }

    @Test
    void refusesAHeapThatIsTooSmallForItsPartsAndSaysWhatItNeeds() {
        Settings fourParts = Settings.DEFAULT.withParts(4, 16);
        Node.requireHeapForStatedParts(Topologies.of(3, 2, fourParts), "a-1", 512 << 20);
        Topology alone = Topologies.of(3, 1, fourParts);
        assertThatThrownBy(() -> Node.requireHeapForStatedParts(alone, "a-1", 512 << 20))
                .hasMessageContainingAll("a heap of 512 MB", "needs 608 MB", "-Xmx694m");
        Node.requireHeapForStatedParts(alone, "a-1", 694 << 20);
    }

    @Test
    void evenOnePartNeedsRoomForTheLargestBatches() {
        Topology onePart = Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 16));

        assertThatThrownBy(() -> Node.requireHeapForStatedParts(onePart, "a-1", 224 << 20))
                .hasMessageContaining("needs 352 MB")
                .hasMessageEndingWith("-Xmx402m or more");
    }

    @Test
    void aFileThatLeavesThePartsOutIsCheckedForThoseOfTheFounding() {
        // By default it would have four parts, which need 608 MB.
        Topology unstated = Topologies.of(3, 1, Settings.DEFAULT);
        Node.requireHeapForStatedParts(unstated, "a-1", 352 << 20);
        Node.requireHeapForFoundedParts(unstated, Settings.DEFAULT.withParts(2, 16), "a-1", 352 << 20);

        Topology shrunk = Topologies.of(3, 2, Settings.DEFAULT);
        assertThatThrownBy(() ->
                        Node.requireHeapForFoundedParts(shrunk, Settings.DEFAULT.withParts(16, 16), "a-1", 512 << 20))
                .hasMessageContainingAll("needs 1120 MB", "16 parts");
    }

    private void run(String osloHost, String name, String httpHost) throws IOException {
        String example = Files.readString(Path.of("../../../deploy/five-sites.json"));
        Path config =
                Files.writeString(folder.resolve("cluster.json"), example.replace("oslo-1.example.net", osloHost));
        Node.run(new NodeOptions(
                config, name, folder.resolve("data"), false, false, null, httpHost, 0, 0, null, null, 0));
    }
}
