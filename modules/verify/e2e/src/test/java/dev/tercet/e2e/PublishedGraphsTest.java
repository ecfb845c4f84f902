package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.Producer;
import dev.tercet.client.TercetClient;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import dev.tercet.workload.Census;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Real graphs with published counts. A folder of them has an {@code expected.json}, as in {@code resources/graphs}.
 * Larger ones are not ours to distribute, so they are tested only if {@code TERCET_GRAPHS} names such a folder.
 */
@Execution(ExecutionMode.CONCURRENT)
class PublishedGraphsTest {
    /** Each graph gets its own range of numbers, so that one cluster can count them all. */
    private static final long NUMBERS_PER_GRAPH = 1_000_000_000;

    private static final long PATIENCE_MS = 60_000;

    @Test
    @Tag("quick")
    void theKarateClubHasItsPublishedCount(@TempDir Path folder) throws IOException {
        countAll(Path.of("src/test/resources/graphs"), Clique.threeSites(), folder);
    }

    @Test
    void largerGraphsHaveTheirPublishedCounts(@TempDir Path folder) throws IOException {
        // This checks the counts of larger real graphs, so set it if you have them and have changed the counting; the
        // gain was not measured. It is unset because they are not ours to distribute. No journal entry or page in docs/
        // covers it.
        String graphs = System.getenv("TERCET_GRAPHS");
        assumeTrue(graphs != null, "TERCET_GRAPHS is not set");
        countAll(Path.of(graphs), Topology.halvard(), folder);
    }

    private static void countAll(Path graphs, Topology topology, Path folder) throws IOException {
        JsonNode expected = Json.MAPPER.readTree(graphs.resolve("expected.json").toFile());
        try (LocalCluster cluster = LocalCluster.up(folder, topology, Scenario.TWO_NODES_A_SITE)) {
            TercetClient client = cluster.client();
            List<long[]> sent = new ArrayList<>();
            long triangles = 0;
            for (Map.Entry<String, JsonNode> graph : expected.properties()) {
                long offset = sent.size() * NUMBERS_PER_GRAPH;
                sent.add(read(graphs.resolve(graph.getKey()), offset));
                Moment counted = new Moment(false, send(sent.getLast(), client, topology), null, PATIENCE_MS);

                triangles += graph.getValue().get("triangles").asLong();
                assertThat(client.count(counted).triangles()).as(graph.getKey()).isEqualTo(triangles);
                List<JsonNode> top = graph.getValue().get("top").valueStream().toList();
                List<Long> numbers =
                        top.stream().map(row -> offset + row.get(0).asLong()).toList();
                assertThat(client.subscribers(numbers, counted).subscribers())
                        .extracting(Answers.Subscriber::triangles)
                        .isEqualTo(top.stream().map(row -> row.get(1).asLong()).toList());
            }
            assertThat(Census.check(sent, client).problems()).isEmpty();
        }
    }

    private static long[] read(Path file, long offset) throws IOException {
        try (InputStream bytes = Files.newInputStream(file);
                InputStream text = file.toString().endsWith(".gz") ? new GZIPInputStream(bytes) : bytes) {
            return Stream.of(new String(text.readAllBytes(), StandardCharsets.US_ASCII).split("[,\n]"))
                    .mapToLong(number -> offset + Long.parseLong(number))
                    .toArray();
        }
    }

    /** Deals the records out to all sites, and returns the last stamp. */
    private static long send(long[] ends, TercetClient client, Topology topology) {
        List<Producer> producers = topology.sites().stream()
                .map(site -> new Producer(client.atSite(site.name()), Producer.Options.DEFAULT))
                .toList();
        try {
            for (int record = 0; record < ends.length / 2; record++) {
                producers.get(record % producers.size()).add(ends[2 * record], ends[2 * record + 1]);
            }
            return producers.stream()
                    .mapToLong(producer -> producer.flush().stamp())
                    .max()
                    .orElseThrow();
        } finally {
            producers.forEach(Producer::close);
        }
    }
}
