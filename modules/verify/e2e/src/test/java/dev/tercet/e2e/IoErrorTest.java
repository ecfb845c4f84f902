package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.checker.Fault.Kind;
import dev.tercet.client.ClusterFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Real I/O errors at every node at once, when no node has a healthy peer to copy from. */
@EnabledOnOs(OS.LINUX)
class IoErrorTest {
    /** Far fewer than a node has open, so that it can open nothing more. */
    private static final int FEW_DESCRIPTORS = 16;

    @Test
    void everyNodeMayRunOutOfFileDescriptors() throws Exception {
        Scenario.onThreeSites("no-descriptors", scenario -> {
            List<ClusterFile.Node> nodes = scenario.cluster.describe().nodes();
            Map<Path, Path> saved = new HashMap<>();
            for (ClusterFile.Node node : nodes) {
                saved.putAll(linkPermanentRecord(node));
            }
            String usual = prlimit(nodes.getFirst(), "--nofile", "--output=SOFT", "--noheadings", "--raw");
            scenario.during(Kind.STARVED, "descriptors", () -> {
                for (ClusterFile.Node node : nodes) {
                    prlimit(node, "--nofile=" + FEW_DESCRIPTORS + ":");
                }
                scenario.hold(4, 20);
                for (ClusterFile.Node node : nodes) {
                    scenario.await(
                            node.name() + " has met an I/O error",
                            () -> hasLoggedTheError(scenario, node) || !isRunning(node));
                }
                for (ClusterFile.Node node : nodes) {
                    prlimit(node, "--nofile=" + usual + ":");
                }
                // A node may halt instead of retrying. Its supervisor then starts it again.
                scenario.hold(3, 3);
                scenario.cluster.start(scenario.nodesOf(scenario.sites()));
            });
            long ended = System.currentTimeMillis();
            scenario.await("every copy is verified, with halted nodes started again", () -> {
                scenario.cluster.start(scenario.nodesOf(scenario.sites()));
                return scenario.status("oslo")
                        .filter(status -> status.redundant()
                                && status.state() == Status.State.FRESH
                                && status.watermark() > ended)
                        .isPresent();
            });
            scenario.awaitWhole();
            for (var file : saved.entrySet()) {
                assertThat(Files.isSameFile(file.getKey(), file.getValue()))
                        .as("%s was replaced", file.getKey())
                        .isTrue();
            }
            assertThat(scenario.status("oslo").orElseThrow().nodes())
                    .flatExtracting(Status.Node::scrubs)
                    .as("an I/O error was taken for damage")
                    .allMatch(scrub -> scrub.timesDamaged() == 0);
            for (ClusterFile.Node node : nodes) {
                Path storage = Path.of(node.data(), "storage");
                assertThat(storage.resolve("bookie/2"))
                        .as("a bookie started afresh")
                        .doesNotExist();
            }
        });
    }

    /** The change logs, which hold all edges of so small a graph, each with a hard link by which to recognise it later. */
    private static Map<Path, Path> linkPermanentRecord(ClusterFile.Node node) throws IOException {
        Path data = Path.of(node.data());
        Map<Path, Path> links = new HashMap<>();
        try (Stream<Path> files = Files.walk(data.resolve("files/graphs"))) {
            for (Path file :
                    files.filter(any -> any.getParent().endsWith("changes")).toList()) {
                links.put(file, Files.createLink(data.resolve("link-" + links.size()), file));
            }
        }
        assertThat(links).isNotEmpty();
        return links;
    }

    private static boolean hasLoggedTheError(Scenario scenario, ClusterFile.Node node) throws Exception {
        return Files.readString(scenario.cluster.directory().resolve("logs/" + node.name() + ".log"))
                .contains("Too many open files");
    }

    private static boolean isRunning(ClusterFile.Node node) {
        return Files.exists(Path.of("/proc/" + node.pid() + "/fd/0"));
    }

    /** Does nothing to a node that has halted. */
    private static String prlimit(ClusterFile.Node node, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of("prlimit", "--pid=" + node.pid()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        assertThat(process.waitFor() == 0 || !isRunning(node)).as(output).isTrue();
        return output;
    }
}
