package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.client.ClusterFile;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's first hour, through the commands alone. */
class CommandLineTest {
    private static final Clique CLIQUE = new Clique(15);

    @TempDir
    Path folder;

    private Path cluster;

    @BeforeEach
    void up() throws Exception {
        cluster = folder.resolve("cluster");
        Path topology = Files.write(folder.resolve("three.json"), Json.write(Clique.threeSites()));
        tercet("cluster", "up", cluster, "--topology", topology, "--nodes-per-site", 2)
                .exitsWith(0);
    }

    @AfterEach
    void down() throws Exception {
        tercet("cluster", "down", cluster).exitsWith(0);
    }

    @Test
    void ingestAskBreakAndRestart() throws Exception {
        ingestFromAFileAndFromAPipe();
        askEveryQuestion();
        exportsComeOutAndGoBackIn();
        mistakesHaveTheirExitCodes();
        aRevokedNameGetsANewTokenOnlyThroughTheCluster();
        aCutFreezesTheWatermarkAndStatusSaysWhy();
        aRestartKeepsTheCount();
        thePythonClientPassesItsTests();
        aBackupRestoresOntoFewerMachines();
        onlyYoungerTokensOutliveRevokeOlder();
    }

    private void ingestFromAFileAndFromAPipe() throws Exception {
        List<String> lines = CLIQUE.lines();
        Path file = folder.resolve("calls.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(bytes("# from, to\n" + String.join("\n", lines.subList(0, 60))));
        }
        assertThat(tercet("ingest", file, "--site", "madrid", "--wait")
                        .exitsWith(0)
                        .out())
                .startsWith("60 records");

        JsonNode sent = tercet("ingest", "--wait", "--json")
                .reading(bytes(String.join("\r\n", lines.subList(50, lines.size()))))
                .json(JsonNode.class);
        assertThat(sent.at("/count/triangles").asLong()).isEqualTo(CLIQUE.triangles());
    }

    private void askEveryQuestion() throws Exception {
        long member = CLIQUE.member(1);
        assertThat(tercet("count").exitsWith(0).out()).startsWith("455 triangles among 105 edges");
        assertThat(tercet("subscriber", member, 7, "--json")
                        .json(Answers.Subscribers.class)
                        .subscribers())
                .containsExactly(
                        new Answers.Subscriber(member, CLIQUE.trianglesOfMember(), 14, 1),
                        new Answers.Subscriber(7, 0, 0, 0));

        Answers.TrianglePage first =
                tercet("triangles", member, "--limit", 50, "--json").json(Answers.TrianglePage.class);
        Answers.TrianglePage rest =
                tercet("triangles", member, "--cursor", first.next(), "--json").json(Answers.TrianglePage.class);
        assertThat(Stream.concat(first.triangles().stream(), rest.triangles().stream()))
                .doesNotHaveDuplicates()
                .hasSize((int) CLIQUE.trianglesOfMember());

        assertThat(tercet("surges", "--window", 900, "--json")
                        .json(Answers.Surges.class)
                        .subscribers())
                .hasSize(CLIQUE.size());
        assertThat(tercet("rings", "--window", 900, "--json")
                        .json(Answers.Rings.class)
                        .rings())
                .containsExactly(new Answers.Ring(
                        IntStream.range(0, CLIQUE.size())
                                .mapToObj(CLIQUE::member)
                                .sorted()
                                .toList(),
                        CLIQUE.triangles()));
        assertThat(tercet("watch", member, "--events", 2).exitsWith(0).out())
                .hasLineCount(2)
                .contains("455 triangles", member + ": 91");
    }

