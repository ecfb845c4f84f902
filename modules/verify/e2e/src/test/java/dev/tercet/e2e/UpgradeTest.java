package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
 * commits. Otherwise it goes from the last release to the build under test. A checkout that lacks the release's commit
 * goes from the build under test to a second build of the same sources, and reports the test as skipped.
 */
class UpgradeTest {
    private static final Path ROOT = Path.of("../../..");
    private static final Clique CLIQUE = new Clique(60);
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private static final String LAST_RELEASE = "025c0780661faf1a32556ea321e8728b3a19b4f7";

    /** This and the next are launchers, or null for the build under test. */
    private String from = System.getProperty("tercet.upgrade.from");

    private String to = System.getProperty("tercet.upgrade.to");

    @TempDir
    Path folder;

    @Test
    void countsStayExactAndStatusFollowsTheUpgrade() throws Exception {
        boolean hasTwoCommits = from != null || hasTheLastRelease();
        if (!hasTwoCommits) {
            to = build("next", "tar -C \"$0\" --exclude target -c bin pom.xml modules");
        } else if (from == null) {
            from = build("released", "git --git-dir \"$0/.git\" archive " + LAST_RELEASE + " bin pom.xml modules");
        }
        String version = next("--version").exitsWith(0).out().strip().split("[ ,]")[1];

        Path cluster = folder.resolve("cluster");
        Path topology = Files.write(folder.resolve("three.json"), Json.write(Clique.threeSites()));
        try {
            old("cluster", "up", cluster, "--topology", topology, "--nodes-per-site", 2)
                    .exitsWith(0);
            upgrade(cluster, version);
            finish(cluster);
        } finally {
            next("cluster", "down", cluster).exitsWith(0);
        }
        assumeTrue(
                hasTwoCommits,
                "this checkout lacks the last release's commit " + LAST_RELEASE
                        + ", so only an upgrade between equal sources has passed");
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
        List<Answers.Contact> contacts;
        try (Producer calls = new Producer(producer, Producer.Options.DEFAULT, _ -> {})) {
            IntStream.range(1, CLIQUE.size())
                    .forEach(other -> calls.add(CLIQUE.member(0), CLIQUE.member(other), earlier));
            Moment counted = Moment.atLeast(calls.flush().stamp());
            contacts = client.contacts(CLIQUE.member(0), CLIQUE.size(), null, counted)
                    .contacts();
        }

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

    private boolean hasTheLastRelease() throws Exception {
        String script = "git --git-dir \"$0/.git\" cat-file -t \"$1\" || true";
        return Program.run(folder, Map.of(), "bash", "-c", script, ROOT, LAST_RELEASE)
                .exitsWith(0)
                .out()
                .startsWith("commit");
    }

    /** Returns the launcher. The build has a low priority, so that the clusters of other tests do not starve. */
    private String build(String name, String packSources) throws Exception {
        Path copy = Files.createDirectory(folder.resolve(name));
        String script = packSources + " | tar -C \"$1\" -xm && nice -n 19 \"$1/bin/tercet\" --version";
        Program.run(folder, Map.of("TERCET_BUILD_ID", name), "bash", "-o", "pipefail", "-c", script, ROOT, copy)
                .exitsWith(0);
        return copy.resolve("bin/tercet").toString();
    }

    private Program old(Object... arguments) throws IOException {
        return from == null ? Program.tercet(folder, arguments) : Program.run(folder, Map.of(), from, arguments);
    }

    private Program next(Object... arguments) throws IOException {
        return to == null ? Program.tercet(folder, arguments) : Program.run(folder, Map.of(), to, arguments);
    }
}
