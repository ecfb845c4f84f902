package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that this machine holds its teams up, whether by its processors or its disk. It is <i>slow</i> while one of its
 * leaders works for most of the time, and together they take twice as long as their team mates on other nodes. They must
 * also take twice as long as the same parts at the other site, since a part with a hub has more to do.
 *
 * <p>A machine that leads nothing shows no speed, so it tries again after a while. It does so sooner if those that have
 * taken over are no faster.
 */
public final class Slowness {
    private static final Logger LOG = LoggerFactory.getLogger(Slowness.class);

    /** One spell may hold a pause of the collector, or a burst of rewrites. */
    private static final int SPELLS_IN_A_ROW = 2;

    private record Reading(GraphReport report, long hotMillis) {}

    /** What one leader has done in the last spell. */
    private record Effort(Part part, String node, long millis, long bytes) {}

    private final Platform platform;
    private final ClosingTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Backoff verdict;
    private Map<From<Part>, Reading> readings = Map.of();
    private int spells;

    /** Those in a row in which it would have been slow, if its graphs fitted its memory. */
    private int warmSpells;

    private long markedUntilMillis = Long.MIN_VALUE;

    /** What this node's leaders did when it was found slow. It is empty while the node is not. */
    private List<Effort> slowEfforts = List.of();

    public Slowness(Platform platform, ClusterState state, Peers peers) {
        this.platform = platform;
        this.tuning = platform.tuning().closing();
        this.state = state;
        this.peers = peers;
        this.verdict = new Backoff(platform.scheduler(), tuning.slowMillis, tuning.maxSlowMillis, tuning.slowMillis);
    }

    public Fitness fitness() {
        if (isSlow()) {
            return Fitness.SLOW;
        }
        return platform.scheduler().monotonicMillis() < markedUntilMillis
                        && state.record().format() >= Fitness.WARM_FORMAT
                ? Fitness.SLOW_BUT_WARM
                : Fitness.FIT;
    }

    private boolean isSlow() {
        return !slowEfforts.isEmpty();
    }

    public void run() {
        while (true) {
            platform.scheduler().sleep(tuning.speedReviewMillis);
            List<Effort> efforts = measure();
            List<Effort> own = efforts.stream().filter(this::isOwn).toList();
            int factor = isBeyondMemory() ? tuning.coldFactor : tuning.slowerFactor;
            // A very slow machine makes its whole site stop to catch up, which must not clear it.
            if (isSlow() || !own.isEmpty()) {
                spells = (isSlow() ? gainsNothing(efforts) : holdsTeamsUp(own, efforts, factor)) ? spells + 1 : 0;
            }
            if (!own.isEmpty()) {
                noteWarmSpell(isBeyondMemory() && holdsTeamsUp(own, efforts, tuning.slowerFactor));
            }
            if (isSlow() && (spells >= SPELLS_IN_A_ROW || !verdict.isWaiting())) {
                LOG.info("{} takes its work back", state.self());
                slowEfforts = List.of();
                spells = 0;
            } else if (spells >= SPELLS_IN_A_ROW
                    && !own.isEmpty()
                    && !verdict.isWaiting()
                    && neighboursAreFit()
                    && takersHaveRoom(own, efforts)) {
                LOG.warn("{} counts much more slowly than its neighbours, so they take its work over", state.self());
                platform.counters().increment(Counter.SLOW_NODE_HANDOVERS);
                verdict.fail();
                slowEfforts = own;
                spells = 0;
            }
        }
    }

    /** The mark outlasts a time in which the node shows no speed, as while its site stops to catch up. */
    private void noteWarmSpell(boolean wasSlow) {
        warmSpells = wasSlow ? warmSpells + 1 : 0;
        markedUntilMillis = warmSpells >= SPELLS_IN_A_ROW
                ? platform.scheduler().monotonicMillis() + tuning.slowMillis
                : Long.MIN_VALUE;
    }

    /** Leaves out leaders that have just woken, whose code and caches are cold. */
    private List<Effort> measure() {
        Map<From<Part>, Reading> latest = new HashMap<>();
        List<Effort> efforts = new ArrayList<>();
        for (Part part : state.record().layout().allParts()) {
            for (From<GraphReport> replica : peers.graphs(part)) {
                GraphReport report = replica.report();
                if (report.state().isHot()) {
                    From<Part> key = new From<>(replica.node(), part);
                    Reading last = readings.get(key);
                    latest.put(key, new Reading(report, last == null ? 0 : last.hotMillis + tuning.speedReviewMillis));
                    if (last != null
                            && last.hotMillis >= tuning.warmLeaderMillis
                            && last.report.lead().leads()
                            && report.lead().leads()) {
                        long millis =
                                report.lead().ownMillis() - last.report.lead().ownMillis();
                        efforts.add(new Effort(part, replica.node(), millis, report.work() - last.report.work()));
                    }
                }
            }
        }
        readings = latest;
        return efforts;
    }

