package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.client.ClusterFile;
import dev.tercet.model.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    @TempDir
    Path folder;

    @Test
    void catchesAPlantedRingAndLeavesNothingBehind() throws Exception {
        try (Program demo = Program.tercet(folder, "demo", "--rate", 3_000)) {
            demo.awaitOutput("Caught a planted ring");
            Path cluster = Path.of(find(demo, "status --cluster (\\S+)"));
            assertThat(processesOf(cluster))
                    .hasSize(ClusterFile.read(cluster).nodes().size() + 1);
            try (HttpClient http = HttpClient.newHttpClient()) {
                HttpRequest count = HttpRequest.newBuilder(URI.create(find(demo, "Console: (\\S+)#") + "v1/count"))
                        .header("Authorization", "Bearer " + find(demo, "#token=(\\S+)"))
                        .build();
                assertThat(Json.read(
                                        http.send(count, HttpResponse.BodyHandlers.ofByteArray())
                                                .body(),
                                        Answers.Count.class)
                                .triangles())
                        .isPositive();
            }

            demo.terminate();
            assertThat(processesOf(cluster)).isEmpty();
            assertThat(cluster).doesNotExist();
        }
    }

    @Test
    void leavesNothingRunningEvenIfKilled() throws Exception {
        Path cluster = folder.resolve("demo");
        Path topology = Files.write(folder.resolve("three.json"), Json.write(Clique.threeSites()));
        try (Program demo = Program.tercet(
                folder, "demo", "--dir", cluster, "--topology", topology, "--nodes-per-site", 2, "--rate", 3_000)) {
            demo.awaitOutput("Console:");
            assertThat(processesOf(cluster)).hasSize(3 * 2 + 1);
            demo.kill();
        }
        Instant deadline = Instant.now().plusSeconds(30);
        while (!processesOf(cluster).isEmpty() && Instant.now().isBefore(deadline)) {
            Thread.sleep(100);
        }
        assertThat(processesOf(cluster)).isEmpty();
    }

    private static String find(Program demo, String pattern) throws IOException {
        Matcher matcher = Pattern.compile(pattern).matcher(demo.out());
        assertThat(matcher.find()).as(pattern).isTrue();
        return matcher.group(1);
    }

    private static List<String> processesOf(Path cluster) {
        return ProcessHandle.allProcesses()
                .flatMap(process -> process.info().commandLine().stream())
                .filter(line -> line.contains(cluster.toString()) && !line.contains("Main demo"))
                .toList();
    }
}
