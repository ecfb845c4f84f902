package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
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
 * an overload each would cause the next (journal/storing-replicas.md).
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
     */
    void review(State own, long behindMillis, boolean races) {
        long now = scheduler.monotonicMillis();
        if (own == State.WAKING) {
            wakingMillis = now - wokenMillis;
        }
        // A move may drop the site's hot replica as soon as the new one is full, so that one fills awake.
        boolean isWanted = state.record().isFilling(part, state.self())
                || (peers.isSettled() ? isWanted(own, behindMillis <= tuning.fallenBehindMillis, races) : isAwake);
        if (isWanted) {
            wokenMillis = isAwake ? wokenMillis : now;
            wantedMillis = now;
            isAwake = true;
        } else if (now - wantedMillis
                > Math.clamp(tuning.awakePerWaking * wakingMillis, tuning.leastAwakeMillis, tuning.mostAwakeMillis)) {
            isAwake = false;
        }
    }

    private boolean isWanted(State own, boolean isNear, boolean races) {
        List<String> neighbours = state.record().topology().nodeNames(state.site());
        List<GraphReport> twins = new ArrayList<>();
        boolean isFirst = true;
        boolean isOnlySite = true;
        for (From<GraphReport> other : peers.graphs(part)) {
            if (other.node().equals(state.self())) {
                isFirst = twins.stream()
                        .allMatch(twin -> twin.state() == State.STORING && isFarBehind(twin.logged(), store.logged()));
            } else if (ABLE.contains(other.report().state())) {
                if (neighbours.contains(other.node())) {
                    twins.add(other.report());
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
        // Storing is the fastest way to gain ground, so it first gets all that the twin has.
        return isFirst
                && twins.stream()
                        .allMatch(twin -> twin.state() == State.STORING
                                ? !isFarBehind(store.logged(), twin.logged())
                                : isNear && store.hasRecentFiles());
    }

    private boolean isFarBehind(long epoch, long other) {
        return other - epoch > state.record().epochs(tuning.fallenBehindMillis);
    }
}
