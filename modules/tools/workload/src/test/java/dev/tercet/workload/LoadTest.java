package dev.tercet.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Topology;
import dev.tercet.workload.HistoryCheck.Depth;
import dev.tercet.workload.ToyCluster.Bug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The driver and the checker together, against a small cluster over HTTP. */
@Tag("slow")
class LoadTest {
    private static final Spec CARRIER = Spec.of(Spec.Kind.CARRIER, Topology.halvard(), 40_000, 1);
    private static final List<Integer> ALL_SITES = List.of(0, 1, 2, 3, 4);
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @TempDir
    private Path folder;

    @Test
    void aPreloadAndTwoDriversThatContinueItPassEveryCheck() throws Exception {
        try (ToyCluster cluster = new ToyCluster(Bug.NONE)) {
            History preload = drive(cluster, CARRIER, ALL_SITES, 0, 10_000, 0, PATIENCE);
            long next = preload.end().nextRecord();
            List<History> histories = List.of(
                    preload,
                    drive(cluster, CARRIER, List.of(0, 1), next, 40_000, 50_000, PATIENCE),
                    drive(cluster, CARRIER, List.of(2, 3, 4), next, 40_000, 50_000, PATIENCE));

            for (Depth depth : Depth.values()) {
                assertThat(new HistoryCheck(histories, depth)
                                .run(0, cluster.client(CARRIER))
                                .problems())
                        .isEmpty();
            }
            GraphShape shape = GraphShape.of(CARRIER, 0, 40_000);
            Figures figures = new Report(histories).figures(0);
            assertThat(figures.records()).isEqualTo(40_000);
            assertThat(figures.triangles()).isEqualTo(shape.triangles());
            assertThat(figures.refusals()).isPositive();
            assertThat(new HistoryCheck(histories.subList(1, 3), Depth.FULL)
                            .run(0, null)
                            .ok())
                    .isFalse();

            List<long[]> files = Records.of(CARRIER, 0, 40_000).pieces().stream()
                    .map(piece -> piece.ends().get())
                    .toList();
            assertThat(Census.check(files, cluster.client(CARRIER)).checked()).isEqualTo(1 + shape.subscribers());
            assertThat(Census.check(files, cluster.client(CARRIER)).ok()).isTrue();
            assertThat(Census.check(files.subList(1, 5), cluster.client(CARRIER))
                            .ok())
                    .isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "LOSES_A_BATCH, CARRIER, FULL, false",
        "LOSES_A_BATCH, CARRIER, SAMPLE, false",
        "SAVES_REFUSED_BATCHES, CARRIER, FULL, false",
        "OVERCOUNTS_THE_GRAPH, CARRIER, FULL, false",
        "OVERCOUNTS_THE_GRAPH, CARRIER, SAMPLE, true",
        "OVERCOUNTS_THE_GRAPH, LATTICE, SAMPLE, false"
    })
    void aPlantedBugIsCaught(Bug bug, Spec.Kind kind, Depth depth, boolean askEveryone) throws Exception {
        Spec spec = Spec.of(kind, Topology.halvard(), 40_000, 1);
        try (ToyCluster cluster = new ToyCluster(bug)) {
            History history = drive(cluster, spec, ALL_SITES, 0, 40_000, 50_000, PATIENCE);
            Verdict verdict =
                    new HistoryCheck(List.of(history), depth).run(0, askEveryone ? cluster.client(spec) : null);
            assertThat(verdict.problems()).isNotEmpty().allMatch(problem -> problem.startsWith("exact: "));
        }
    }

    @Test
    void aClusterThatTakesNothingEndsTheRunWhereItBegan() throws Exception {
        try (ToyCluster cluster = new ToyCluster(Bug.REFUSES_EVERYTHING)) {
            History history = drive(cluster, CARRIER, List.of(0), 10_000, 40_000, 0, Duration.ofMillis(1));
            assertThat(history.end().nextRecord()).isEqualTo(10_000);
            assertThat(history.batches()).isNotEmpty().allMatch(batch -> batch.outcome() == History.Outcome.NOT_SAVED);
            assertThat(history.problems()).singleElement().asString().startsWith("liveness: oslo");
        }
    }

    @Test
    void aRunWithoutARateStopsOnTimeAndIsStillChecked() throws Exception {
        Spec endless = Spec.of(Spec.Kind.CARRIER, Topology.halvard(), 1_000_000_000, 1);
        try (ToyCluster cluster = new ToyCluster(Bug.NONE)) {
            // At this offer a site's batches are 2.5 s apart, so the second can never be in time.
            History history = drive(
                    cluster, endless, List.of(0), 0, endless.records(), 0, PATIENCE, new Load.Pressure(100_000, 2_000));
            assertThat(history.batches()).hasSizeLessThan(2);
            assertThat(new HistoryCheck(List.of(history), Depth.FULL)
                            .run(0, null)
                            .problems())
                    .isEmpty();
        }
    }

    private History drive(
            ToyCluster cluster, Spec spec, List<Integer> sites, long from, long until, long rate, Duration patience)
            throws Exception {
        return drive(cluster, spec, sites, from, until, rate, patience, Load.Pressure.USUAL);
    }

    private History drive(
            ToyCluster cluster,
            Spec spec,
            List<Integer> sites,
            long from,
            long until,
            long rate,
            Duration patience,
            Load.Pressure pressure)
            throws Exception {
        return new Load(
                        spec,
                        sites,
                        from,
                        until,
                        rate,
                        System.currentTimeMillis(),
                        patience,
                        Load.USUAL_PRODUCERS,
                        40,
                        false,
                        false,
                        pressure)
                .drive(cluster.nodes(spec), Files.createTempFile(folder, "load", History.SUFFIX), _ -> {});
    }
}
