package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.backup.Backup;
import dev.tercet.backup.Location;
import dev.tercet.backup.Manifest;
import dev.tercet.client.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** T is frozen at epoch 4,000, and the graph has one edge. */
class BackupCommandTest {
    @TempDir
    Path folder;

    private volatile long firstStamp;
    private volatile boolean hasLaterBatches;

    @Test
    void aBackupThatMayLackAcknowledgedBatchesFailsAndIsMarkedButCanBeRestored() throws IOException {
        Path place = folder.resolve("place");
        hasLaterBatches = true;
        Run run = tryBackUp();
        assertThat(run.exitCode()).isEqualTo(Exit.UNAVAILABLE.code());
        assertThat(run.out()).isEmpty();
        Run restored = restore(place, "--json");
        assertThat(restored.exitCode()).isZero();
        assertThat(List.of(run, restored, Run.tercet("backup", "verify", place)))
                .allSatisfy(each -> assertThat(each.err()).contains("may lack batches"));

        hasLaterBatches = false;
        backUp();
        assertThat(Run.tercet("backup", "verify", place).err()).doesNotContain("may lack");
    }

    @Test
    @Timeout(120)
    void aMachineWithoutPartsDoesNotVouchForABackupFromBeforeItsCommand() throws IOException {
        AtomicInteger statuses = new AtomicInteger();
        try (StandIn earlier = new StandIn(this::withTwoNodes);
                StandIn later = new StandIn(target -> {
                    // By then the idle machine has begun to watch.
                    if (target.startsWith("/v1/status") && statuses.incrementAndGet() == 4) {
                        backUpAs("busy", earlier);
                        hasLaterBatches = true;
                    }
                    return withTwoNodes(target).replace("1000000", "1005000");
                })) {
            Run run = backUpAs("idle", later);
            assertThat(run.exitCode()).as(run.err()).isEqualTo(Exit.UNAVAILABLE.code());
            assertThat(run.err()).contains("before this command began");
        }
    }

    private String withTwoNodes(String target) {
        return reply(target)
                .replace("1060000", "1000000")
                .replace(
                        "'frozen'",
                        "'fresh', 'nodes': [{'name': 'busy', 'roles': ['part a/0']}, {'name': 'idle', 'roles': []}]")
                .replace("{'regions'", "{'name': 'a', 'regions'");
    }

    private Run backUpAs(String node, StandIn cluster) {
        return Run.tercet(
                "backup",
                "--url",
                cluster.url(),
                "--to",
                folder.resolve("place"),
                "--node",
                node,
                "--scratch",
                folder,
                "--without-alerts");
    }

    @Test
    @Timeout(120)
    void aScheduleFollowsItsClustersFileWhenThatChanges() throws Exception {
        Path place = folder.resolve("place");
        Thread schedule = new Thread(() -> Run.tercet(
                "backup",
                "-c",
                folder,
                "--to",
                place,
                "--scratch",
                folder,
                "--every=2s",
                "--timeout=1s",
                "--without-alerts"));
        try (StandIn successor = new StandIn(this::reply)) {
            try (ServerSocket first = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
                name("http://127.0.0.1:" + first.getLocalPort());
                schedule.start();
                first.accept().close();
                name(successor.url().toString());
            }
            while (schedule.isAlive() && !Files.exists(place.resolve("1000000/manifest.json"))) {
                Thread.sleep(20);
            }
            assertThat(place.resolve("1000000/manifest.json")).exists();
        } finally {
            do {
                schedule.interrupt();
            } while (!schedule.join(Duration.ofMillis(100)));
        }
    }

    private void name(String url) throws IOException {
        Path next = Files.createDirectories(folder.resolve("next"));
        new ClusterFile("t", null, List.of(new ClusterFile.Node("a-1", "a", null, url, ""))).write(next);
        Files.move(next.resolve("cluster.json"), folder.resolve("cluster.json"), StandardCopyOption.ATOMIC_MOVE);
    }

    @Test
    void theAlertsAreCopiedOnlyOnceTheScansHavePassedTheWatermark() throws IOException {
        AtomicLong scanned = new AtomicLong(985_000);
        AtomicLong scannedAtTheCopy = new AtomicLong();
        try (StandIn node = new StandIn(target -> switch (target.replaceAll("\\?.*", "")) {
            case "/v1/status" -> reply(target).replace("frozen", "fresh").replace("1060000", "1000000");
            case "/v1/alert-feed" -> "{'alerts': [], 'scanned_through': " + scanned.addAndGet(5_000) + "}";
            case "/v1/alert-events" -> "{'events': []}";
            case "/v1/lists/allow", "/v1/lists/watch" -> {
                scannedAtTheCopy.set(scanned.get());
                yield "{'numbers': []}";
            }
            default -> reply(target);
        })) {
            Run run = Run.tercet("backup", "--url", node.url(), "--to", folder.resolve("place"));
            assertThat(run.exitCode()).as(run.err()).isZero();
        }
        assertThat(scannedAtTheCopy).hasValueGreaterThanOrEqualTo(1_000_000);
    }

