package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Deadlines;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The failure detector, and the latest {@link Report} of every node, this one included. {@link Gossip} keeps it fresh.
 *
 * <p>Liveness is a guess, and only steers where work goes. It does not change within a turn.
 * The epochs in a report are lower bounds of what the node had
 * computed, so they stay true however old the report is.
 */
public final class Peers {
    record Heard(PackedReport packed, Report report, int site, long atMillis) {}

    private record HeardSummary(Report.SiteSummary summary, long atMillis) {}

    private final Scheduler scheduler;
    private final Deadlines deadlines;
    private final long settleMillis;
    private final ClusterState state;
    private final Pauses pauses;
    private final Promptness promptness;
    private final Lookout lookout;
    private final Set<String> crawling = new HashSet<>();
    private final Map<String, Heard> heard = new TreeMap<>();

    /** The same for looking one up, and those that lead a lane or take one over. Searching all would grow with the cluster. */
    private final Map<String, Heard> byName = new HashMap<>();

    private final Map<String, Report> laneLeaders = new TreeMap<>();
    private final Map<Part, Holders> holders = new HashMap<>();
    private int holdersVersion;
    private long turnovers;
    private final Predicate<Heard> holdsParts = this::holdsParts;
    private final Map<Integer, HeardSummary> summaries = new HashMap<>();
    private final Map<String, Fitness> unfit = new TreeMap<>();
    private final Comparator<String> fitterFirst = Comparator.comparing(node -> unfit.getOrDefault(node, Fitness.FIT));
    private long listeningSinceMillis;
    private long lastTickMillis;
    private long sealedAtLastReturn;
    private long abandonedUntilMillis = Long.MIN_VALUE;

    Peers(Platform platform, ClusterState state) {
        this.scheduler = platform.scheduler();
        this.deadlines = platform.tuning().deadlines();
        this.settleMillis = platform.tuning().cluster().settleMillis;
        this.state = state;
        this.pauses = new Pauses(platform.tuning());
        this.promptness = new Promptness(platform);
        this.lookout = new Lookout(platform, promptness);
        this.listeningSinceMillis = scheduler.monotonicMillis();
        this.lastTickMillis = listeningSinceMillis;
        state.onNewTopology(() -> {
            Set<String> nodes = Set.copyOf(state.record().topology().nodeNames());
            Stream.of(heard, byName, laneLeaders).forEach(map -> map.keySet().retainAll(nodes));
        });
    }

    /** False for a moment after this node started or was paused, because the others' silence then proves nothing. */
    public boolean isSettled() {
        return ageMillis(listeningSinceMillis) >= settleMillis && !wasPaused();
    }

    /**
     * When this process was paused, by its monotonic clock, if a request that it took up at the given moment may have
     * waited through that. Of several such pauses, it is the first.
     */
    public OptionalLong pauseBefore(long takenUpMillis) {
        OptionalLong noted = pauses.firstBefore(takenUpMillis);
        return noted.isEmpty() && wasPaused() ? OptionalLong.of(lastTickMillis) : noted;
    }

    /** How long this process may stand still at any moment, if it has done so again and again lately, and otherwise 0. */
    public long likelyPauseMillis() {
        return pauses.likelyMillis(scheduler.monotonicMillis());
    }

    /**
     * Fails with NOT_READY if a request that was taken up at that moment may have waited through a pause so long that
     * its sender has gone elsewhere.
     */
    public void requireNotAbandoned(long takenUpMillis) {
        if (takenUpMillis <= abandonedUntilMillis || wasPausedLong()) {
            throw new TercetException(
                    ErrorCode.NOT_READY,
                    "this node has been paused, and the request may be out of date; send it to another node, or again"
                            + " in some seconds");
        }
    }

    /** The same for a request that is being taken up now. */
    public void requireNotAbandoned() {
        requireNotAbandoned(scheduler.monotonicMillis());
    }

    /** A neighbour is judged by its silence and by the {@link Lookout}, and a node at another site by what that site's leader says. */
    public boolean isAlive(String node) {
        Heard last = byName.get(node);
        if (node.equals(state.self())) {
            return true;
        }
        return last != null && isAlive(last);
    }

    /** As of the node's last report. A node whose machine {@linkplain Pulse#crawls crawls} is slow. */
    public Fitness fitness(String node) {
        return unfit.getOrDefault(node, crawling.contains(node) ? Fitness.SLOW : Fitness.FIT);
    }

