package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.ingest.BatchSample.Pair;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Refuses a batch that would hold T back by itself. An epoch cannot be split, so once it is saved that is too late. */
final class CostLimit {
    private final Platform platform;
    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final long maxSteps;
    private final long costlySteps;
    private final Scales scales;
    private final BiPredicate<Ingest.Batch, Deadline> isResend;
    private Function<long[], Edges> graph = _ -> new Edges(0);

    /**
     * @param contacts how many each subscriber has
     * @param isResend a resend must get its stamp, although its own edges have made it look costlier since
     */
    CostLimit(
            Platform platform,
            int parts,
            Function<List<Long>, Map<Long, Long>> contacts,
            BiPredicate<Ingest.Batch, Deadline> isResend) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.maxSteps = parts * tuning.batchStepsPerPart;
        this.costlySteps = Math.min(maxSteps, parts * tuning.batchStepsPerThread * platform.threads());
        this.scales = new Scales(platform, contacts);
        this.isResend = isResend;
    }

    /** Returns the steps of a costly batch. Any other gets 0, since the number of its records says enough. */
    long check(Ingest.Batch batch, Deadline deadline) {
        int records = batch.records().size();
        Scales.Estimate estimate = scales.estimate(batch, deadline);
        long steps = estimate.steps();
        long ordinarySteps = records * tuning.costlyRecordSteps;
        long limit = Math.clamp(ordinarySteps, costlySteps, maxSteps);
        if (steps <= limit) {
            return steps > ordinarySteps ? steps : 0;
        } else if (isResend.test(batch, deadline)) {
            return 0;
        } else if (stepsOfNewEdges(estimate, deadline) <= limit) {
            // The sample may have missed some new edges, so the batch waits its turn among the costly ones.
            return limit;
        }
        platform.counters().increment(Counter.COST_REFUSALS);
        throw new TercetException(
                ErrorCode.TOO_LARGE,
                "this batch links so many subscribers who have many contacts that counting it would delay all"
                        + " answers; send it in batches of at most " + Math.max(1, records * costlySteps / steps / 2)
                        + " records, each once the watermark has passed the one before");
    }

    /** Says which edges the graph has among some subscribers, who are given in ascending order. */
    void findEdgesWith(Function<long[], Edges> source) {
        graph = source;
    }

    /** An edge that the graph has costs only a look-up. If the graph does not say, all are taken for new. */
    private long stepsOfNewEdges(Scales.Estimate estimate, Deadline deadline) {
        long[] ends = Scales.ends(estimate.sample())
                .mapToLong(end -> end)
                .distinct()
                .sorted()
                .toArray();
        Set<Pair> sampled = Set.copyOf(estimate.sample().edges());
        try {
            Edges found = scheduler.await(platform.scope().async(() -> graph.apply(ends)), deadline.remainingMillis());
            Set<Pair> old = IntStream.range(0, found.size())
                    .mapToObj(index -> Pair.of(found, index))
                    .filter(sampled::contains)
                    .collect(Collectors.toSet());
            return scales.stepsWithout(old, estimate.sample());
        } catch (TercetException silent) {
            return estimate.steps();
        }
    }

    /** The most that a costly batch may have. */
    long costlySteps() {
        return costlySteps;
    }
}