    /** One library writes Parquet and another reads it, so each checks the other. */
    private void exportsComeOutAndGoBackIn() throws Exception {
        Path counts = folder.resolve("counts.csv");
        tercet("export", "subscribers", "--out", counts).exitsWith(0);
        assertThat(Files.readAllLines(counts))
                .startsWith("subscriber,triangles,contacts")
                .hasSize(1 + CLIQUE.size())
                .containsAll(IntStream.range(0, CLIQUE.size())
                        .mapToObj(i -> CLIQUE.member(i) + ",91,14")
                        .toList());

        Path edges = folder.resolve("edges.parquet");
        tercet("export", "edges", "--out", edges).exitsWith(0);
        assertThat(tercet("ingest", edges, "--columns", "a,b", "--wait")
                        .exitsWith(0)
                        .out())
                .contains("105 records", "455 triangles among 105 edges");
    }

    /** With the system's Python, for which the package python3-pandas installs. */
    private void thePythonClientPassesItsTests() throws Exception {
        Map<String, String> environment = Map.of("TERCET_CLUSTER", cluster.toString());
        assertThat(Program.run(
                                folder,
                                environment,
                                "/usr/bin/python3",
                                "-B",
                                "-m",
                                "unittest",
                                "discover",
                                "../../../clients/python")
                        .exitsWith(0)
                        .err())
                .containsPattern("Ran [1-9]");
    }

    private void mistakesHaveTheirExitCodes() throws Exception {
        Program bad = tercet("ingest")
                .reading(bytes(CLIQUE.lines().getFirst() + "\n0,5\n"))
                .exitsWith(2);
        assertThat(bad.err()).contains("line 2");
        assertThat(bad.out()).isEmpty();
        tercet("count", "--url", "http://127.0.0.1:1", "--timeout", 0).exitsWith(3);
        tercet("count", "--url", ClusterFile.read(cluster).nodes().getFirst().url(), "--token", "forged")
                .exitsWith(4);
        tercet("cluster", "kill", cluster, "atlantis-1").exitsWith(5);
    }

    private void aRevokedNameGetsANewTokenOnlyThroughTheCluster() throws Exception {
        Object[] create = {"token", "create", "--name=nils", "--role=analyst", "--secrets", cluster.resolve("secrets")};
        String before = tercet(create).exitsWith(0).out().strip();
        tercet("token", "revoke", "nils").exitsWith(0);
        String unasked = Program.tercet(folder, create).exitsWith(0).out().strip();
        String after = tercet(create).exitsWith(0).out().strip();
        tercet("count", "--token", before).exitsWith(4);
        tercet("count", "--token", unasked).exitsWith(4);
        tercet("count", "--token", after).exitsWith(0);
    }

    private void onlyYoungerTokensOutliveRevokeOlder() throws Exception {
        Path secrets = cluster.resolve("secrets");
        Path copy = Files.createDirectory(folder.resolve("only the key"));
        Files.copy(secrets.resolve("token.key"), copy.resolve("token.key"));
        String older = signedAlone(secrets, "analyst");
        String own = signedAlone(secrets, "operator");
        String younger = signedAlone(secrets, "analyst");

        tercet("token", "revoke-older", "--token", own).exitsWith(0);

        tercet("token", "create", "--name=kari", "--role=analyst", "--secrets", copy)
                .exitsWith(0);
        tercet("count", "--token", older).exitsWith(4);
        tercet("count", "--token", younger).exitsWith(0);
        tercet("count", "--token", signedAlone(copy, "analyst")).exitsWith(0);
    }

    private String signedAlone(Path secrets, String role) throws Exception {
        return Program.tercet(folder, "token", "create", "--name=ola", "--role=" + role, "--secrets", secrets)
                .exitsWith(0)
                .out()
                .strip();
    }

    private void aCutFreezesTheWatermarkAndStatusSaysWhy() throws Exception {
        tercet("cluster", "cut", cluster, "virginia").exitsWith(0);
        try (Program watch = tercet("watch")) {
            watch.awaitOutput("site virginia");
        }
        assertThat(tercet("status", "--check").exitsWith(1).out()).contains("held back by site virginia");
        assertThat(tercet("count").exitsWith(0).out()).startsWith("455 triangles");

        tercet("cluster", "heal", cluster).exitsWith(0);
        assertThat(tercet("status", "--wait", "--timeout", 120).exitsWith(0).out())
                .contains("Redundancy is whole");
    }

