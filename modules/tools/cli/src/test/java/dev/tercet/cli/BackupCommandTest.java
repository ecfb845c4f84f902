package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** T is frozen. Unless a test gives it an age, the graph's only edge has expired beyond it. */
class BackupCommandTest {
    @TempDir
    Path folder;

    @Test
    void aBackupThatLacksAgesIsStoredButFailsAndIsRestoredOnlyByName() throws IOException {
        Path place = folder.resolve("place");
        try (StandIn node = new StandIn(BackupCommandTest::reply)) {
            Run run = Run.tercet("backup", "--url", node.url(), "--to", place, "--streams", 1, "--without-alerts");
            assertThat(run.err()).contains("Take another", "--watermark 1000000");
            assertThat(run.exitCode()).isNotZero();
        }
        Run verified = Run.tercet("backup", "verify", place);
        assertThat(verified.exitCode()).isZero();
        assertThat(verified.err()).contains("lacks the ages");

        assertThat(restore(place, "--json").err()).contains("give --watermark 1000000");
        assertThat(folder.resolve("data")).doesNotExist();
        Run named = restore(place, "--watermark=1000000");
        assertThat(named.err()).contains("lacks the ages");
        assertThat(named.exitCode()).as(named.err()).isZero();
    }

    @Test
    void soIsOneDuringWhichRetentionIsTurnedOff() throws IOException {
        assertLacksAges(backUpUntilRetentionIs(0, era(200, 1), era(0, 4_010)));
    }

    @Test
    void alsoIfThatWasBeforeItsWatermarkWasReached() throws IOException {
        assertLacksAges(backUpUntilRetentionIs(0, era(200, 1), era(0, 3_990)));
    }

    @Test
    void orIfItIsOnAgainByTheEnd() throws IOException {
        assertLacksAges(backUpUntilRetentionIs(200, era(200, 1), era(0, 4_010), era(200, 4_020)));
    }

    @Test
    void orIfTheBreakSpansItsWatermark() throws IOException {
        assertLacksAges(backUpUntilRetentionIs(200, era(200, 1), era(0, 3_990), era(200, 4_020)));
    }

    @Test
    void butAnEarlierBreakInRetentionDoesNoHarm() throws IOException {
        Run run = backUpUntilRetentionIs(200, era(200, 1), era(0, 3_000), era(200, 3_500));
        assertThat(run.exitCode()).as(run.err()).isZero();
    }

    private void assertLacksAges(Run run) {
        assertThat(run.err()).contains("turned off", "--watermark 1000000");
        assertThat(run.exitCode()).isNotZero();
        assertThat(Run.tercet("backup", "verify", folder.resolve("place")).err())
                .contains("lacks the ages");
    }

    private static String era(long seconds, long from) {
        return "{'seconds': " + seconds + ", 'from': " + from + ", 'slot': 0}";
    }

    private Run backUpUntilRetentionIs(long seconds, String... eras) throws IOException {
        return backUpUntilRetentionReplies(
                "{'retention_s': " + seconds + ", 'epoch_ms': 250, 'eras': [" + String.join(", ", eras) + "]}");
    }

    /** The edge seems to have been seen just now, as all do while retention is off. */
    private Run backUpUntilRetentionReplies(String afterTheAges) throws IOException {
        AtomicBoolean agesAreRead = new AtomicBoolean();
        try (StandIn node = new StandIn(target -> {
            if (target.startsWith("/v1/export/ages")) {
                agesAreRead.set(true);
                return "{'watermark': 1000000, 'rows': [[1, 2, 1060000]]}";
            }
            return agesAreRead.get() && target.startsWith("/v1/retention") ? afterTheAges : reply(target);
        })) {
            return Run.tercet(
                    "backup", "--url", node.url(), "--to", folder.resolve("place"), "--streams", 1, "--without-alerts");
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

    private static String reply(String target) {
        return switch (target.replaceAll("\\?.*", "")) {
            case "/v1/cluster" -> "{'name': 'one', 'first_stamp': 0}";
            case "/v1/status" ->
                "{'watermark': 1000000, 'now': 1060000, 'state': 'frozen', 'held_back_by': [], 'sites': []}";
            case "/v1/retention" ->
                "{'retention_s': 200, 'epoch_ms': 250, 'eras': [{'seconds': 200, 'from': 1, 'slot': 0}]}";
            case "/v1/erasures" -> "{'salt': 's', 'complete': true, 'erasures': []}";
            case "/v1/count" -> "{'watermark': 1000000, 'triangles': 0, 'edges': 1}";
            case "/v1/export/edges" -> "{'watermark': 1000000, 'rows': [[1, 2]]}";
            case "/v1/export/subscribers" -> "{'watermark': 1000000, 'rows': [[1, 0, 1], [2, 0, 1]]}";
            default -> "{'watermark': 1000000, 'rows': []}";
        };
    }
}