    private boolean holdsTeamsUp(List<Effort> own, List<Effort> all, int factor) {
        long usualMillis =
                own.stream().mapToLong(effort -> usualMillis(effort, all)).sum();
        // A very slow leader may have to stop and catch up partway through its second spell.
        long busyMillis = tuning.speedReviewMillis / (spells == 0 ? 2 : 4);
        return own.stream().anyMatch(effort -> effort.millis > busyMillis)
                && own.stream().mapToLong(Effort::millis).sum() > factor * usualMillis
                && !hasWorkToGiveBack();
    }

    /** Beyond memory, a neighbour that takes over starts cold, and must share its cache with its own leaders. */
    private boolean isBeyondMemory() {
        long hotBytes = readings.entrySet().stream()
                .filter(hot -> hot.getKey().node().equals(state.self()))
                .mapToLong(hot -> hot.getValue().report.diskBytes())
                .sum();
        return hotBytes > platform.memoryBytes();
    }

    /** It is then slow for doing a neighbour's work, and that neighbour would be as slow with the work of both. */
    private boolean hasWorkToGiveBack() {
        return peers.liveNodes(state.site()).stream()
                        .anyMatch(state.record().pending().givenUp()::contains)
                || readings.keySet().stream()
                        .filter(hot -> hot.node().equals(state.self()))
                        .flatMap(hot -> holdersHere(hot.report()).limit(1))
                        .anyMatch(first -> !first.equals(state.self()));
    }

    /** With nobody to compare it to, a leader takes the usual time. One at the other site that did much less is no measure. */
    private long usualMillis(Effort own, List<Effort> all) {
        List<String> here = state.record().topology().nodeNames(state.site());
        List<Effort> others = all.stream()
                .filter(other -> !isOwn(other) && other.part.duty() == own.part.duty())
                .toList();
        long[] mates = others.stream()
                .filter(other -> here.contains(other.node))
                .mapToLong(Effort::millis)
                .sorted()
                .toArray();
        long usual = others.stream()
                .filter(other -> other.part.equals(own.part) && tuning.slowerFactor * other.bytes >= own.bytes)
                .mapToLong(other -> millisForTheSameWork(other, own))
                .reduce(mates.length == 0 ? -1 : mates[mates.length / 2], Math::max);
        return usual < 0 ? own.millis : usual;
    }

    /**
     * A leader that falls behind does less in a spell than the one at the other site. At least half of that one's time
     * counts, since work is reported only when an epoch ends.
     */
    private long millisForTheSameWork(Effort other, Effort own) {
        double share = (double) own.bytes / Math.max(1, other.bytes);
        return other.bytes <= own.bytes ? other.millis : (long) (other.millis * Math.max(share, 0.5));
    }

    private boolean gainsNothing(List<Effort> all) {
        List<String> here = state.record().topology().nodeNames(state.site());
        List<Effort> successors = all.stream()
                .filter(other ->
                        here.contains(other.node) && slowEfforts.stream().anyMatch(own -> own.part.equals(other.part)))
                .toList();
        return successors.stream().anyMatch(effort -> effort.millis > tuning.speedReviewMillis / 2)
                && millisPerByte(successors) >= millisPerByte(slowEfforts);
    }

    private boolean neighboursAreFit() {
        List<String> live = peers.liveNodes(state.site());
        return live.size() > 1
                && live.stream().allMatch(node -> node.equals(state.self()) || peers.fitness(node) == Fitness.FIT);
    }

    /** One that is busy or behind itself would only become the next slow node. One with nothing to do has yet to take its share. */
    private boolean takersHaveRoom(List<Effort> own, List<Effort> all) {
        List<String> takers = own.stream()
                .flatMap(effort -> holdersHere(effort.part))
                .filter(node -> !node.equals(state.self()))
                .toList();
        return !takers.isEmpty()
                && (own.size() == 1 || readings.keySet().stream().anyMatch(hot -> takers.contains(hot.node())))
                && all.stream()
                        .noneMatch(other -> takers.contains(other.node) && other.millis > tuning.speedReviewMillis / 2)
                && takers.stream()
                        .flatMap(node -> peers.report(node).stream())
                        .flatMap(report -> report.graphs().stream())
                        .allMatch(graph ->
                                graph.state() == GraphReport.State.READY || graph.state() == GraphReport.State.STORING);
    }

    /** The live nodes of this site that have the part, in their usual order. */
    private Stream<String> holdersHere(Part part) {
        return state.record().replicas(part).stream().filter(peers.liveNodes(state.site())::contains);
    }

    private boolean isOwn(Effort effort) {
        return effort.node.equals(state.self());
    }

    private static double millisPerByte(List<Effort> efforts) {
        return (double) efforts.stream().mapToLong(Effort::millis).sum()
                / Math.max(1, efforts.stream().mapToLong(Effort::bytes).sum());
    }
}
