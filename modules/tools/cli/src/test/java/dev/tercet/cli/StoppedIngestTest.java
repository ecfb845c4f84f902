package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoppedIngestTest {
    @Test
    void aSignalLeavesTheNumberOfSavedRecordsAndTheRejects(@TempDir Path folder) throws Exception {
        // With one batch in flight, the second is sent only once the first is counted.
        CountDownLatch batches = new CountDownLatch(2);
        Path said = folder.resolve("said");
        Path rejects = folder.resolve("rejects.csv");
        try (StandIn node = new StandIn(target -> {
            if (target.startsWith("/v1/edges")) {
                batches.countDown();
            }
            return "{'stamp': 700, 'records': 1}";
        })) {
            Process ingest = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "--class-path=" + System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "ingest",
                            "--url=" + node.url(),
                            "--batch=1",
                            "--in-flight=1",
                            "--rejects=" + rejects)
                    .redirectError(said.toFile())
                    .start();
            try {
                ingest.outputWriter(StandardCharsets.UTF_8)
                        .append("112,113\n" + "4791234567,4791234568\n".repeat(2))
                        .flush();
                assertThat(batches.await(2, TimeUnit.MINUTES)).isTrue();
                // Process.destroy would also close its input, which ends an ingest in the usual way.
                ingest.toHandle().destroy();
                assertThat(ingest.waitFor(2, TimeUnit.MINUTES)).isTrue();
            } finally {
                ingest.destroyForcibly();
            }
        }
        assertThat(Files.readString(said)).containsPattern("Stopped with [12] records acknowledged");
        assertThat(Files.readString(rejects)).contains("112,113");
    }
}