    /**
     * The same for lanes, ledgers, gateways and the site's leader. They need little but prompt threads, so they leave a
     * slow node only if it {@linkplain Pulse#shedsRoles asks}. Older releases cannot ask.
     */
    public Fitness fitnessForRoles(String node) {
        Fitness fitness = fitness(node);
        boolean keepsRoles = fitness == Fitness.SLOW
                && state.record().format() >= PulseWatch.FORMAT
                && report(node).filter(report -> report.pulse().shedsRoles()).isEmpty();
        return keepsRoles ? Fitness.FIT : fitness;
    }

    /** Whether the node is a neighbour that owes this one a reply, and is far later with it than is usual. */
    public boolean hasStalled(String node) {
        return promptness.hasStalled(node);
    }

    Lookout lookout() {
        return lookout;
    }

    /** When the node's last report came, or the least long. */
    long heardMillis(String node) {
        Heard last = heard.get(node);
        return last == null ? Long.MIN_VALUE : last.atMillis;
    }

    Promptness promptness() {
        return promptness;
    }

    /** Whether the node should do work that a neighbour could: none that is staying at its site is fitter. */
    public boolean isPreferred(String node) {
        Fitness own = fitnessForRoles(node);
        Heard last = byName.get(node);
        return own == Fitness.FIT
                || last == null
                || liveNodes(last.site).stream()
                        .noneMatch(other -> fitnessForRoles(other).compareTo(own) < 0
                                && !state.record().isLeaving(other));
    }

    /** Whether the node's last report went by at least this version of the cluster record. */
    public boolean hasSeenRecord(String node, int version) {
        Heard last = byName.get(node);
        return last != null && last.packed.recordVersion() >= version;
    }

    /** In the order of the configuration. */
    public List<String> liveNodes(int site) {
        return state.record().topology().nodeNames(site).stream()
                .filter(this::isAlive)
                .toList();
    }

    /**
     * The first live node of this site that is preferred, and not leaving. Nothing breaks if two claim the role.
     */
    public String siteLeader() {
        return firstPreferred(_ -> true);
    }

    /** The node that gossips with the other sites, and may publish T: the site leader, or the next while that has stalled. */
    public String speaker() {
        return firstPreferred(node -> !hasStalled(node));
    }

    private String firstPreferred(Predicate<String> isAble) {
        ClusterRecord record = state.record();
        for (Topology.Node node : record.topology().sites().get(state.site()).nodes()) {
            if (isAlive(node.name())
                    && !record.isLeaving(node.name())
                    && isPreferred(node.name())
                    && isAble.test(node.name())) {
                return node.name();
            }
        }
        return liveNodes(state.site()).getFirst();
    }

    public boolean isSiteLeader() {
        return siteLeader().equals(state.self());
    }

    /** Whether news of the site arrives, directly or through another site. */
    public boolean isReachable(int site) {
        return site == state.site() || summary(site).isPresent();
    }

    /** The sites that are out of reach, and that T waits for. */
    public List<Integer> missingSites() {
        return IntStream.range(0, state.record().sites())
                .filter(site -> state.record().isAwaited(site) && !isReachable(site))
                .boxed()
                .toList();
    }

    /** The newest epoch that any lane had sealed when a site was last heard again after a silence; or 0. */
    public long sealedAtLastReturn() {
        return sealedAtLastReturn;
    }

    /** The node's last report, however old. */
    public Optional<Report> report(String node) {
        return Optional.ofNullable(byName.get(node)).map(Heard::report);
    }

    public List<Report> liveReports() {
        return heard.values().stream().filter(this::isAlive).map(Heard::report).toList();
    }

    /** Of the other live nodes at this site. */
    Stream<Report> neighbourReports() {
        return heard.values().stream()
                .filter(last -> last.site == state.site() && !last.report.node().equals(state.self()) && isAlive(last))
                .map(Heard::report);
    }

