package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JdkFloorTest {
    @Test
    void theLauncherPassesOverJdksOnWhichVirtualThreadsHang(@TempDir Path home) throws Exception {
        Path java = Files.createFile(Files.createDirectory(home.resolve("bin")).resolve("java"));
        assertThat(java.toFile().setExecutable(true)).isTrue();
        List<String> accepted = new ArrayList<>();
        for (String version : List.of("21.0.9", "25", "25-ea", "25.0.2", "25.0.3", "25.0.10.1", "26")) {
            Files.writeString(home.resolve("release"), "JAVA_VERSION=\"" + version + "\"\n");
            Process check = new ProcessBuilder(
                            "bash", "-c", "source ../../../bin/jdk.sh; is_jdk_25 \"$0\"", home.toString())
                    .start();
            if (check.waitFor() == 0) {
                accepted.add(version);
            }
        }
        assertThat(accepted).containsExactly("25.0.3", "25.0.10.1", "26");
    }
}
