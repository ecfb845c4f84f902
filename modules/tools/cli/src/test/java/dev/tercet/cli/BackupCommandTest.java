package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** T is frozen, and the graph's only edge has expired beyond it. */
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
