package dev.tercet.workload;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.workload.History.Answer;
import dev.tercet.workload.History.Batch;
import dev.tercet.workload.History.Row;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks what clients recorded against the promises. The histories must cover every record that the cluster ever saved. */
public final class HistoryCheck {
    private static final long STAMP_TOLERANCE_MS = 2_000;
    private static final long WINDOW_TOLERANCE_MS = 1_000;
    /** Rows of the graph, and tables of the subscribers where they are as many as in the reference workloads. */
    private static final long FULL_BYTES_PER_RECORD = 16;

    public enum Depth {
        /** Every answer, by recounting the whole graph. */
        FULL,
        /** Every answer about a watched subscriber, by recounting their neighbourhoods. */
        SAMPLE,
        /** A full recount if it fits in memory, and otherwise a sample. */
        AUTO
    }

    private final List<History> histories;
    private final Records records;
    private final Set<Long> watch = new TreeSet<>();
    private final List<Answer> answers;
    private final History.@Nullable Forgetting forgetting;
    private final @Nullable Departures ofSurgers;
    private final boolean full;
    private final Findings findings = new Findings();

    public HistoryCheck(List<History> histories, Depth depth) {
        this.histories = histories;
        records = History.savedIn(histories);
        histories.forEach(
                history -> watch.addAll(history.run().spec().workload().watch()));
        // An answer that may or may not include a batch cannot be judged. The batch is reported instead.
        long certainUntil = batches()
                .filter(batch -> batch.outcome() == History.Outcome.IN_DOUBT)
                .mapToLong(batch -> batch.dueMs() - STAMP_TOLERANCE_MS)
                .reduce(Long.MAX_VALUE, Math::min);
        answers = histories.stream()
                .flatMap(History::answered)
                .filter(answer -> answer.watermark() < certainUntil)
                .toList();
        forgetting = histories.stream()
                .map(History::end)
                .filter(end -> end != null && end.forgetting() != null)
                .max(Comparator.comparingLong(History.End::atMs))
                .map(History.End::forgetting)
                .orElse(null);
        Stream<Long> listed = answers.stream()
                .filter(answer -> answer.kind() == History.Kind.SURGES)
                .flatMap(answer -> answer.rows().stream().map(Row::subscriber));
        ofSurgers = forgetting == null
                ? null
                : new Departures(
                        forgetting,
                        Stream.concat(listed, watch.stream()).distinct().mapToLong(number -> number));
        full = depth == Depth.FULL
                || depth == Depth.AUTO
                        && records.size() * (FULL_BYTES_PER_RECORD + (forgetting == null ? 0 : Integer.BYTES))
                                < Runtime.getRuntime().maxMemory() * 2 / 3;
    }

    /**
     * @param clockErrorMs how far apart the drivers' clocks may be
     * @param cluster to ask about every subscriber as well; null if it is gone
     */
    public Verdict run(long clockErrorMs, @Nullable Answers cluster) {
        checkTimes(clockErrorMs);
        if (histories.getFirst().run().spec().workload() instanceof Settled settled) {
            checkSettled(settled);
            return findings.verdict(null, RingScore.of(histories));
        }
        findings.used(full ? "full recount" : "recount of the watched subscribers");
        Map<Long, Set<Long>> questions = questions();
        long censusStamp = Recount.THE_END;
        if (forgetting != null) {
            findings.used("with departures");
            if (cluster != null && full) {
                // The graph goes on changing, so the recount must know the census's watermark.
                censusStamp = cluster.count(Moment.atLeast(lastStamp())).watermark();
                questions.computeIfAbsent(Recount.GRAPH, _ -> new HashSet<>()).add(censusStamp);
            }
        }
        Recount truth = new Recount(full ? records : Neighbourhood.of(watch, records), questions, forgetting);
        for (Answer answer : answers) {
            if (answer.kind() == History.Kind.SURGES) {
                checkSurges(answer, truth);
            } else {
                answer.rows().forEach(row -> checkCounts(answer.watermark(), row, truth));
            }
        }
        checkClosedForm();
        if (cluster != null) {
            Answers.Count count = cluster.count(
                    censusStamp == Recount.THE_END ? Moment.atLeast(lastStamp()) : Moment.asOf(censusStamp));
            if (full) {
                Census.compare(cluster, count, truth, censusStamp, findings);
            } else {
                Census.addUp(cluster, count, NumberTable.of(records), findings);
            }
        }
        return findings.verdict(
                full && forgetting == null ? GraphShape.of(records, truth) : null, RingScore.of(histories));
    }

