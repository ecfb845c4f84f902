package dev.tercet.closing;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.GraphReport.State;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;
import dev.tercet.store.PartStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Works out from gossip whether a replica should be <i>hot</i>, with its shards in memory, or only store. The first able
 * replica of a part at each site is hot, and another stays so until that one is ready, unless it is far behind. Both are hot while they
 * {@linkplain Race race}, and if the other site has no able replica. A wrong guess costs memory or time, and cannot change a result.
 *
 * <p>Nobody wakes because another replica is behind. A waking takes memory and time from the node's other replicas, so in
 * an overload each would cause the next (journal/storing-replicas.md). For the same reason a shadow that stands by
 * stays with a slow twin that is ready, unless that machine crawls and this one has room (journal/steady-twins.md).
 */
final class Waking {
    /** A replica in one of these states is hot, or soon could be. */
    private static final Set<State> ABLE = Set.of(State.STORING, State.WAKING, State.CATCHING_UP, State.READY);

    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Part part;
    private final PartStore store;
    private boolean isAwake;
    private long wokenMillis;
    private long wakingMillis;
    private long wantedMillis;

    Waking(Surroundings node, Part part, PartStore store) {
        this.scheduler = node.platform().scheduler();
        this.tuning = node.platform().tuning().closing();
        this.state = node.state();
        this.peers = node.peers();
        this.part = part;
        this.store = store;
    }

    boolean isAwake() {
        return isAwake;
    }

    /**
     * To be called several times a second.
     *
     * @param behindMillis how far this replica's log trails the most advanced one that is ready
     * @param races whether it should compute beside its twin
     * @param isSpared whether the duty's home site counts for this one
     */
    void review(State own, long behindMillis, boolean races, boolean isSpared) {
        long now = scheduler.monotonicMillis();
        if (own == State.WAKING) {
            wakingMillis = now - wokenMillis;
        }
        // A move may drop the site's hot replica as soon as the new one is full, so that one fills awake.
        boolean isWanted = state.record().isFilling(part, state.self())
                || (peers.isSettled()
                        ? isWanted(own, behindMillis <= tuning.fallenBehindMillis, races, isSpared)
                        : isAwake);
        if (isWanted) {
            wokenMillis = isAwake ? wokenMillis : now;
            wantedMillis = now;
            isAwake = true;
        } else if (now - wantedMillis
                > Math.clamp(tuning.awakePerWaking * wakingMillis, tuning.leastAwakeMillis, tuning.mostAwakeMillis)) {
            isAwake = false;
        }
    }

    private boolean isWanted(State own, boolean isNear, boolean races, boolean isSpared) {
        List<String> neighbours = state.record().topology().nodeNames(state.site());
        List<GraphReport> twins = new ArrayList<>();
        boolean isFirst = true;
        boolean isOnlySite = true;
        boolean staysWithTwin = false;
        for (From<GraphReport> other : peers.graphs(part)) {
            if (other.node().equals(state.self())) {
                isFirst = twins.stream()
                        .allMatch(twin -> twin.state() == State.STORING && isFarBehind(twin.logged(), store.logged()));
            } else if (ABLE.contains(other.report().state())) {
                if (neighbours.contains(other.node())) {
                    twins.add(other.report());
                    staysWithTwin |= isSpared && !isAwake && shouldKeepShadow(other);
                } else {
                    isOnlySite = false;
                }
            }
        }
        if (isNear && (isOnlySite || store.needsItsShards() || races && (isAwake || store.hasRecentFiles()))) {
            return true;
        }
        if (isAwake) {
            return twins.stream().anyMatch(twin -> twin.state() == State.READY)
                    ? isFirst && isNear
                    : isFirst
                            || own == State.READY
                            || twins.stream()
                                    .noneMatch(twin -> twin.state().isHot() || !isNear && twin.state() == State.WAKING);
        }
        if (staysWithTwin) {
            return false;
        }
        // Storing is the fastest way to gain ground, so it first gets all that the twin has.
        return isFirst
                && twins.stream()
                        .allMatch(twin -> twin.state() == State.STORING
                                ? !isFarBehind(store.logged(), twin.logged())
                                : isNear && store.hasRecentFiles());
    }

    /** T does not wait for a shadow that is spared, and a node that has only lost a race has time for it. */
    private boolean shouldKeepShadow(From<GraphReport> twin) {
        Fitness fitness = peers.fitness(twin.node());
        boolean hasOnlyLostARace = fitness == Fitness.SLOW && peers.fitnessForRoles(twin.node()) == Fitness.FIT;
        return twin.report().state() == State.READY
                && fitness != Fitness.STOPPING
                && (hasOnlyLostARace || carriesAPartAlone());
    }

    /** Whether the twin of one of this node's home parts is slow or down, so that T waits for this machine. */
    private boolean carriesAPartAlone() {
        ClusterRecord record = state.record();
        List<String> neighbours = record.topology().nodeNames(state.site());
        return record.partsOf(state.self()).stream()
                .filter(held -> record.layout().plan().home(held.duty()) == state.site())
                .flatMap(held -> record.replicas(held).stream())
                .filter(node -> neighbours.contains(node) && !node.equals(state.self()))
                .anyMatch(twin -> !peers.isAlive(twin) || peers.fitness(twin) != Fitness.FIT);
    }

    private boolean isFarBehind(long epoch, long other) {
        return other - epoch > state.record().epochs(tuning.fallenBehindMillis);
    }
}
