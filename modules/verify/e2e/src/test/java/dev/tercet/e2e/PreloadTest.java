package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.graph.Grouping;
import dev.tercet.model.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreloadTest {
    @TempDir
    private Path folder;

    /** The graph is just large enough for a hub whose row is sliced. */
    @Test
    void aClusterThatIsFoundedOnSettledCountsItsArrivalsAndDepartures() throws Exception {
        Path topology = Files.write(folder.resolve("three.json"), Json.write(Clique.threeSites()));
        Path cluster = folder.resolve("cluster");
        Path history = folder.resolve("load.jsonl.gz");
        String graph = " --subscribers 600k --density 1 --rate 10k ";
        tercet("preload " + cluster + graph + "--deltas 0.3 --nodes-per-site 1 --jvm-warm-up 0 --topology " + topology)
                .exitsWith(0);
        try {
            assertThat(tercet("status --json -c " + cluster)
                            .json(JsonNode.class)
                            .findValues("deltas"))
                    .as("the deltas are filled before any record has come")
                    .hasSize(3)
                    .allMatch(bytes -> bytes.asLong() > 1 << 20);
            assertThat(tercet("load -c " + cluster + graph + "--workload settled --seconds 1 --seed 2")
                            .exitsWith(2)
                            .err())
                    .contains("does not hold this graph");
            JsonNode figures = tercet("load -c " + cluster + graph + "--workload settled --seconds 10 --json --history "
                            + history)
                    .json(JsonNode.class);
            assertThat(figures.get("largest_degree").asLong()).isGreaterThan(Grouping.USUAL_HUB_ROW);
        } finally {
            tercet("cluster down " + cluster).exitsWith(0);
        }
        JsonNode turnover =
                tercet("verify --json " + history).json(JsonNode.class).get("turnover");
        assertThat(turnover.get("arrived").asLong()).isPositive();
        assertThat(turnover.get("departed").asLong()).isPositive();
    }

    private Program tercet(String words) throws Exception {
        return Program.tercet(folder, (Object[]) words.split(" "));
    }
}
