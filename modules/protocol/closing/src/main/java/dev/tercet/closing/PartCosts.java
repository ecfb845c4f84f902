package dev.tercet.closing;

import dev.tercet.closing.AgeSurvey.Ask;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.cluster.Hedge;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Nearest;
import dev.tercet.graph.AgeSample;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.Deadlines;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Asks a part's replicas how many entries it has, and what its leaders have measured each to cost. */
public final class PartCosts {
    private record Estimate(List<Part> parts, long workMillis, long untilMillis) {}

    private final Platform platform;
    private final Membership membership;
    private final ClusterState state;
    private Estimate last = new Estimate(List.of(), 0, Long.MIN_VALUE);

    public PartCosts(Platform platform, Membership membership) {
        this.platform = platform;
        this.membership = membership;
        this.state = membership.state();
    }

    /** How long the slowest of these parts would take to gain or lose the entries of the largest, or 0 if that is unknown. */
    public long workMillis(List<Part> parts) {
        long nowMillis = platform.scheduler().monotonicMillis();
        if (!last.parts.equals(parts) || nowMillis >= last.untilMillis) {
            last = new Estimate(
                    parts, estimate(parts), nowMillis + platform.tuning().engine().horizonMillis);
        }
        return last.workMillis;
    }

    /** What each of so many entries would cost the slowest part, or 0 if that is unknown. */
    public double millisPerEntryInBulk(long entries) {
        List<Part> parts = state.record().layout().allParts();
        return new FanOut(platform)
                        .each(
                                parts,
                                part -> leastOf(
                                        part, CostKeeper.MEASURED, measured -> measured.millisPerEntryInBulk(entries)))
                        .stream()
                        .flatMap(Optional::stream)
                        .reduce(0.0, Math::max);
    }

    private long estimate(List<Part> parts) {
        FanOut fanOut = new FanOut(platform);
        double millisPerEntry = fanOut.each(parts, part -> millisPerEntry(part).orElse(0.0)).stream()
                .reduce(0.0, Math::max);
        if (millisPerEntry == 0) {
            return 0;
        }
        long entries = fanOut
                .each(parts, part -> ask(new Ask(part, 0, 0, Long.MAX_VALUE)).entries())
                .stream()
                .reduce(0L, Math::max);
        return (long) (millisPerEntry * entries);
    }

    AgeSample ask(Ask ask) {
        Deadlines deadlines = platform.tuning().deadlines();
        return new Hedge(platform, membership)
                .call(
                        new Nearest(platform, membership)
                                .graphs(ask.part(), state.progress().watermark()),
                        AgeSurvey.SAMPLE,
                        _ -> ask,
                        new Hedge.Patience(deadlines.lateMillis, deadlines.refusalMillis));
    }

    /** That of the part's fastest leader, since T follows whichever site is ahead. */
    Optional<Double> millisPerEntry(Part part) {
        return leastOf(part, AgeSurvey.COST, millis -> millis);
    }

    private <R> Optional<Double> leastOf(Part part, Rpc<Part, R> question, ToDoubleFunction<R> millisOf) {
        List<String> nodes = state.record().replicas(part).stream()
                .filter(membership.peers()::isAlive)
                .toList();
        return new FanOut(platform)
                        .each(
                                nodes,
                                node -> measuredAt(node, part, question)
                                        .map(millisOf::applyAsDouble)
                                        .orElse(0.0))
                        .stream()
                        .filter(millis -> millis > 0)
                        .min(Double::compare);
    }

    private <R> Optional<R> measuredAt(String node, Part part, Rpc<Part, R> question) {
        try {
            long timeoutMillis = platform.tuning().deadlines().nodeSilenceMillis;
            return Optional.of(
                    platform.scheduler().await(membership.crossSite().call(node, question, part, timeoutMillis)));
        } catch (TercetException unknown) {
            return Optional.empty();
        }
    }
}
