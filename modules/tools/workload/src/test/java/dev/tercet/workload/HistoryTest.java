package dev.tercet.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.workload.History.Answer;
import dev.tercet.workload.History.Batch;
import dev.tercet.workload.History.Kind;
import dev.tercet.workload.History.Outcome;
import dev.tercet.workload.History.Row;
import dev.tercet.workload.HistoryCheck.Depth;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks and figures on hand-made histories, whose times start at 100,000. */
class HistoryTest {
    private static final Spec SPEC =
            new Spec(Spec.Kind.CARRIER, 1, Spec.sitesOf(Topology.halvard()), 10_000, 0, 1_000, 0.5, true, 1);
    private static final History.Run RUN = new History.Run(History.VERSION, SPEC, 100_000, 1_000);
    private static final Row EMPTY = new Row(Recount.GRAPH, 0, 0);

    @Test
    void aWatermarkThatGoesBackwardIsCaughtWithinAndAcrossDrivers() {
        Answer first = count(100_000, 100_100, 99_000);
        assertThat(problems(0, history(List.of(), first, count(100_050, 100_200, 98_000))))
                .isEmpty();
        Answer older = count(100_120, 100_200, 98_000);
        assertThat(problems(50, history(List.of(), first, older))).containsExactly("monotone: 98000 after 99000");
        assertThat(problems(0, history(List.of(), first), history(List.of(), older)))
                .hasSize(1);
        assertThat(problems(50, history(List.of(), first), history(List.of(), older)))
                .isEmpty();
    }

    @Test
    void wrongStampsDoubtAndSilenceAreProblems() {
        assertThat(problems(0, history(List.of(), count(100_000, 100_100, 103_000))))
                .singleElement()
                .asString()
                .contains("future");
        Answer early = count(100_000, 100_100, 90_000);
        assertThat(problems(0, history(List.of(batch(0, 100_000, 97_000, 100_100)), early)))
                .singleElement()
                .asString()
                .startsWith("stamp");
        Batch doubtful = new Batch(0, 0, 10, 100_000, Outcome.IN_DOUBT, 0, 101_000, 0);
        assertThat(problems(0, history(List.of(doubtful), early)))
                .singleElement()
                .asString()
                .contains("in doubt");
        assertThat(problems(0, history(List.of()))).singleElement().asString().contains("no answer");
    }

    @Test
    void surgesMustBeRightAndLeaveOutNobodyWhoClosedMore() {
        List<Batch> batches = wholeStream();
        NaiveGraph graph = new NaiveGraph();
        History.savedIn(List.of(history(batches)))
                .pieces()
                .forEach(piece -> graph.add(piece.ends().get()));
        List<Row> ranked = SPEC.workload().watch().stream()
                .map(number -> new Row(number, graph.totals(number).triangles(), 0))
                .sorted(Comparator.comparingLong(Row::triangles).reversed())
                .toList();
        List<Row> inflated = new ArrayList<>(ranked.subList(0, Analysts.LIMIT));
        inflated.set(
                0, new Row(ranked.getFirst().subscriber(), ranked.getFirst().triangles() + 1, 0));

        assertThat(problems(0, history(batches, surges(ranked.subList(0, Analysts.LIMIT)))))
                .isEmpty();
        assertThat(problems(0, history(batches, surges(inflated)))).hasSize(1);
        assertThat(problems(0, history(batches, surges(ranked.subList(1, Analysts.LIMIT + 1)))))
                .hasSize(1);
    }

    @Test
    void ringsMatchOnlyWithExactlyTheirMembers() {
        List<Long> ring = SPEC.workload().rings(0, SPEC.records()).getFirst().members();
        History history = history(
                wholeStream(),
                rings(99_000, List.of()),
                rings(101_000, List.of(ring, List.of(1L, 2L, 3L))),
                rings(102_000, List.of(ring.subList(1, ring.size()))));
        assertThat(RingScore.of(List.of(history))).isEqualTo(new RingScore(2, 3, 1, 0.3333, 0.5));
    }

