package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class WarmUpTest {
    @Test
    void theScratchClusterTakesRecordsAndLeavesNothingBehind(@TempDir Path data) throws IOException {
        Files.createFile(Files.createDirectories(data.resolve("scratch")).resolve("left by a crash"));

        // A warm-up ends on time whatever it has achieved, so a slow machine needs a longer one.
        long records = 0;
        for (int seconds = 8; records == 0 && seconds <= 128; seconds *= 2) {
            records = WarmUp.run(data.resolve("scratch"), 2, Instant.now().plusSeconds(seconds));
        }

        assertThat(records).isPositive();
        assertThat(data).isEmptyDirectory();
    }
}
