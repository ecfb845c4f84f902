package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real graphs with published counts, replayed by an outside audit. Both are in a folder beside the checkout. */
@Execution(ExecutionMode.CONCURRENT)
class PublishedGraphsTest {
    private static final Path SHARED = Path.of(System.getProperty("tercet.shared", "../../../shared"));

    @ParameterizedTest
    @ValueSource(strings = {"collegemsg.csv.gz", "ego-facebook.csv.gz", "ca-grqc.csv.gz"})
    void theAuditPassesAndEndsOnThePublishedCount(String graph, @TempDir Path folder) throws Exception {
        Path audit = SHARED.resolve("audit/audit.py");
        Path records = SHARED.resolve("graphs").resolve(graph);
        assumeTrue(
                Files.exists(audit) && Files.exists(records),
                "there is no " + SHARED.toAbsolutePath().normalize());
        assumeTrue(
                new ProcessBuilder("sh", "-c", "python3 -c 'import numpy' && command -v g++")
                                .start()
                                .waitFor()
                        == 0,
                "the audit needs Python, numpy and g++");
        JsonNode expected = Json.MAPPER
                .readTree(records.resolveSibling("expected.json").toFile())
                .get(graph);

        try (LocalCluster cluster = LocalCluster.up(folder, Topology.halvard(), Drill.TWO_NODES_A_SITE)) {
            Process process = new ProcessBuilder(
                            "python3",
                            audit.toString(),
                            folder.toString(),
                            records.toString(),
                            "--rate=10000",
                            "--surges")
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as(output).isZero();

            TercetClient client = cluster.client();
            assertThat(client.count(Moment.LATEST).triangles())
                    .isEqualTo(expected.get("triangles").asLong());
            List<Long> numbers = expected.get("top")
                    .valueStream()
                    .map(row -> row.get(0).asLong())
                    .toList();
            List<Long> counts = expected.get("top")
                    .valueStream()
                    .map(row -> row.get(1).asLong())
                    .toList();
            assertThat(client.subscribers(numbers, Moment.LATEST).subscribers())
                    .extracting(Answers.Subscriber::triangles)
                    .isEqualTo(counts);
        }
    }
}