    private void aRestartKeepsTheCount() throws Exception {
        long pid = ClusterFile.read(cluster).node("oslo-2").pid();
        tercet("cluster", "kill", cluster, "oslo-2").exitsWith(0);
        tercet("cluster", "start", cluster, "oslo-2", "--wait").exitsWith(0);
        assertThat(ClusterFile.read(cluster).node("oslo-2").pid()).isNotEqualTo(pid);

        Answers.Count before = tercet("count", "--json").json(Answers.Count.class);
        tercet("cluster", "down", cluster).exitsWith(0);
        tercet("cluster", "up", cluster).exitsWith(0);
        Answers.Count after = tercet("count", "--json").json(Answers.Count.class);
        assertThat(after.watermark()).isGreaterThan(before.watermark());
        assertThat(after.triangles()).isEqualTo(CLIQUE.triangles());
    }

    private void aBackupRestoresOntoFewerMachines() throws Exception {
        Path backups = folder.resolve("backups");
        tercet("backup", "--to", backups).exitsWith(0);
        tercet("ingest", "--any-id")
                .reading(bytes("4791,3492\n3492,193\n193,4791\n"))
                .exitsWith(0);
        watch(555);
        watch(556);
        JsonNode second = tercet("backup", "--to", backups, "--json").json(JsonNode.class);
        assertThat(second.at("/needs")).hasSize(1);
        Path before = folder.resolve("before.csv");
        tercet("export", "subscribers", "--out", before).exitsWith(0);
        tercet("erase", 4791, 555).exitsWith(0);
        Path erasures = folder.resolve("erasures.json");
        tercet("erasures", "--out", erasures).exitsWith(0);
        tercet("cluster", "down", cluster).exitsWith(0);

        Path restored = folder.resolve("restored");
        Object[] restore = {
            "cluster",
            "up",
            restored,
            "--restore",
            backups,
            "--topology",
            folder.resolve("three.json"),
            "--nodes-per-site",
            1
        };
        Path file = backups.resolve(second.at("/needs/0") + "/edges-0");
        Path hidden = Files.move(file, folder.resolve("hidden"));
        assertThat(tercet("backup", "verify", backups).exitsWith(1).err()).contains(file + " is missing");
        assertThat(tercet(restore).exitsWith(1).err()).contains(file + " is missing");
        Files.move(hidden, file);
        tercet(restore).exitsWith(0);
        cluster = restored;

        Path after = folder.resolve("after.csv");
        tercet("export", "subscribers", "--out", after).exitsWith(0);
        assertThat(Files.readAllLines(after))
                .contains("4791,1,2")
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(before));

        JsonNode again = tercet("erase", "--again", erasures, "--since", second.get("watermark"), "--json")
                .json(JsonNode.class);
        assertThat(again.get("subscribers").asInt()).isEqualTo(2);
        assertThat(TercetClient.of(cluster).listed(Alerts.ListName.WATCH).numbers())
                .map(Alerts.Listed::subscriber)
                .containsExactly(556L);
        tercet("export", "subscribers", "--out", after, "--min-watermark", again.get("done"))
                .exitsWith(0);
        assertThat(Files.readAllLines(after)).contains("3492,0,1").noneMatch(row -> row.startsWith("4791,"));
    }

    private void watch(long number) throws Exception {
        ClusterFile file = ClusterFile.read(cluster);
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(file.nodes().getFirst().url() + "/v1/lists/watch/" + number))
                .header("Authorization", "Bearer " + file.token())
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString("{}"))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        }
    }

    private Program tercet(Object... arguments) throws IOException {
        return Program.tercet(folder, Map.of("TERCET_CLUSTER", cluster.toString()), arguments);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
