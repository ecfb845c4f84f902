package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateViewTest {
    @Test
    void loadingThroughSymbolicLinksLeavesTheEarlierStateAsItWas(@TempDir Path root, @TempDir Path memory)
            throws IOException {
        Path voter = root.resolve("voter");
        VoterFiles.createEmpty(voter);
        // Loading will repair this one.
        Files.writeString(VoterFiles.stateIn(voter).resolve("acceptedEpoch"), "7");
        EarlierState earlier = new EarlierState(voter);
        earlier.startFromNothing(true);
        Map<Path, Integer> before = Disks.fingerprint(earlier.intact());
        // As on a full disk, this folder cannot be made.
        Files.createSymbolicLink(root.resolve("voter.view"), root.resolve("nowhere"));

        String outer = System.setProperty(VoterMemory.PROPERTY, memory.toString());
        try (StateView view = StateView.of(voter, earlier.toTakeBack())) {
            assertThat(view.folder()).startsWith(memory);
            VoterFiles.open(view.folder()).close();
            assertThat(VoterFiles.stateIn(view.folder()).resolve("acceptedEpoch"))
                    .hasContent("0");
        } finally {
            if (outer == null) {
                System.clearProperty(VoterMemory.PROPERTY);
            } else {
                System.setProperty(VoterMemory.PROPERTY, outer);
            }
        }
        assertThat(Disks.fingerprint(earlier.intact())).isEqualTo(before);
        assertThat(memory).isEmptyDirectory();
    }
}