    @Test
    void aBackupAtAFrozenTIsRestoredWithoutAQuestion() throws IOException {
        backUp(era(200, 1));
        Run run = restore(folder.resolve("place"), "--json");
        assertThat(run.err()).doesNotContain("lacks the ages");
        assertThat(run.exitCode()).as(run.err()).isZero();
    }

    @Test
    void itHasTheWindowThatWasInForceAtItsWatermark() throws IOException {
        assertThat(backUp(era(100, 1), era(200, 4_000), era(0, 4_001), era(300, -1))
                        .retentionS())
                .isEqualTo(200);
    }

    @Test
    void andNoneIfRetentionWasOffThen() throws IOException {
        assertThat(backUp(era(200, 1), era(0, 3_990), era(200, 4_020)).retentionS())
                .isZero();
    }

    @Test
    void aRestoredClusterHasAgesBeforeItsFirstEpoch() throws IOException {
        firstStamp = 1_000_000;
        assertThat(backUp(era(200, 4_001)).retentionS()).isEqualTo(200);
    }

    @Test
    void aBackupThatAnEarlierReleaseMarkedAsLackingAgesIsRestoredByName() throws IOException {
        Path place = folder.resolve("place");
        backUp(era(200, 1));
        Files.writeString(place.resolve("1000000/lacks-ages"), "Some edges of this backup have no age.\n");
        Run verified = Run.tercet("backup", "verify", place);
        assertThat(verified.exitCode()).isZero();
        assertThat(verified.err()).contains("lacks the ages");

        assertThat(restore(place, "--json").err()).contains("give --watermark 1000000");
        assertThat(folder.resolve("data")).doesNotExist();
        Run named = restore(place, "--watermark=1000000");
        assertThat(named.err()).contains("lacks the ages");
        assertThat(named.exitCode()).as(named.err()).isZero();
    }

    private static String era(long seconds, long from) {
        return "{'seconds': " + seconds + ", 'from': " + from + ", 'slot': 0}";
    }

    private Run tryBackUp(String... eras) throws IOException {
        Path place = folder.resolve("place");
        String retention = "{'retention_s': 0, 'epoch_ms': 250, 'parts': 1, 'seed': '7', 'eras': ["
                + String.join(", ", eras) + "]}";
        try (StandIn node = new StandIn(target -> target.startsWith("/v1/retention") ? retention : reply(target))) {
            return Run.tercet("backup", "--url", node.url(), "--to", place, "--streams", 1, "--without-alerts");
        }
    }

    private Manifest backUp(String... eras) throws IOException {
        Run run = tryBackUp(eras);
        assertThat(run.exitCode()).as(run.err()).isZero();
        try (Location location = Location.of(folder.resolve("place").toString())) {
            return Backup.open(location, null).manifest();
        }
    }

    private Run restore(Path place, String option) throws IOException {
        Path seed = Files.writeString(folder.resolve("seed"), "0123456789abcdef");
        return Run.tercet(
                "restore",
                "--from=" + place,
                "--config=../../../deploy/five-sites.json",
                "--name=oslo-1",
                "--data=" + folder.resolve("data"),
                "--seed-file=" + seed,
                option);
    }

    private String reply(String target) {
        return switch (target.replaceAll("\\?.*", "")) {
            case "/v1/cluster" -> "{'name': 'one', 'first_stamp': " + firstStamp + "}";
            case "/v1/batches-after/1000000" -> "{'possible': " + hasLaterBatches + "}";
            case "/v1/retention" -> "{'epoch_ms': 250, 'parts': 1, 'eras': []}";
            case "/v1/erasures" -> "{'salt': 's', 'complete': true, 'erasures': []}";
            case "/v1/status" ->
                "{'watermark': 1000000, 'now': 1060000, 'state': 'frozen', 'held_back_by': [],"
                        + " 'sites': [{'regions': [{'name': 'a'}]}]}";
            case "/v1/count" -> "{'watermark': 1000000, 'triangles': 0, 'edges': 1}";
            case "/v1/export/edges" -> "{'watermark': 1000000, 'rows': [[1, 2]]}";
            case "/v1/export/ages" -> "{'watermark': 1000000, 'rows': [[1, 2, 810000, 780000]]}";
            case "/v1/export/subscribers" -> "{'watermark': 1000000, 'rows': [[1, 0, 1], [2, 0, 1]]}";
            default -> "{'watermark': 1000000, 'rows': []}";
        };
    }
}
