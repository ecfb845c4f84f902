package dev.tercet.workload;

import dev.tercet.workload.Figures.Spread;
import dev.tercet.workload.History.Answer;
import dev.tercet.workload.History.Batch;
import dev.tercet.workload.History.Row;
import dev.tercet.workload.History.Sample;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out the figures of one run from the histories of all its drivers. */
public final class Report {
    private static final long TICK_MS = 100;

    private final List<History> histories;
    private final List<Batch> batches;
    private final List<Batch> saved;
    private final List<Answer> answers;
    private final List<Sample> samples;
    private final HighWater high;
    private final long startMs;
    private final long lastAckMs;
    private final long endMs;

    public Report(List<History> histories) {
        this.histories = histories;
        batches = histories.stream()
                .flatMap(history -> history.batches().stream())
                .toList();
        saved = batches.stream().filter(Batch::isSaved).toList();
        answers = histories.stream()
                .flatMap(History::answered)
                .sorted(Comparator.comparingLong(Answer::receivedMs))
                .toList();
        samples = histories.stream()
                .flatMap(history -> history.samples().stream())
                .sorted(Comparator.comparingLong(Sample::atMs))
                .toList();
        high = new HighWater(answers.stream());
        startMs = histories.stream()
                .mapToLong(history -> history.run().startMs())
                .min()
                .orElseThrow();
        lastAckMs = batches.stream().mapToLong(Batch::doneMs).reduce(startMs + 1, Math::max);
        endMs = histories.stream()
                .map(History::end)
                .filter(Objects::nonNull)
                .mapToLong(History.End::atMs)
                .reduce(lastAckMs, Math::max);
    }

    public Figures figures(int warmUpS) {
        long fromMs = startMs + 1000L * warmUpS;
        List<Batch> timed =
                saved.stream().filter(batch -> batch.dueMs() >= fromMs).toList();
        List<Answer> asked =
                answers.stream().filter(answer -> answer.askedMs() >= fromMs).toList();
        long records = saved.stream().mapToLong(Batch::records).sum();
        Spec spec = histories.getFirst().run().spec();
        Mix mix = Mix.of(spec, History.savedIn(histories));
        Double wanBytes = hasEverySite(spec) && wanBytes().isPresent() && records > 0
                ? Mix.share(wanBytes().getAsLong(), records)
                : null;
        long triangles = rows(true).mapToLong(Row::triangles).max().orElse(0);
        long edges = rows(true).mapToLong(Row::edges).max().orElse(0);
        return new Figures(
                spec.kind(),
                records,
                records * 1000 / (lastAckMs - startMs),
                batches.stream().mapToLong(Batch::refusals).sum(),
                batches.stream().mapToLong(Batch::records).sum() - records,
                answers.size(),
                histories.stream()
                                .mapToLong(history -> history.answers().size())
                                .sum()
                        - answers.size(),
                warmUpS,
                Spread.of(timed.stream().mapToLong(this::visibleMs)),
                Spread.of(timed.stream().mapToLong(batch -> batch.doneMs() - batch.dueMs())),
                Spread.of(asked.stream().mapToLong(answer -> answer.receivedMs() - answer.askedMs())),
                staleness(asked, fromMs),
                wanBytes,
                wanBytes == null ? null : Mix.share(wanBytes, mix.packedBytes()),
                triangles,
                edges,
                samples.isEmpty() ? 0 : samples.getLast().memoryBytes(),
                hasEverySite(spec) ? repeats(edges) : null,
                rows(false).mapToLong(Row::edges).max().orElse(0),
                Mix.share(triangles, edges),
                mix,
                histories.stream()
                        .flatMap(history -> history.problems().stream())
                        .distinct()
                        .toList());
    }

    public List<Figures.Second> timeline() {
        Map<Long, List<Batch>> byDone =
                batches.stream().collect(Collectors.groupingBy(batch -> secondOf(batch.doneMs())));
        Map<Long, List<Batch>> byDue = saved.stream().collect(Collectors.groupingBy(batch -> secondOf(batch.dueMs())));
        return LongStream.rangeClosed(0, secondOf(lastAckMs))
                .mapToObj(second -> {
                    List<Batch> done = byDone.getOrDefault(second, List.of());
                    List<Batch> due = byDue.getOrDefault(second, List.of());
                    return new Figures.Second(
                            second,
                            done.stream()
                                    .filter(Batch::isSaved)
                                    .mapToLong(Batch::records)
                                    .sum(),
                            done.stream().mapToLong(Batch::refusals).sum(),
                            due.stream()
                                    .mapToLong(batch -> batch.doneMs() - batch.dueMs())
                                    .max()
                                    .orElse(0),
                            due.stream().mapToLong(this::visibleMs).max().orElse(0),
                            stalestMs(startMs + 1000 * second, startMs + 1000 * (second + 1)));
                })
                .toList();
    }

    private @Nullable Spread staleness(List<Answer> asked, long fromMs) {
        Spread spread = Spread.of(asked.stream().mapToLong(answer -> answer.receivedMs() - answer.watermark()));
        return spread == null
                ? null
                : new Spread(spread.p50(), spread.p99(), Math.max(spread.max(), stalestMs(fromMs, lastAckMs)));
    }

    private long stalestMs(long fromMs, long untilMs) {
        return LongStream.iterate(fromMs, time -> time < Math.min(untilMs, endMs), time -> time + TICK_MS)
                .map(time -> time - (high.before(time) == 0 ? startMs : high.before(time)))
                .max()
                .orElse(0);
    }

    private long visibleMs(Batch batch) {
        return high.reached(batch.stamp(), endMs) - batch.dueMs();
    }

    /** The cluster's traffic and edges come from all sites' records, and say nothing about those of one driver. */
    private boolean hasEverySite(Spec spec) {
        Set<Integer> sending = batches.stream().map(Batch::site).collect(Collectors.toSet());
        return IntStream.range(0, spec.sites().size())
                .allMatch(
                        site -> sending.contains(site) || spec.sites().get(site).weight() == 0);
    }

    /** Empty if a counter has visibly started again, as a node's do when it restarts. */
    private OptionalLong wanBytes() {
        long highest = 0;
        for (Sample sample : samples) {
            if (sample.wanBytes() < highest / 2) {
                return OptionalLong.empty();
            }
            highest = Math.max(highest, sample.wanBytes());
        }
        return highest == 0
                ? OptionalLong.empty()
                : OptionalLong.of(highest - samples.getFirst().wanBytes());
    }

    /** Between the first count and the last, since the cluster may have held edges before the run. */
    private @Nullable Double repeats(long lastEdges) {
        Optional<Answer> first =
                answers.stream().filter(Report::isOfGraph).min(Comparator.comparingLong(Answer::watermark));
        long records = first.stream()
                .flatMap(answer -> saved.stream().filter(batch -> batch.stamp() > answer.watermark()))
                .mapToLong(Batch::records)
                .sum();
        long added = first.map(answer -> lastEdges - answer.rows().getFirst().edges())
                .orElse(0L);
        // More new edges than records show that somebody else was sending too.
        return records == 0 || added > records ? null : Mix.share(records - added, records);
    }

    private Stream<Row> rows(boolean ofGraph) {
        return answers.stream()
                .filter(answer -> answer.kind() == History.Kind.COUNTS && isOfGraph(answer) == ofGraph)
                .flatMap(answer -> answer.rows().stream());
    }

    private static boolean isOfGraph(Answer answer) {
        return answer.rows().stream().anyMatch(row -> row.subscriber() == Recount.GRAPH);
    }

    private long secondOf(long timeMs) {
        return (timeMs - startMs) / 1000;
    }
}
