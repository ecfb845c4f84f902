package dev.tercet.feed;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Lead;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.FeedTuning;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The nodes that make or copy one feed, as far as gossip tells. A lane has one, and a part has several at two sites. */
final class Sources {
    /**
     * @param head the newest epoch that it has reported
     * @param role none for a lane
     */
    record Source(String node, int site, long head, Lead.Role role) {}

    private final Scheduler scheduler;
    private final FeedTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Want want;
    private final TallyWays tallyWays;
    private final long behindEpochs;

    /** Those that no longer have what follows the reader's cursor. */
    private final Set<String> trimmed = new HashSet<>();

    private final Map<Integer, Long> shunnedUntilMillis = new HashMap<>();

    Sources(Platform platform, ClusterState state, Peers peers, Want want, TallyWays tallyWays) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().feed();
        this.state = state;
        this.peers = peers;
        this.want = want;
        this.tallyWays = tallyWays;
        this.behindEpochs = state.record().epochs(tuning.behindMillis);
    }

    /** Those that the reader may use, with each site's leader before its followers. */
    List<Source> all() {
        List<Source> all = reported()
                .filter(source -> !trimmed.contains(source.node))
                .filter(source -> !want.fromOthers() || !source.node.equals(state.self()))
                .toList();
        // Whoever asks a gateway or a relay has already looked at its own site, where it may be the only replica.
        List<Source> asked = all.stream()
                .filter(source -> want.servesAs() == Pull.Role.GATEWAY
                        ? source.site != state.site()
                        : source.site == want.fromSite())
                .toList();
        return asked.isEmpty() ? all : asked;
    }

    /**
     * This site while its leader is awaited, and the sites whose sources are not behind, nearest first.
     * So that a reader does not switch back and forth, the site
     * in use may trail twice as far as another, or any distance while it is ahead of the reader, and one that has lately
     * trailed comes last. So does one that has the feed only at second hand.
     *
     * @param siteInUse {@link FeedSource#NO_SITE} for whichever other site a gateway has chosen
     */
    List<Integer> currentSites(List<Source> sources, int siteInUse, long cursor) {
        Topology topology = state.record().topology();
        long now = scheduler.monotonicMillis();
        long head = head(sources);
        Optional<String> first = firstReadyHere();
        boolean waitsHere = hasAwaitedLeader(sources)
                || sources.stream().anyMatch(source -> first.equals(Optional.of(source.node)));
        IntPredicate isInUse = site -> site == siteInUse || (siteInUse == FeedSource.NO_SITE && site != state.site());
        List<Integer> current = sources.stream()
                .filter(source -> (waitsHere && source.site == state.site())
                        || (isInUse.test(source.site) && source.head > cursor)
                        || head - source.head <= (isInUse.test(source.site) ? behindEpochs : behindEpochs / 2))
                .map(Source::site)
                .distinct()
                .toList();
        sources.stream()
                .filter(source -> !current.contains(source.site))
                .forEach(source -> shunnedUntilMillis.put(source.site, now + tuning.keepUpMillis));
        return current.stream()
                .sorted(Comparator.comparing((Integer site) -> !waitsHere
                                && first.isEmpty()
                                && !isInUse.test(site)
                                && now < shunnedUntilMillis.getOrDefault(site, now))
                        .thenComparing(site -> isSecondHand(site, sources, first))
                        .thenComparingDouble(site -> topology.roundTripMs(state.site(), site)))
                .toList();
    }

    /** Those for which the reader would leave a source that has stalled. An epoch may well take seconds in an overload. */
    List<Source> alternatives(List<Source> sources) {
        return hasAwaitedLeader(sources) ? at(state.site(), sources) : sources;
    }

    boolean isBehind(long epoch, long head) {
        return head - epoch > behindEpochs;
    }

    /** Stops using some sources, and returns whether another may still have what follows the cursor. */
    boolean dropTrimmed(Predicate<Source> isTrimmed, long cursor) {
        boolean isNews = trimmed.addAll(
                all().stream().filter(isTrimmed).map(Source::node).toList());
        return isNews && want.feed().kind() != FeedId.Kind.LANE && head(all()) > cursor;
    }

    /** Any source may have what follows the new cursor. */
    void advanced() {
        trimmed.clear();
    }

    static long head(List<Source> sources) {
        return sources.stream().mapToLong(Source::head).max().orElse(0);
    }

    static List<Source> at(int site, List<Source> sources) {
        return sources.stream().filter(source -> source.site == site).toList();
    }

    /** The leader says whether tallies should wait for it. Its followers do, unless its machine is slow. */
    private boolean hasAwaitedLeader(List<Source> sources) {
        return want.servesAs() == null
                && sources.stream()
                        .anyMatch(source -> source.site == state.site()
                                && source.role != Lead.Role.NONE
                                && (want.fromOthers() ? !isSlowTwin(source.node) : source.role != Lead.Role.LAGGING));
    }

    /** A replica that is to take over from it must first get ahead of it. */
    private boolean isSlowTwin(String node) {
        return peers.fitness(node) == Fitness.SLOW && !node.equals(state.self());
    }

    /**
     * Whether the site copies what the reader can get sooner. This site's replicas copy from the first of them, and
     * another site copies from a leader that computes for both. A copy here would also put the same machines in the way
     * of both tallies.
     */
    private boolean isSecondHand(int site, List<Source> sources, Optional<String> firstHere) {
        return site == state.site()
                ? (firstHere.filter(state.self()::equals).isPresent() || tallyWays.areApart())
                        && at(site, sources).stream().allMatch(source -> source.role == Lead.Role.NONE)
                : sources.stream().anyMatch(source -> source.site != site && source.role == Lead.Role.BOTH_SITES);
    }

    /**
     * A follower gains nothing by being ahead of its own site's leader, and it would cost the link a second copy.
     * So it stays with the first ready replica here, which stops being ready if it falls far behind.
     */
    private Optional<String> firstReadyHere() {
        if (!want.fromOthers() || want.servesAs() != null) {
            return Optional.empty();
        }
        return peers.graphs(want.feed().part()).stream()
                .filter(graph -> graph.report().state() == GraphReport.State.READY)
                .map(From::node)
                .filter(node -> state.record().topology().siteOf(node) == state.site() && !isSlowTwin(node))
                .findFirst();
    }

    private Stream<Source> reported() {
        FeedId feed = want.feed();
        return switch (feed.kind()) {
            case LANE -> lane(feed.site(), feed.index());
            case CHANGES -> replicas(GraphReport::logged);
            case CREDITS -> replicas(GraphReport::credited);
            case SKETCHES ->
                replicas(GraphReport::logged)
                        .filter(source -> source.site != state.site() && source.role != Lead.Role.NONE);
            case SECOND_ENTRIES ->
                replicas(GraphReport::logged)
                        .filter(source -> source.site == state.site())
                        .limit(1);
        };
    }

    /**
     * A node that is taking the lane over serves the epochs that have been counted before, and then the next. Beside a
     * live leader it is the last choice, so readers come once that has ended its feed.
     */
    private Stream<Source> lane(int site, int index) {
        Topology topology = state.record().topology();
        List<String> successors = peers.waitingToLead(site, index);
        Optional<Source> leader = peers.lane(site, index)
                .filter(lane -> successors.isEmpty() || peers.isAlive(lane.node()))
                .map(lane -> source(lane.node(), lane.report().sealed(), Lead.Role.NONE));
        return Stream.concat(
                leader.stream(),
                successors.stream()
                        .filter(node -> leader.isEmpty()
                                || (!node.equals(leader.get().node) && topology.siteOf(node) == leader.get().site))
                        .map(node -> source(node, 0, Lead.Role.NONE)));
    }

    private Stream<Source> replicas(ToLongFunction<GraphReport> head) {
        return peers.graphs(want.feed().part()).stream()
                .sorted(Comparator.comparing(graph -> graph.report().state() != GraphReport.State.READY))
                .map(graph -> source(
                        graph.node(),
                        head.applyAsLong(graph.report()),
                        graph.report().lead().role()));
    }

    /** A lane is served from another site than its own while that one is away. */
    private Source source(String node, long head, Lead.Role role) {
        return new Source(node, state.record().topology().siteOf(node), head, role);
    }
}
