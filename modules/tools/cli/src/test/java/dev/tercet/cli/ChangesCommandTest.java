package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ChangesCommandTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunningFeedWhoseHistoryIsGoneSaysWhoHasLeft(boolean losesASnapshot, @TempDir Path folder) throws IOException {
        Run run = follow(folder, "--after=0", losesASnapshot);
        assertThat(run.out().split("Complete at .*\n")).as(run.err()).hasSize(3);
        assertThat(run.out().lines().skip(7).limit(3)).containsExactlyInAnyOrder("1,0,2", "2,0,0", "4,0,0");
    }

    @Test
    void aFeedThatWasResumedOutlastsItsHistory(@TempDir Path folder) throws IOException {
        Run run = follow(folder, "--after=1@live", true);
        assertThat(run.err()).doesNotContain("history_gone");
        assertThat(run.out().lines().skip(7).limit(3)).containsExactlyInAnyOrder("1,0,2", "2,0,0", "4,0,0");
    }

    @Test
    void aWatermarkAloneIsRefusedSinceItNamesNoCluster(@TempDir Path folder) throws IOException {
        Run run = follow(folder, "--after=1", false);
        assertThat(run.err()).contains("WATERMARK@CLUSTER");
        assertThat(run.out()).isEmpty();
    }

    /** The third round finds its changes gone, and another cluster's answer ends the one after the snapshot. */
    private static Run follow(Path folder, String after, boolean losesASnapshot) throws IOException {
        AtomicInteger rounds = new AtomicInteger();
        try (StandIn node = new StandIn(request -> {
            int round = request.matches(".*limit=1(&.*)?") ? rounds.incrementAndGet() : rounds.get();
            if (request.startsWith("/v1/cluster")) {
                return "{'name': 'live'}";
            } else if (round == 3 && (losesASnapshot ? request.contains("cursor=") : !request.contains("since=0&"))) {
                return "{'status': 410, 'code': 'history_gone', 'detail': 'too old'}";
            }
            String rows = round == 1 ? "[1,0,1],[2,0,1],[3,0,1]" : round == 2 ? "[3,0,0],[4,0,1]" : "[1,0,2]";
            return "{'watermark': %d, 'position': '%1$d@%s', 'rows': [%s]}"
                    .formatted(round, round < (losesASnapshot ? 5 : 4) ? "live" : "other", rows);
        })) {
            Files.writeString(
                    folder.resolve("cluster.json"),
                    ("{'nodes': [{'name': 'oslo-1', 'site': 'oslo', 'url': '" + node.url() + "'}]}")
                            .replace('\'', '"'));
            return Run.tercet("changes", after, "--every=1s", "--shares=1", "-c", folder);
        }
    }
}
