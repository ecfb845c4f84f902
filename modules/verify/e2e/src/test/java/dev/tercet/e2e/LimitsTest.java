package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Promise;
import dev.tercet.checker.Recorder;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Full buffers, memory and disks, and a load that must not fill them. */
@Execution(ExecutionMode.CONCURRENT)
class LimitsTest {
    private static final Recorder.Load HEAVY = new Recorder.Load(200_000, false);

    @Test
    void aFullBufferRefusesAndRecovers() throws Exception {
        Topology small = Clique.threeSites().with(new Settings(null, null, 8L, null, null));
        Scenario.run("full-buffer", small, Scenario.TWO_NODES_A_SITE, scenario -> {
            scenario.mustTry(Promise.WATERMARK_FREEZES_WITHOUT_A_SITE, Promise.LONE_SITE_ACKNOWLEDGES_NOTHING);
            scenario.cluster.cut("virginia");
            scenario.during(Kind.FULL, "buffers", () -> {
                scenario.during(Kind.CUT, "virginia", () -> {
                    scenario.recorder.offer(HEAVY);
                    scenario.awaitRefusal("buffers_full");
                    scenario.hold(10, 60);
                    scenario.recorder.offer(Scenario.USUAL_LOAD);
                });
                scenario.cluster.heal();
                scenario.awaitWhole();
            });
            scenario.hold(30, 120);
        });
    }

    /** A slow machine may refuse part of this load because it falls behind, but the graph must go on growing. */
    @Test
    void aGraphThatOutgrowsMemorySpillsAndStillAnswers() throws Exception {
        int memoryMb = Scenario.FULL_LENGTH ? 320 : 64;
        Scenario.run("full-memory", Clique.threeSites(), Scenario.TWO_NODES_A_SITE.withMemoryMb(memoryMb), scenario -> {
            scenario.during(Kind.FULL, "memory", () -> {
                scenario.recorder.offer(HEAVY);
                for (String node : scenario.nodesOf("oslo")) {
                    scenario.await(
                            node + " has spilled", () -> shardBytes(scenario, node) > (long) memoryMb << 20 >> 2);
                }
                scenario.outlast();
                long spilledEdges = edges(scenario);
                scenario.await(
                        "the spilled graph takes more edges",
                        () -> edges(scenario) > spilledEdges + HEAVY.recordsPerS());
                scenario.recorder.offer(Scenario.USUAL_LOAD);
            });
            assertThat(scenario.status("oslo").orElseThrow().nodes())
                    .allMatch(node -> node.up() && node.memoryBytes() <= node.memoryBudgetBytes());
        });
    }

    private static long edges(Scenario scenario) {
        return scenario.cluster.client().count(Moment.LATEST).edges();
    }

    private static long shardBytes(Scenario scenario, String node) throws IOException {
        try (Stream<Path> graphs = Files.list(scenario.data(node).resolve("files/graphs"))) {
            return graphs.mapToLong(
                            graph -> Disks.bytesIn(graph.resolve("shards").toFile()))
                    .sum();
        }
    }

    @Test
    void aFullDiskRefusesAndRecovers() throws Exception {
        Path disk = Files.createTempDirectory("tercet-disk");
        try {
            assumeTrue(
                    succeeds("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", disk.toString()),
                    "may not mount a small file system");
            Scenario.onThreeSites("full-disk", scenario -> {
                scenario.cluster.kill("madrid-2");
                scenario.during(Kind.NODE, "empty:madrid-2", () -> {
                    Disks.delete(scenario.data("madrid-2"));
                    Files.createSymbolicLink(scenario.data("madrid-2"), disk);
                    scenario.cluster.start("madrid-2");
                    scenario.awaitWhole();
                });
                scenario.during(Kind.FULL, "disk", () -> {
                    resize(disk, Disks.bytesIn(disk.toFile()) + (200 << 20));
                    scenario.awaitRefusal("disk_full");
                    scenario.outlast();
                });
                resize(disk, 4L << 30);
                scenario.awaitWhole();
                scenario.hold(25, 120);
            });
        } finally {
            succeeds("umount", "--lazy", disk.toString());
            Files.delete(disk);
        }
    }

    private static void resize(Path disk, long bytes) throws InterruptedException {
        assertThat(succeeds("mount", "-o", "remount,size=" + bytes, disk.toString()))
                .isTrue();
    }

    private static boolean succeeds(String... command) throws InterruptedException {
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException e) {
            return false;
        }
    }

    /** Anything that grew with the number of records would be twice as large at the end as it was halfway. */
    @Test
    void aLongRunOfRepeatsTakesNoRoomAndLosesNothing() throws Exception {
        Scenario.onThreeSites("repeats", scenario -> {
            scenario.hold(12, 12);
            scenario.recorder.offer(new Recorder.Load(600_000, true));
            Peak first = peak(scenario);
            Peak second = peak(scenario);
            assertThat(second.laneBytes).as("lanes").isLessThan(first.laneBytes * 3 / 2);
            assertThat(second.diskBytes).as("disks").isLessThan(first.diskBytes * 3 / 2);
            assertThat(second.memoryBytes).as("memory").isLessThan(first.memoryBytes * 11 / 10);

            // The lanes that brought the edges are long gone. Only the permanent copies can rebuild this site's share.
            scenario.recorder.offer(Scenario.USUAL_LOAD);
            SiteFaultTest.destroy(scenario, "madrid");
        });
    }

    private record Peak(long laneBytes, long diskBytes, long memoryBytes) {}

    private static Peak peak(Scenario scenario) throws InterruptedException {
        Peak peak = new Peak(0, 0, 0);
        for (int sample = 0; sample < 45; sample++) {
            scenario.hold(2, 10);
            Status status = scenario.status("oslo").orElseThrow();
            peak = new Peak(
                    Math.max(
                            peak.laneBytes,
                            status.buffers().stream()
                                    .mapToLong(Status.Buffer::bytes)
                                    .sum()),
                    Math.max(
                            peak.diskBytes,
                            Disks.bytesIn(scenario.cluster.directory().toFile())),
                    Math.max(
                            peak.memoryBytes,
                            status.nodes().stream()
                                    .mapToLong(Status.Node::memoryBytes)
                                    .sum()));
        }
        return peak;
    }
}
