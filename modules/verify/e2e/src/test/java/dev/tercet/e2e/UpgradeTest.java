package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.client.ClusterFile;
import dev.tercet.client.Producer;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Build;
import dev.tercet.model.Edges;
import dev.tercet.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replaces one build by another, a node at a time, while records arrive. bin/upgrade-test gives it the launchers of two
 * commits. Otherwise it goes from the build under test to a second build of the same sources, with another version.
 */
class UpgradeTest {
    private static final Path ROOT = Path.of("../../..");
    private static final Clique CLIQUE = new Clique(60);
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    // With two real commits this test can find an incompatibility, so set both through bin/upgrade-test before each
    // release; the gain was not measured. They are unset because a fixed old commit would go stale, and needs the
    // history, which a source archive lacks (journal/upgrades.md).
    private final String from = System.getProperty("tercet.upgrade.from");
    private String to = System.getProperty("tercet.upgrade.to");

    @TempDir
    Path folder;

    @Test
    void countsStayExactAndStatusFollowsTheUpgrade() throws Exception {
        if (to == null) {
            to = copyOfTheSources().resolve("bin/tercet").toString();
        }
        // This builds it, at a low priority so that the clusters of other tests do not starve.
        String version = Program.run(folder, Map.of("TERCET_BUILD_ID", "next"), "nice", "-n", 19, to, "--version")
                .exitsWith(0)
                .out()
                .strip()
                .split("[ ,]")[1];

        Path cluster = folder.resolve("cluster");
        Path topology = Files.write(folder.resolve("three.json"), Json.write(Clique.threeSites()));
        try {
            old("cluster", "up", cluster, "--topology", topology, "--nodes-per-site", 2)
                    .exitsWith(0);
            upgrade(cluster, version);
            finish(cluster);
        } finally {
            old("cluster", "down", cluster).exitsWith(0);
        }
    }

    private void upgrade(Path cluster, String version) throws Exception {
        TercetClient client = TercetClient.of(cluster).withPatience(PATIENCE);
        List<ClusterFile.Node> nodes = ClusterFile.read(cluster).nodes();
        assertThat(nodesThatRun(version, client.status())).isEmpty();
        int members = 0;
        for (ClusterFile.Node node : nodes) {
            old("cluster", "kill", cluster, node.name()).exitsWith(0);
            try (Program start = next("cluster", "start", cluster, node.name(), "--wait")) {
                // The site's other node takes these while this one is away, or catching up.
                for (int i = 0; i < CLIQUE.size() / nodes.size(); i++) {
                    join(members++, client.atSite(node.site()));
                }
                start.exitsWith(0);
            }
            next("status", "-c", cluster, "--wait", "--timeout", PATIENCE.toSeconds())
                    .exitsWith(0);
            TercetClient upgraded =
                    new TercetClient(List.of(client.nodes().get(nodes.indexOf(node)))).withPatience(PATIENCE);
            awaitVersions(upgraded, version, nodes.subList(0, nodes.indexOf(node) + 1));

            upgraded.advanceTo(client.watermark());
            Answers.Count count = upgraded.count(Moment.LATEST);
            assertThat(List.of(count.triangles(), count.edges()))
                    .containsExactly(new Clique(members).triangles(), new Clique(members).edges());
            assertThat(upgraded.subscribers(
                                    IntStream.range(0, members)
                                            .mapToObj(CLIQUE::member)
                                            .toList(),
                                    Moment.LATEST)
                            .subscribers())
                    .extracting(Answers.Subscriber::triangles)
                    .containsOnly(new Clique(members).trianglesOfMember());
        }
    }

    /** Once the newest format's rules hold, earlier calls lower the dates that the old build has stored. */
    private void finish(Path cluster) throws Exception {
        next("upgrade", "finalize", "-c", cluster).exitsWith(0);
        TercetClient client = TercetClient.of(cluster).withPatience(PATIENCE);
        assertThat(client.releases().format()).isEqualTo(Build.FORMAT);

        TercetClient producer =
                client.atSite(ClusterFile.read(cluster).nodes().getFirst().site());
        long earlier = Instant.now()
                .minus(Duration.ofHours(1))
                .truncatedTo(ChronoUnit.MINUTES)
                .toEpochMilli();
        Instant deadline = Instant.now().plus(PATIENCE);
        List<Answers.Contact> contacts;
        do {
            assertThat(Instant.now()).as("the rules of the newest format hold").isBefore(deadline);
            try (Producer calls = new Producer(producer, Producer.Options.DEFAULT, _ -> {})) {
                IntStream.range(1, CLIQUE.size())
                        .forEach(other -> calls.add(CLIQUE.member(0), CLIQUE.member(other), earlier));
                contacts = client.contacts(
                                CLIQUE.member(0),
                                CLIQUE.size(),
                                null,
                                Moment.atLeast(calls.flush().stamp()))
                        .contacts();
            }
        } while (contacts.getFirst().firstSeen() != earlier);

        assertThat(contacts).hasSize(CLIQUE.size() - 1).allMatch(contact -> contact.firstSeen() == earlier);
        assertThat(client.count(Moment.LATEST).triangles()).isEqualTo(CLIQUE.triangles());
        next("status", "-c", cluster, "--wait", "--timeout", PATIENCE.toSeconds())
                .exitsWith(0);
    }

    /** The member calls itself and all before it. Later answers of the client include that. */
    private static void join(int member, TercetClient client) {
        Edges calls = new Edges(member);
        IntStream.rangeClosed(0, member).forEach(other -> calls.add(CLIQUE.member(member), CLIQUE.member(other)));
        client.advanceTo(client.save("upgrade", member, calls).stamp());
    }

    private static void awaitVersions(TercetClient client, String version, List<ClusterFile.Node> upgraded)
            throws InterruptedException {
        List<String> names = upgraded.stream().map(ClusterFile.Node::name).toList();
        Instant deadline = Instant.now().plus(PATIENCE);
        for (Status status = client.status(); !nodesThatRun(version, status).equals(names); status = client.status()) {
            assertThat(Instant.now())
                    .as("%s on %s, in %s", version, names, status)
                    .isBefore(deadline);
            Thread.sleep(100);
        }
    }

    private static List<String> nodesThatRun(String version, Status status) {
        return status.nodes().stream()
                .filter(node -> version.equals(node.version()))
                .map(Status.Node::name)
                .toList();
    }

    private Path copyOfTheSources() throws Exception {
        Path copy = Files.createDirectory(folder.resolve("next"));
        String script = "tar -C \"$0\" --exclude target -c bin pom.xml modules | tar -C \"$1\" -x";
        Program.run(folder, Map.of(), "bash", "-o", "pipefail", "-c", script, ROOT, copy)
                .exitsWith(0);
        return copy;
    }

    private Program old(Object... arguments) throws IOException {
        return from == null ? Program.tercet(folder, arguments) : Program.run(folder, Map.of(), from, arguments);
    }

    private Program next(Object... arguments) throws IOException {
        return Program.run(folder, Map.of(), to, arguments);
    }
}
