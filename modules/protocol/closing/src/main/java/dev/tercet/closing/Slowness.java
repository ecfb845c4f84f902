package dev.tercet.closing;

import dev.tercet.closing.Efforts.Effort;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that this machine is <i>slow</i>, whether by its processors or its disk: it keeps losing a {@link Race} by
 * far. The twin has the same epochs to compute, so no part with a hub can mislead, and it has shown that it is faster
 * before it is left alone with them.
 *
 * <p>A race that is {@linkplain Race#isFree free} is not judged. Its loser holds nobody up, and would only lose its cache.
 *
 * <p>A machine that leads nothing shows no speed, so it tries again after a while.
 */
public final class Slowness {
    private static final Logger LOG = LoggerFactory.getLogger(Slowness.class);

    private final Platform platform;
    private final ClosingTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Predicate<Part> racesFreely;
    private final Efforts efforts;
    private final Backoff verdict;

    /** By hot replica. One that has woken or only followed loses because its cache is cold, and is excused until it has kept pace. */
    private final Map<Part, Long> coldUntilMillis = new HashMap<>();

    private final Map<Part, Long> ledMillis = new HashMap<>();

    private final Map<Part, Integer> lostSpells = new HashMap<>();
    private final Map<Part, Long> trailedEpochs = new HashMap<>();

    public Slowness(Platform platform, ClusterState state, Peers peers, Predicate<Part> racesFreely) {
        this.racesFreely = racesFreely;
        this.platform = platform;
        this.tuning = platform.tuning().closing();
        this.state = state;
        this.peers = peers;
        this.efforts = new Efforts(platform.scheduler(), state, peers);
        this.verdict = new Backoff(platform.scheduler(), tuning.slowMillis, tuning.maxSlowMillis, tuning.slowMillis);
    }

    public Fitness fitness() {
        return verdict.isWaiting() ? Fitness.SLOW : Fitness.FIT;
    }

    public void run() {
        while (true) {
            platform.scheduler().sleep(tuning.spellMillis);
            List<GraphReport> graphs = peers.report(state.self()).stream()
                    .flatMap(report -> report.graphs().stream())
                    .filter(graph -> graph.state().isHot())
                    .toList();
            List<Part> hot = graphs.stream().map(GraphReport::part).toList();
            long now = platform.scheduler().monotonicMillis();
            graphs.stream().filter(graph -> graph.lead().leads()).forEach(graph -> ledMillis.put(graph.part(), now));
            ledMillis.values().removeIf(millis -> now - millis > tuning.coolingMillis);
            coldUntilMillis.keySet().retainAll(hot);
            coldUntilMillis.keySet().retainAll(ledMillis.keySet());
            lostSpells.keySet().retainAll(hot);
            trailedEpochs.keySet().retainAll(hot);
            hot.forEach(part -> coldUntilMillis.putIfAbsent(part, now + tuning.coldMillis));
            List<Effort> all = efforts.look(hot);
            graphs.forEach(graph -> judge(graph, all));
        }
    }

    /** A very slow leader sits out to catch up. Those spells clear nothing, and are lost too if even copying is too much. */
    private void judge(GraphReport graph, List<Effort> all) {
        Part part = graph.part();
        Map<Boolean, List<Effort>> byIsOwn = all.stream()
                .filter(effort -> effort.part().equals(part))
                .collect(Collectors.partitioningBy(effort -> effort.node().equals(state.self())));
        List<Effort> own = byIsOwn.getOrDefault(true, List.of());
        boolean isLost = byIsOwn.getOrDefault(false, List.of()).stream()
                .anyMatch(twin -> own.isEmpty() ? trails(graph, twin) : isOutrun(own.getFirst(), twin));
        if (!isLost && !own.isEmpty()) {
            coldUntilMillis.put(part, Long.MIN_VALUE);
            lostSpells.remove(part);
        } else if (isLost
                && !racesFreely.test(part)
                && platform.scheduler().monotonicMillis() >= coldUntilMillis.getOrDefault(part, Long.MAX_VALUE)
                && lostSpells.merge(part, 1, Integer::sum) > tuning.slowSpells
                && !verdict.isWaiting()) {
            LOG.warn("{} counts much more slowly than its neighbours, so they take its work over", state.self());
            platform.counters().increment(Counter.SLOW_NODE_HANDOVERS);
            verdict.fail();
            lostSpells.clear();
        }
    }

    /** One that has merely been away is behind too, but gains ground. */
    private boolean trails(GraphReport own, Effort twin) {
        long epochs = twin.applied() - own.applied();
        Long before = trailedEpochs.put(own.part(), epochs);
        return before != null && epochs >= before && epochs > state.record().epochs(tuning.lostRaceMillis);
    }

    private boolean isOutrun(Effort own, Effort twin) {
        return own.own() > tuning.holdingUpShare
                && own.own() * twin.bytesPerS() > tuning.slowerFactor * twin.own() * own.bytesPerS();
    }
}