    private void checkTimes(long clockErrorMs) {
        HighWater anywhere = new HighWater(histories.stream().flatMap(History::answered));
        for (History history : histories) {
            history.problems().forEach(findings::problem);
            if (history.end() == null) {
                findings.gap("a driver did not finish, so batches may be missing");
            }
            HighWater here = new HighWater(history.answered());
            history.answered().forEach(answer -> {
                long earlier =
                        Math.max(here.before(answer.askedMs()), anywhere.before(answer.askedMs() - clockErrorMs));
                if (answer.watermark() < earlier) {
                    findings.problem("monotone: %d after %d".formatted(answer.watermark(), earlier));
                }
                if (answer.watermark() > answer.receivedMs() + STAMP_TOLERANCE_MS) {
                    findings.problem("stamp: watermark %d lies in the future".formatted(answer.watermark()));
                }
            });
        }
        batches().forEach(batch -> {
            if (batch.outcome() == History.Outcome.IN_DOUBT) {
                findings.problem("liveness: the batch due at %d stayed in doubt".formatted(batch.dueMs()));
            } else if (batch.isSaved()
                    && (batch.stamp() < batch.dueMs() - STAMP_TOLERANCE_MS
                            || batch.stamp() > batch.doneMs() + STAMP_TOLERANCE_MS)) {
                findings.problem("stamp: %d is outside %d..%d".formatted(batch.stamp(), batch.dueMs(), batch.doneMs()));
            }
        });
    }

    private Map<Long, Set<Long>> questions() {
        Map<Long, Set<Long>> questions = new HashMap<>();
        for (Answer answer : answers) {
            boolean surges = answer.kind() == History.Kind.SURGES;
            Stream.concat(answer.rows().stream().map(Row::subscriber), surges ? watch.stream() : Stream.empty())
                    .forEach(number -> questions
                            .computeIfAbsent(number, _ -> new HashSet<>())
                            .addAll(
                                    surges
                                            ? List.of(surgeStart(number, answer), answer.watermark())
                                            : List.of(answer.watermark())));
        }
        return questions;
    }

    private long surgeStart(long number, Answer surges) {
        return ofSurgers == null ? surges.since() : ofSurgers.surgeStart(number, surges.since(), surges.watermark());
    }

    private void checkCounts(long watermark, Row row, Recount truth) {
        if (isRecounted(row.subscriber())) {
            findings.compare(
                    row.subscriber(), watermark, truth.at(row.subscriber(), watermark), row.triangles(), row.edges());
        } else {
            findings.skip();
        }
    }

    /** Those who are listed must be right, and nobody watched may be left out who closed more than one of them. */
    private void checkSurges(Answer answer, Recount truth) {
        if (Math.abs(answer.watermark() - answer.since() - 1000L * Analysts.SURGE_WINDOW_S) > WINDOW_TOLERANCE_MS) {
            findings.problem("exact: a %d s window runs from %d to %d"
                    .formatted(Analysts.SURGE_WINDOW_S, answer.since(), answer.watermark()));
        }
        Map<Long, Long> listed = new HashMap<>();
        answer.rows().forEach(row -> listed.put(row.subscriber(), row.triangles()));
        long floor = listed.size() < Analysts.LIMIT ? 0 : Collections.min(listed.values());
        Stream.concat(listed.keySet().stream(), watch.stream()).distinct().forEach(number -> {
            if (!isRecounted(number)) {
                findings.skip();
                return;
            }
            long closed =
                    truth.closedBy(number, answer.watermark()) - truth.closedBy(number, surgeStart(number, answer));
            findings.check(
                    listed.containsKey(number) ? listed.get(number) == closed : closed <= floor,
                    () -> "exact: the surge of %d at %d is %d, listed as %s"
                            .formatted(number, answer.watermark(), closed, listed.get(number)));
        });
    }