    /** The report of the lane's leader with the highest term, even if that node has since fallen silent. */
    public Optional<From<LaneReport>> lane(int site, int index) {
        From<LaneReport> best = null;
        for (Report report : laneLeaders.values()) {
            for (LaneReport lane : report.lanes()) {
                if (lane.site() == site
                        && lane.index() == index
                        && (best == null || lane.term() > best.report().term())) {
                    best = new From<>(report.node(), lane);
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /** The lane's leader, if it is alive. */
    public Optional<String> laneLeader(int site, int index) {
        return lane(site, index).map(From::node).filter(this::isAlive);
    }

    /** The absent nodes without which the lane cannot fail over, if a live node has found that there are any. */
    public Optional<LaneWait> laneWait(int site, int index) {
        return laneLeaders.values().stream()
                .filter(report -> isAlive(report.node()))
                .flatMap(report -> report.laneWaits().stream())
                .filter(wait -> wait.site() == site && wait.index() == index)
                .filter(wait -> wait.isLost() || !wait.nodes().stream().allMatch(this::isAlive))
                .min(Comparator.comparing(wait -> !wait.isLost()));
    }

    /** It changes when a node is given up, or begins or ends leading or taking a lane over. Such news must not wait. */
    public long turnovers() {
        return turnovers + lookout.verdicts();
    }

    /** The live nodes that are taking the lane over. */
    public List<String> waitingToLead(int site, int index) {
        return laneLeaders.values().stream()
                .filter(report -> report.laneWaits().stream()
                        .anyMatch(wait -> wait.site() == site && wait.index() == index && !wait.isLost()))
                .map(Report::node)
                .filter(this::isAlive)
                .toList();
    }

    /** The newest epoch that some graph or answer has taken from all the lanes. */
    public long readFromLanesThrough() {
        return heard.values().stream()
                .flatMap(last -> last.report.graphs().stream())
                .mapToLong(GraphReport::logged)
                .reduce(state.progress().watermark(), Math::max);
    }

    /**
     * From the part's live replicas, in the order in which they should lead: the layout's, but the fitter first. A node
     * that only crawls keeps its place, since a twin with a cold cache may be slower still.
     */
    public List<From<GraphReport>> graphs(Part part) {
        return holdersOf(part).graphs;
    }

    /** Whether both of this site's replicas compute the part's graph, so that T need not wait for either machine. */
    public boolean racesHere(Part part) {
        return racesAt(state.site(), part);
    }

    public boolean racesAt(int site, Part part) {
        return graphs(part).stream()
                        .filter(graph -> graph.report().lead().leads() && siteOf(graph.node()) == site)
                        .count()
                > 1;
    }

    /** From the part's live replicas. */
    public List<From<TallyReport>> tallies(Part part) {
        return holdersOf(part).tallies;
    }

    /** The site of a node that has just been returned by {@link #graphs} or {@link #tallies}, without a search. */
    public int siteOf(String node) {
        return Objects.requireNonNull(byName.get(node)).site;
    }

    /** What the site's leader last said of it. Empty if the site is out of reach. */
    Optional<Report.SiteSummary> summary(int site) {
        HeardSummary last = summaries.get(site);
        if (last == null) {
            return Optional.empty();
        }
        return site == state.site() || isInReach(site, last) ? Optional.of(last.summary) : Optional.empty();
    }

    /** To be called in every round of gossip. A gap between calls shows that this process was paused. */
    void tick() {
        if (wasPaused()) {
            listeningSinceMillis = scheduler.monotonicMillis();
            pauses.add(lastTickMillis, listeningSinceMillis);
        }
        if (wasPausedLong()) {
            abandonedUntilMillis = scheduler.monotonicMillis() + deadlines.refusalMillis;
        }
        lastTickMillis = scheduler.monotonicMillis();
    }

    /** Returns the report if it is newer than the node's last one. */
    Optional<Report> hear(PackedReport packed) {
        Heard last = byName.get(packed.node());
        boolean isNews = last == null
                ? state.record().topology().node(packed.node()).isPresent()
                : packed.isNewerThan(last.packed);
        if (!isNews) {
            return Optional.empty();
        }
        Report report = packed.unpack();
        int site = last == null ? state.record().topology().siteOf(report.node()) : last.site;
        Heard now = new Heard(packed, report, site, scheduler.monotonicMillis());
        heard.put(report.node(), now);
        byName.put(report.node(), now);
        laneLeaders.compute(report.node(), (_, _) -> laneRoles(report).isEmpty() ? null : report);
        if (last != null && !laneRoles(last.report).equals(laneRoles(report))) {
            turnovers++;
        }
        forgetHolders(report);
        if (last != null) {
            forgetHolders(last.report);
        }
        unfit.compute(report.node(), (_, _) -> report.fitness().givesWorkAway() ? report.fitness() : null);
        if (report.pulse().crawls()) {
            crawling.add(report.node());
        } else {
            crawling.remove(report.node());
        }
        lookout.hearFrom(report.node());
        Report.SiteSummary summary = report.siteSummary();
        if (summary != null) {
            HeardSummary before = summaries.put(site, new HeardSummary(summary, scheduler.monotonicMillis()));
            if (before != null && site == state.site() && !report.node().equals(state.self())) {
                lookout.hearOfDeaths(before.summary.downNodes(), summary.downNodes(), state.self());
            }
            if (before != null
                    && site != state.site()
                    && !before.summary.downNodes().containsAll(summary.downNodes())) {
                turnovers++;
            }
            if (before != null && ageMillis(before.atMillis) >= deadlines.nodeSilenceMillis) {
                sealedAtLastReturn = heard.values().stream()
                        .flatMap(each -> each.report.lanes().stream())
                        .mapToLong(LaneReport::sealed)
                        .reduce(0, Math::max);
            }
        }
        return Optional.of(report);
    }

    /** Only recent reports are forwarded, or a dead node would seem alive to whoever hears of it for the first time. */
    List<PackedReport> recentReports(BiPredicate<String, Integer> ofNodeAndSite) {
        return heard.values().stream()
                .filter(last -> ofNodeAndSite.test(last.packed.node(), last.site) && isRecent(last))
                .map(Heard::packed)
                .toList();
    }

    private static List<Object> laneRoles(Report report) {
        return laneRoles(report.lanes(), report.laneWaits());
    }

    /** What a node does for lanes, without how far they have got. */
    static List<Object> laneRoles(List<LaneReport> lanes, List<LaneWait> waits) {
        List<Object> roles = new ArrayList<>(waits);
        lanes.forEach(lane -> roles.add(List.of(lane.site(), lane.index(), lane.term())));
        return roles;
    }

    private Holders holdersOf(Part part) {
        if (holdersVersion != state.record().version()) {
            holdersVersion = state.record().version();
            holders.clear();
        }
        Holders known = holders.get(part);
        if (known == null || !known.hasSameLiveNodes(holdsParts)) {
            List<Heard> nodes = new ArrayList<>();
            for (String node : state.record().replicas(part)) {
                Heard last = byName.get(node);
                if (last != null) {
                    nodes.add(last);
                }
            }
            known = new Holders(part, nodes, holdsParts, fitterFirst);
            holders.put(part, known);
        }
        return known;
    }

    private void forgetHolders(Report report) {
        report.graphs().forEach(graph -> holders.remove(graph.part()));
        report.tallies().forEach(tally -> holders.remove(tally.part()));
    }

    private boolean isAlive(Heard last) {
        String node = last.report.node();
        if (last.site == state.site()) {
            return node.equals(state.self())
                    || (isRecent(last)
                            && !lookout.hasGivenUp(node)
                            && !state.record().isRetired(last.site));
        }
        HeardSummary ofSite = summaries.get(last.site);
        return ofSite != null
                && isInReach(last.site, ofSite)
                && !ofSite.summary.downNodes().contains(node);
    }

    /** A neighbour that may only have stalled keeps its parts for the whole silence, since waking a twin takes longer. */
    private boolean holdsParts(Heard last) {
        return isAlive(last)
                || (lookout.mayHaveStalled(last.report.node())
                        && isRecent(last)
                        && !state.record().isRetired(last.site));
    }

    private boolean isInReach(int site, HeardSummary last) {
        return !state.record().isRetired(site) && silenceMillis(last.atMillis) < deadlines.siteSilenceMillis;
    }

    private boolean wasPaused() {
        return ageMillis(lastTickMillis) >= deadlines.nodeSilenceMillis / 2;
    }

    private boolean wasPausedLong() {
        return ageMillis(lastTickMillis) >= deadlines.lateMillis;
    }

    private boolean isRecent(Heard last) {
        return silenceMillis(last.atMillis) < deadlines.nodeSilenceMillis;
    }

    private long silenceMillis(long heardMillis) {
        return scheduler.turnMillis() - heardMillis;
    }

    private long ageMillis(long atMillis) {
        return scheduler.monotonicMillis() - atMillis;
    }
}
