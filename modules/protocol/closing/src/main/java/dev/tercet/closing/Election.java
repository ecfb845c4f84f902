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
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Works out from gossip who leads. Nodes may disagree for a moment, which costs time but cannot change a result.
 *
 * <p>A part's first ready replica at a site leads. At the duty's home the second leads beside it while a {@link Race} is
 * wanted, and for a moment after it has led alone or while it is far ahead, so that the first takes over warm. Either of two leaders <i>sits
 * out</i> when it has fallen behind the other, and copies its epochs.
 */
final class Election {
    private final ClusterState state;
    private final Peers peers;
    private final Part part;
    private final ClosingTuning tuning;
    private final Standby standby;
    private final Platform platform;
    private final Race race;
    private final Backoff sittingOut;
    private boolean leads;
    private long lingersUntilMillis = Long.MIN_VALUE;

    Election(Platform platform, ClusterState state, Peers peers, Part part, Race race) {
        this.state = state;
        this.peers = peers;
        this.part = part;
        this.tuning = platform.tuning().closing();
        this.standby = new Standby(platform, state, peers, part);
        this.platform = platform;
        this.race = race;
        this.sittingOut =
                new Backoff(platform.scheduler(), tuning.sitOutMillis, tuning.maxSitOutMillis, tuning.maxSitOutMillis);
    }

    /** To be called several times a second, with this replica's epoch. */
    void review(long logged, boolean hasMemory) {
        List<From<GraphReport>> team = teamAt(state.site());
        int home = state.record().layout().plan().home(part.duty());
        boolean isInTeam = !team.isEmpty() && team.get(part.index()).node().equals(state.self());
        standby.review(logged, isInTeam, hasMemory, team, home == state.site() ? List.of() : teamAt(home));
    }

    /**
     * The team in which this replica should lead, or nobody. To be called after each {@link #review}.
     *
     * @param waitingMillis for how long it has been waiting for its team
     */
    Team choose(boolean isReady, long applied, long waitingMillis) {
        List<From<GraphReport>> firsts = teamAt(state.site());
        leads = isReady
                && !standby.copies()
                && !firsts.isEmpty()
                && (race.isAllowed() ? shouldRun(applied, waitingMillis) : isSelf(firsts.get(part.index())));
        return leads
                ? new Team(
                        firsts.stream().map(this::leadersBeside).toList(),
                        firsts.stream().map(this::sparesBeside).toList())
                : Team.NOBODY;
    }

    /** Whether this replica should be hot even if its twin is ready. */
    boolean needsBoth() {
        return race.isAllowed() && (leads || race.wantsItHot());
    }

    /** A twin that copies from a slow leader trails the other site as far as that one does, and is no less fit to lead. */
    boolean couldJoinRace(long applied) {
        return race.isWanted()
                && behindMillis(applied) <= tuning.fallenBehindMillis
                && leadingTwin()
                        .filter(twin -> behindMillis(twin, applied) <= tuning.joiningMillis)
                        .isPresent();
    }

    private Optional<GraphReport> leadingTwin() {
        return readyAt(state.site(), part)
                .filter(replica -> !isSelf(replica) && replica.report().lead().leads())
                .map(From::report)
                .findFirst();
    }

    private long behindMillis(GraphReport twin, long applied) {
        return (twin.applied() - applied) * state.record().settings().epochMs();
    }

    private boolean shouldRun(long applied, long waitingMillis) {
        long now = platform.scheduler().monotonicMillis();
        boolean isFirst = isSelf(readyAt(state.site(), part).findFirst().orElseThrow());
        Optional<GraphReport> twin = leadingTwin();
        if (twin.isEmpty()) {
            lingersUntilMillis = now + tuning.lingerMillis;
            return isFirst || leads;
        }
        long behindMillis = behindMillis(twin.get(), applied);
        boolean lingers = leads
                && (now < lingersUntilMillis || -behindMillis > tuning.caughtUpMillis)
                && peers.fitness(state.self()) != Fitness.STOPPING;
        if (!isFirst && !lingers && !race.isWanted()) {
            return false;
        }
        if (!leads) {
            boolean joins = !sittingOut.isWaiting() && behindMillis <= tuning.joiningMillis;
            if (joins) {
                platform.counters().increment(Counter.GRAPH_RACES);
            }
            return joins;
        }
        // Each of the two may lack a message that only the other has. Nobody rewinds for either until it is alone.
        if (behindMillis > tuning.lostRaceMillis || !isFirst && waitingMillis > tuning.keptLetterMillis) {
            platform.counters().increment(Counter.GRAPH_RACES_LOST);
            sittingOut.fail();
            return false;
        }
        return true;
    }

