package dev.tercet.cli;

import dev.tercet.workload.Figures;
import dev.tercet.workload.GraphShape;
import dev.tercet.workload.Load;
import dev.tercet.workload.Mix;
import dev.tercet.workload.RingScore;
import dev.tercet.workload.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the load driver and the checker have to say to people. */
final class LoadText {
    private static final int PROGRESS_EVERY_S = 5;

    private LoadText() {}

    static Consumer<Load.Progress> progress(Output output) {
        return new Consumer<>() {
            private Load.Progress last = new Load.Progress(0, 0, 0, 0, 0, 0);
            private long slowestAckMs;

            @Override
            public void accept(Load.Progress now) {
                slowestAckMs = Math.max(slowestAckMs, now.slowestAckMs());
                if (now.elapsedMs() / 1000 - last.elapsedMs() / 1000 >= PROGRESS_EVERY_S) {
                    output.note("%4d s  %s records, %s/s, slowest ack %s, %d refusals, %s triangles, T %s"
                            .formatted(
                                    now.elapsedMs() / 1000,
                                    Words.number(now.savedRecords()),
                                    Words.number((now.savedRecords() - last.savedRecords())
                                            * 1000
                                            / (now.elapsedMs() - last.elapsedMs())),
                                    Words.span(slowestAckMs),
                                    now.refusals(),
                                    Words.number(now.triangles()),
                                    now.watermark() == 0
                                            ? "unknown"
                                            : Words.span(System.currentTimeMillis() - now.watermark()) + " old"));
                    last = now;
                    slowestAckMs = 0;
                }
            }
        };
    }

    static String figures(Figures run) {
        Table delays = new Table(
                run.warmUpS() == 0 ? "MILLISECONDS" : "MILLISECONDS, AFTER " + run.warmUpS() + " S",
                ">P50",
                ">P99",
                ">MAX");
        row(delays, "record to answer", run.visibleMs());
        row(delays, "acknowledgement", run.ackMs());
        row(delays, "answer", run.answerMs());
        row(delays, "staleness", run.staleMs());
        return """
                %s: %s records saved at %s/s, %s not; %s refusals; %s answers, %s questions unanswered
                %sWAN: %s
                Graph: %s edges, %s triangles (%s an edge), largest watched degree %s, %s repeats
                %s
                %s""".formatted(
                        run.workload(),
                        Words.number(run.records()),
                        Words.number(run.recordsPerS()),
                        Words.number(run.unsavedRecords()),
                        Words.number(run.refusals()),
                        Words.number(run.answers()),
                        Words.number(run.unanswered()),
                        delays,
                        run.wanBytesPerRecord() == null || run.wanCopiesAtMost() == null
                                ? "not measured"
                                : Words.decimal(run.wanBytesPerRecord(), 1)
                                        + " bytes a record, all traffic included; as much as "
                                        + Words.decimal(run.wanCopiesAtMost(), 2) + " copies",
                        Words.number(run.edges()),
                        Words.number(run.triangles()),
                        Words.decimal(run.trianglesPerEdge(), 2),
                        Words.number(run.largestDegree()),
                        run.repeats() == null ? "unknown" : percent(run.repeats()),
                        mix(run.mix()),
                        String.join("\n", run.problems()));
    }

    static String timeline(List<Figures.Second> seconds) {
        Table table = new Table(">SECOND", ">RECORDS", ">REFUSALS", ">ACK MS", ">VISIBLE MS", ">STALE MS");
        seconds.forEach(row -> table.row(
                row.second(), row.records(), row.refusals(), row.ackMaxMs(), row.visibleMaxMs(), row.staleMaxMs()));
        return table.toString();
    }

    static String mix(Mix mix) {
        return "Records: %s across homes, %s with a number outside every prefix, %s at neither home, %s bytes packed"
                .formatted(
                        percent(mix.acrossHomes()),
                        percent(mix.outside()),
                        percent(mix.awayFromHome()),
                        Words.decimal(mix.packedBytes(), 1));
    }

    static String shape(GraphShape graph) {
        return "Recounted: %s records, %s repeats, %s edges among %s subscribers (mean degree %s, largest %s), %s triangles (%s an edge)"
                .formatted(
                        Words.number(graph.records()),
                        percent(graph.repeats()),
                        Words.number(graph.edges()),
                        Words.number(graph.subscribers()),
                        Words.decimal(graph.meanDegree(), 1),
                        Words.number(graph.largestDegree()),
                        Words.number(graph.triangles()),
                        Words.decimal(graph.trianglesPerEdge(), 2));
    }

    static String verdict(Verdict verdict) {
        List<String> lines = new ArrayList<>(verdict.problems());
        if (verdict.shape() != null) {
            lines.add(shape(verdict.shape()));
        }
        if (verdict.turnover() != null) {
            lines.add("%s edges arrived, and %s departed"
                    .formatted(
                            Words.number(verdict.turnover().arrived()),
                            Words.number(verdict.turnover().departed())));
        }
        if (verdict.rings() != null) {
            RingScore rings = verdict.rings();
            lines.add("Rings: precision %s of %d returned, recall %s of %d expected"
                    .formatted(
                            percent(rings.precision()), rings.returned(), percent(rings.recall()), rings.expected()));
        }
        lines.add("%s: %s counts checked, %s not (%s)"
                .formatted(
                        headline(verdict),
                        Words.number(verdict.checked()),
                        Words.number(verdict.unchecked()),
                        String.join("; ", verdict.methods())));
        return String.join("\n", lines);
    }

    private static String headline(Verdict verdict) {
        if (verdict.breaksAPromise()) {
            return "WRONG, with " + Words.number(verdict.problemCount()) + " problems";
        }
        return verdict.ok() ? "Right" : verdict.checked() == 0 ? "NOT CHECKED" : "CHECKED ONLY IN PART";
    }

    static String percent(double share) {
        return Words.decimal(100 * share, 1) + "%";
    }

    private static void row(Table table, String name, Figures.@Nullable Spread spread) {
        if (spread != null) {
            table.row(name, Words.number(spread.p50()), Words.number(spread.p99()), Words.number(spread.max()));
        }
    }
}