    /** The graph was never sent, so the counts come from its base and the edges that changed. Surges are not checked. */
    private void checkSettled(Settled settled) {
        findings.used("the graph and the watched subscribers, from the base of a lift");
        long until = followsSettledUntil();
        LongSummaryStatistics stamps = answers.stream()
                .mapToLong(Answer::watermark)
                .filter(stamp -> stamp < until)
                .summaryStatistics();
        if (answers.stream().anyMatch(answer -> answer.watermark() >= until)) {
            findings.gap(
                    "settled can be checked only before stamp %d, when retention changes or reaches its active edges"
                            .formatted(until));
        }
        if (stamps.getCount() == 0) {
            return;
        }
        if (forgetting != null) {
            findings.used("with departures");
        }
        SettledCounts truth = new SettledCounts(
                settled,
                batches().filter(Batch::isSaved).toList(),
                forgetting,
                answers.stream().mapToLong(Answer::watermark).filter(stamp -> stamp < until));
        findings.found(truth.turnover(stamps.getMin(), stamps.getMax()));
        for (Answer answer : answers) {
            for (Row row : answer.rows()) {
                if (answer.kind() == History.Kind.COUNTS && answer.watermark() < until) {
                    long number = row.subscriber();
                    long stamp = answer.watermark();
                    findings.compare(number, stamp, truth.at(number, stamp), row.triangles(), row.edges());
                } else {
                    findings.skip();
                }
            }
        }
    }

    /** Before this stamp, only the silent edges can have expired. */
    private long followsSettledUntil() {
        if (forgetting == null || forgetting.retention().eras().isEmpty()) {
            return Long.MAX_VALUE;
        }
        List<RetentionPolicy.Era> eras = forgetting.retention().eras();
        long epochMs = forgetting.retention().epochMs();
        long mostS = eras.getFirst().seconds()
                * (Settled.PERIODS_PER_WINDOW - Settled.OLDEST_ACTIVE_PERIODS)
                / Settled.PERIODS_PER_WINDOW;
        return eras.stream()
                .filter(era -> era.seconds() != eras.getFirst().seconds())
                .mapToLong(era -> era.from() * epochMs)
                .reduce(eras.getFirst().from() * epochMs + 1_000 * mostS, Math::min);
    }

    private void checkClosedForm() {
        Spec spec = histories.getFirst().run().spec();
        Optional<Workload.Totals> known = spec.workload().closedForm();
        if (known.isEmpty()
                || forgetting != null
                || !histories.stream().allMatch(history -> history.run().spec().equals(spec))
                || !IntStream.range(0, spec.sites().size())
                        .allMatch(site -> savedPrefix(site) >= spec.partOf(site, spec.records()))) {
            return;
        }
        long lastStamp = lastStamp();
        for (Answer answer : answers) {
            for (Row row : answer.rows()) {
                if (row.subscriber() == Recount.GRAPH && answer.watermark() >= lastStamp) {
                    findings.used("closed form");
                    findings.compare(Recount.GRAPH, answer.watermark(), known.get(), row.triangles(), row.edges());
                }
            }
        }
    }

    /** How many of the site's records were saved before the first gap. */
    private long savedPrefix(int site) {
        long until = 0;
        for (Batch batch : batches()
                .filter(batch -> batch.isSaved() && batch.site() == site)
                .sorted(Comparator.comparingLong(Batch::firstRecord))
                .toList()) {
            if (batch.firstRecord() <= until) {
                until = Math.max(until, batch.firstRecord() + batch.records());
            }
        }
        return until;
    }

    private boolean isRecounted(long number) {
        return full || watch.contains(number);
    }

    private long lastStamp() {
        return batches().mapToLong(Batch::stamp).max().orElse(0);
    }

    private Stream<Batch> batches() {
        return histories.stream().flatMap(history -> history.batches().stream());
    }
}
