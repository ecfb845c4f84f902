package dev.tercet.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the real recorder and judge against a small server with one bug at a time. The runs mostly sleep, so overlap.
 */
@Tag("slow")
class PlantedBugTest {
    private static final Map<Bug, Future<Verdict>> VERDICTS = new HashMap<>();

    @BeforeAll
    static void runAll(@TempDir Path folder) {
        try (ExecutorService runs = Executors.newVirtualThreadPerTaskExecutor()) {
            Stream.concat(Stream.of((Bug) null), Stream.of(Bug.values()))
                    .forEach(bug -> VERDICTS.put(bug, runs.submit(() -> run(bug, folder))));
        }
    }

    private static Verdict run(Bug bug, Path folder) throws IOException, InterruptedException {
        Path clusterFile = folder.resolve(bug + ".json");
        Path history = folder.resolve(bug + ".jsonl");
        Fault cut;
        try (FakeCluster cluster = new FakeCluster(bug, clusterFile);
                Recorder recorder = new Recorder(
                        clusterFile, history, new Recorder.Options(1, List.of(), 9), new Recorder.Load(500, false))) {
            Thread.sleep(5_000);
            cluster.cutWeakSite();
            long from = System.currentTimeMillis();
            Thread.sleep(5_000);
            cut = new Fault(Fault.Kind.CUT, List.of(FakeCluster.WEAK_SITE), from, System.currentTimeMillis());
            cluster.heal();
            Thread.sleep(7_000);
            recorder.finish(Duration.ofSeconds(4));
        }
        // The server knows only the count, and fails every other kind of question.
        History recorded = History.read(List.of(history));
        recorded.answers()
                .removeIf(answer -> answer.question().kind() != Event.Kind.COUNT
                        && !answer.reply().succeeded());
        return Judge.judge(recorded, List.of(cut), 0);
    }

    @Test
    void aSoundServerPasses() throws Exception {
        Verdict verdict = VERDICTS.get(null).get();
        assertThat(verdict.broken()).as("%s", verdict).isEmpty();
        assertThat(verdict.figure("triangles")).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void isCaught(Bug bug) throws Exception {
        Verdict verdict = VERDICTS.get(bug).get();
        assertThat(verdict.broken()).as("%s", verdict).containsAll(bug.breaks);
    }
}
