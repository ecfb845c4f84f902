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

        long records = WarmUp.run(data.resolve("scratch"), 2, Instant.now().plusSeconds(15));

        assertThat(records).isPositive();
        assertThat(data).isEmptyDirectory();
    }
}
