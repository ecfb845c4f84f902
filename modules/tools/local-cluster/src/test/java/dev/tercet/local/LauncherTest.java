package dev.tercet.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Topology;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
    @Test
    void aClusterMovesIfAnotherTakesItsBlockBeforeTheEmulatorIsUp(@TempDir Path root) throws IOException {
        Folder folder = new Folder(root);
        Files.createDirectories(folder.logs());
        Files.createDirectories(folder.run());
        Block taken = Block.anyFree();
        Launcher launcher = new Launcher(
                folder, ClusterOptions.OWNED, Layout.plan(Topology.halvard(), ClusterOptions.OWNED, taken));

        try (ServerSocket _ = taken.claim()) {
            Block held = launcher.claim(ProcessHandle.current().pid()).layout().block();

            assertThat(held)
                    .isNotEqualTo(taken)
                    .isEqualTo(Launcher.read(folder).layout().block());
            assertThat(held.isFree()).isFalse();
        } finally {
            Daemon.kill(List.of(launcher.emulator()));
        }
    }

    @Test
    void aClusterWhoseFoldersHaveAllBeenEmptiedIsNotFoundedAgain(@TempDir Path root) throws IOException {
        Folder folder = new Folder(root);
        Files.createDirectories(folder.run());
        Layout layout = Layout.plan(Topology.halvard(), ClusterOptions.OWNED, Block.anyFree());
        new Launcher(folder, ClusterOptions.OWNED, layout).writeConfiguration();

        assertThatThrownBy(() -> LocalCluster.up(root, Topology.halvard(), ClusterOptions.OWNED))
                .hasMessageContaining("every node's folder is empty");
    }
}