    @Test
    void delaysRunFromWhenABatchWasDueAndStalenessCoversSilence() {
        History east = history(
                List.of(batch(0, 100_000, 100_100, 100_300)),
                count(100_500, 100_600, 100_000),
                count(100_700, 100_900, 100_100));
        History west = history(List.of(batch(1, 101_000, 104_000, 105_000)), count(105_400, 105_500, 105_000));
        Report report = new Report(List.of(east, west));
        Figures figures = report.figures(0);
        assertThat(figures.visibleMs()).isEqualTo(new Figures.Spread(900, 4_500, 4_500));
        assertThat(figures.ackMs()).isEqualTo(new Figures.Spread(300, 4_000, 4_000));
        assertThat(figures.staleMs()).isEqualTo(new Figures.Spread(600, 800, 4_800));
        assertThat(figures.recordsPerS()).isEqualTo(800);
        assertThat(report.figures(1).ackMs().p50()).isEqualTo(4_000);
        assertThat(report.timeline().get(1)).isEqualTo(new Figures.Second(1, 0, 0, 4_000, 4_500, 1_800));
    }

    @Test
    void trafficAndRepeatsAreGivenOnlyForAllTheRecordsThatCausedThem() {
        Figures whole = figures(wholeStream(), 1_000);
        assertThat(whole.wanBytesPerRecord()).isEqualTo(4);
        assertThat(whole.repeats()).isEqualTo(0.9);

        List<History> twoDrivers = List.of(
                history(wholeStream().subList(0, 2)), history(wholeStream().subList(2, 5)));
        assertThat(new Report(twoDrivers).figures(0).wanBytesPerRecord())
                .as("both drivers saw the same bytes")
                .isEqualTo(4);

        Figures oneSite = figures(wholeStream().subList(0, 1), 1_000);
        assertThat(oneSite.wanCopiesAtMost()).isNull();
        assertThat(oneSite.repeats()).isNull();
        assertThat(figures(wholeStream(), 10_001).repeats()).isNull();
    }

    @Test
    void aFileThatIsCutShortIsNeverTakenForAFinishedRun(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("run" + History.SUFFIX);
        History history = history(wholeStream(), count(100_000, 100_100, 99_000));
        try (Recorder recorder = new Recorder(file, RUN)) {
            history.batches().forEach(recorder::add);
            history.answers().forEach(recorder::add);
            history.samples().forEach(recorder::add);
            recorder.progress(0);
            assertThat(History.read(file).batches()).isEqualTo(history.batches());
            assertThat(problems(0, History.read(file)))
                    .singleElement()
                    .asString()
                    .contains("did not finish");
            recorder.end(history.end());
        }
        assertThat(History.read(file)).isEqualTo(history);

        byte[] good = Files.readAllBytes(file);
        for (int at = 0; at < good.length; at++) {
            byte[] damaged = good.clone();
            damaged[at] ^= (byte) (1 << at % 8);
            try {
                assertThat(History.read(Files.write(file, damaged)))
                        .matches(read -> read.end() == null || read.equals(history));
            } catch (TercetException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
            }
        }
    }

    private static Figures figures(List<Batch> batches, long newEdges) {
        Answer last = new Answer(
                Kind.COUNTS, 102_000, 102_100, 101_000, 0, List.of(new Row(Recount.GRAPH, 0, newEdges)), null);
        return new Report(List.of(history(batches, count(100_000, 100_100, 99_000), last))).figures(0);
    }

    private static List<Batch> wholeStream() {
        return IntStream.range(0, 5)
                .mapToObj(site -> batch(site, 100_000, 100_100, 100_200))
                .toList();
    }

    private static Batch batch(int site, long dueMs, long stamp, long doneMs) {
        return new Batch(site, 0, 2_000, dueMs, Outcome.SAVED, stamp, doneMs, 0);
    }

    private static Answer count(long askedMs, long receivedMs, long watermark) {
        return new Answer(Kind.COUNTS, askedMs, receivedMs, watermark, 0, List.of(EMPTY), null);
    }

    private static Answer surges(List<Row> rows) {
        return new Answer(Kind.SURGES, 102_000, 102_100, 101_000, 91_000, rows, null);
    }

    private static Answer rings(long watermark, List<List<Long>> groups) {
        return new Answer(Kind.RINGS, watermark, watermark, watermark, watermark - 60_000, List.of(), groups);
    }

    private static History history(List<Batch> batches, Answer... answers) {
        List<History.Sample> samples =
                List.of(new History.Sample(100_000, 70_000, 0), new History.Sample(106_000, 110_000, 0));
        return new History(RUN, batches, List.of(answers), samples, List.of(), new History.End(106_000, 0, null));
    }

    private static List<String> problems(long clockErrorMs, History... histories) {
        return new HistoryCheck(List.of(histories), Depth.FULL)
                .run(clockErrorMs, null)
                .problems();
    }
}