    private List<String> leadersBeside(From<GraphReport> first) {
        Part of = first.report().part();
        if (of.equals(part)) {
            return List.of(state.self());
        }
        List<String> racing = readyAt(state.site(), of)
                .filter(replica -> race.isAllowed() && replica.report().lead().leads())
                .map(From::node)
                .sorted()
                .toList();
        return racing.isEmpty() ? List.of(first.node()) : racing;
    }

    private List<String> sparesBeside(From<GraphReport> first) {
        return readyAt(state.site(), first.report().part())
                .filter(replica -> race.isAllowed() && !replica.report().lead().leads())
                .map(From::node)
                .filter(node -> !node.equals(first.node()))
                .toList();
    }

    private boolean isSelf(From<GraphReport> replica) {
        return replica.node().equals(state.self());
    }

    Standby standby() {
        return standby;
    }

    boolean hasOtherReadyReplicaHere() {
        return readyAt(state.site(), part).anyMatch(replica -> !replica.node().equals(state.self()));
    }

    /**
     * Whether this replica, which is ready, should give way here. Two that are equally far behind may have become ready
     * at the same moment, and would step back and forth together for ever, so the first of them stays.
     */
    boolean shouldGiveWay() {
        List<String> order = state.record().replicas(part);
        return readyAt(state.site(), part)
                .filter(replica -> !replica.node().equals(state.self()))
                .anyMatch(replica -> order.indexOf(replica.node()) < order.indexOf(state.self())
                        || behindMillis(replica.report().applied()) <= tuning.fallenBehindMillis);
    }

    /** How far the epoch trails the most advanced replica that is ready, at any site. */
    long behindMillis(long epoch) {
        long best = ready(part).mapToLong(replica -> replica.report().applied()).reduce(epoch, Math::max);
        return (best - epoch) * state.record().settings().epochMs();
    }

    /** The part's leader at another site, or else the most advanced replica there that is ready. */
    Optional<From<GraphReport>> bestElsewhere() {
        List<String> here = state.record().topology().nodeNames(state.site());
        return ready(part)
                .filter(replica -> !here.contains(replica.node()))
                .max(Comparator.comparing(
                        From::report,
                        Comparator.comparing(
                                        (GraphReport report) -> report.lead().leads())
                                .thenComparingLong(GraphReport::applied)));
    }

    /**
     * The first ready replica of each part, or the foremost leader where there may be two. It is empty if some part has
     * none, since the others cannot compute without it.
     */
    private List<From<GraphReport>> teamAt(int site) {
        boolean mayRace = race.isAllowedAt(site);
        List<From<GraphReport>> leaders = new ArrayList<>();
        for (Part mate : state.record().layout().partsOf(part.duty())) {
            Optional<From<GraphReport>> leader = readyAt(site, mate)
                    .reduce((first, next) -> mayRace && progress(next) > progress(first) ? next : first);
            if (leader.isEmpty()) {
                return List.of();
            }
            leaders.add(leader.get());
        }
        return leaders;
    }

    private static long progress(From<GraphReport> replica) {
        return replica.report().lead().leads() ? replica.report().applied() : Long.MIN_VALUE;
    }

    private Stream<From<GraphReport>> readyAt(int site, Part of) {
        return ready(of).filter(replica -> peers.siteOf(replica.node()) == site);
    }

    private Stream<From<GraphReport>> ready(Part of) {
        return peers.graphs(of).stream().filter(Election::isReady);
    }

    private static boolean isReady(From<GraphReport> replica) {
        return replica.report().state() == GraphReport.State.READY;
    }
}
