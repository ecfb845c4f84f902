package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.cluster.Bulletins.Series;
import dev.tercet.model.Json;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClusterTuning;
import dev.tercet.platform.tuning.Deadlines;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Spreads reports, progress and the time.
 *
 * <p>The first few live nodes of a site are its <i>seeds</i>. They talk to all their neighbours, and pass on the reports of
 * the others, which talk only to them. So a site's messages grow with its nodes, and not with their square.
 *
 * <p>Only the site's {@linkplain Peers#speaker speaker} talks to other sites. Now and then it also forwards what third sites have said, so that news
 * gets round a dead link.
 */
final class Gossip {
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record News(String from, int site, int recordVersion, Progress progress, List<PackedReport> reports) {
        News with(List<PackedReport> others) {
            return new News(from, site, recordVersion, progress, others);
        }
    }

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Reply(String siteLeader, int recordVersion, ClockSync.Time time) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final ClusterTuning tuning;
    private final Deadlines deadlines;
    private final Bulletins bulletins;
    private final Paths paths;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final Reporter reporter;
    private final ClockSync clocks;
    private final List<SiteContact> contacts;
    private final long startedMillis;
    private int newestRecordVersion;
    private long lastReplyMillis;
    private long nextBroadcastMillis = Long.MIN_VALUE;
    private long nextForwardingMillis = Long.MIN_VALUE;
    private long toldTurnovers;
    private boolean isLeading;

    Gossip(
            Platform platform,
            Mesh network,
            ClusterState state,
            Peers peers,
            LinkHealth links,
            Reporter reporter,
            ClockSync clocks) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().cluster();
        this.deadlines = platform.tuning().deadlines();
        this.bulletins = new Bulletins(platform, network, state);
        this.paths = network.paths();
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.reporter = reporter;
        this.clocks = clocks;
        this.startedMillis = scheduler.monotonicMillis();
        this.contacts = IntStream.range(0, Regions.MAX)
                .mapToObj(_ -> new SiteContact(scheduler, tuning))
                .toList();
    }

    void start() {
        bulletins.serve(this::receive);

        platform.scope().spawn("gossip", () -> {
            while (!state.isRemoved()) {
                long told = tallied();
                List<Object> toldRoles = reporter.laneRoles();
                int toldDeaths = peers.lookout().verdicts();
                String speaker = peers.speaker();
                gossip(speaker);
                scheduler.sleep(tuning.shortestRoundMillis);
                state.changed()
                        .await(
                                () -> tallied() > told
                                        || !reporter.laneRoles().equals(toldRoles)
                                        || owesTurnovers()
                                        || peers.lookout().verdicts() != toldDeaths
                                        || !peers.speaker().equals(speaker),
                                tuning.longestRoundMillis - tuning.shortestRoundMillis);
            }
        });
        platform.scope().spawn("record watch", this::followRecord);
    }

    /**
     * T waits for this news: the epoch that this node's tallies have finished, or for a site leader those of its site.
     * Of two replicas only the further one counts. Tallies that are behind T, or only shadow another site's, are left out.
     */
    private long tallied() {
        long watermark = state.progress().watermark();
        Map<Part, Long> furthest = new HashMap<>(reporter.tallied());
        passedOn()
                .flatMap(report -> report.tallies().stream())
                .filter(tally -> !tally.follows())
                .forEach(tally -> furthest.merge(tally.part(), tally.applied(), Math::max));
        Plan plan = state.record().layout().plan();
        furthest.entrySet()
                .removeIf(tally ->
                        tally.getValue() < watermark || !Frontier.isWaitedFor(plan, tally.getKey(), state.site()));
        return furthest.isEmpty() ? watermark : Collections.min(furthest.values());
    }

    /** Every node may be the gateway of a lane, and so be waiting to hear of its next leader. */
    private boolean owesTurnovers() {
        return isLeading && peers.turnovers() != toldTurnovers;
    }

    private Stream<Report> passedOn() {
        return isLeading ? peers.neighbourReports() : Stream.empty();
    }

    private void gossip(String leader) {
        long now = scheduler.monotonicMillis();
        peers.tick();
        updateLeadership(leader);
        PackedReport own = PackedReport.of(
                reporter.next(isLeading && isInformed() ? summary() : null),
                state.record().version());
        hear(List.of(own));

        if (isLeading) {
            clocks.correctClock();
            boolean forwards = now >= nextForwardingMillis;
            nextForwardingMillis = forwards ? now + tuning.forwardingMillis : nextForwardingMillis;
            // These come first, since T waits for them.
            tellOtherSites(forwards);
        }
        if (now >= nextBroadcastMillis || owesTurnovers()) {
            toldTurnovers = peers.turnovers();
            long nodes = state.record().topology().nodeNames().size();
            nextBroadcastMillis = now
                    + Math.clamp(
                            nodes * tuning.broadcastMillisPerNode,
                            tuning.shortestBroadcastMillis,
                            tuning.longestBroadcastMillis);
            broadcast(leader, own);
        } else {
            tellNeighbours(node -> isLeading || node.equals(leader), List.of(own));
        }
    }

    private void broadcast(String leader, PackedReport own) {
        List<String> seeds =
                peers.liveNodes(state.site()).stream().limit(tuning.gossipSeeds).toList();
        if (isLeading) {
            tellNeighbours(_ -> true, peers.recentReports((_, _) -> true));
        } else if (seeds.contains(state.self())) {
            tellNeighbours(
                    _ -> true,
                    peers.recentReports((node, site) ->
                            node.equals(state.self()) || site == state.site() && !seeds.contains(node)));
        } else {
            tellNeighbours(node -> seeds.contains(node) || node.equals(leader), List.of(own));
        }
    }

    private void tellNeighbours(Predicate<String> isTold, List<PackedReport> reports) {
        Bulletins.Bulletin bulletin = bulletins.of(isLeading ? Series.ALL_SITES : Series.OWN_SITE, reports);
        for (String node : nodesAt(state.site())) {
            if (!node.equals(state.self()) && isTold.test(node)) {
                tell(node, state.site(), bulletin);
            }
        }
    }

    /** A node that has just started or woken has not yet heard those before it in the list, so it waits for that. */
    private void updateLeadership(String leader) {
        boolean isFirst = nodesAt(state.site()).getFirst().equals(state.self());
        boolean leads = leader.equals(state.self()) && (isLeading || isFirst || peers.isSettled());
        if (leads && !isLeading) {
            // Start from what the last leader measured, so that the failover does not look like dead links.
            for (int site = 0; site < state.record().sites(); site++) {
                contacts.get(site).replied(links.roundTripMillis(state.site(), site));
            }
            if (!isFirst) {
                platform.counters().increment(Counter.SITE_LEADER_FAILOVERS);
            }
        }
        isLeading = leads;
    }

    private void tellOtherSites(boolean forward) {
        for (int site = 0; site < state.record().sites(); site++) {
            int to = site;
            if (to != state.site() && !state.record().isRetired(to)) {
                List<PackedReport> reports = peers.recentReports((_, of) -> of == state.site() || forward && of != to);
                String target = contacts.get(to).target(nodesAt(to));
                tell(target, to, bulletins.of(forward ? Series.ALL_SITES : Series.OWN_SITE, reports));
                if (forward) {
                    keepInTouchWithDeputy(to, target);
                }
            }
        }
    }

    /** A new connection takes several round trips, for which T would wait. In a small site, all nodes have one anyway. */
    private void keepInTouchWithDeputy(int site, String speaker) {
        if (nodesAt(site).size() > tuning.gossipSeeds) {
            nodesAt(site).stream()
                    .filter(node -> !node.equals(speaker) && peers.isAlive(node) && peers.isPreferred(node))
                    .findFirst()
                    .ifPresent(paths::relayTo);
        }
    }

    private void tell(String node, int site, Bulletins.Bulletin bulletin) {
        // A node that can send but not receive is of no use, so it stops reporting, and is taken for dead.
        boolean hearsNobody =
                peers.isSettled() && scheduler.monotonicMillis() - lastReplyMillis > deadlines.nodeSilenceMillis;
        News news = new News(state.self(), state.site(), state.record().version(), state.progress(), List.of());
        Bulletins.Bulletin told = hearsNobody ? bulletins.of(Series.OWN_SITE, List.of()) : bulletin;
        platform.scope().spawn("tell", () -> {
            long startMillis = scheduler.monotonicMillis();
            CompletableFuture<Reply> call = bulletins.send(node, news, told);
            if (site == state.site()) {
                noteQuestion(node, call);
            }
            try {
                Reply reply = scheduler.await(call);
                lastReplyMillis = scheduler.monotonicMillis();
                onReply(node, site, reply, (int) (lastReplyMillis - startMillis));
            } catch (TercetException silence) {
                // Nothing to do: the failure detector goes by the age of the last news.
            }
        });
    }

    /** If the speaker does not answer, the next round must begin at once, and go to its deputy. */
    private void noteQuestion(String neighbour, CompletableFuture<Reply> call) {
        peers.promptness().asked(neighbour);
        if (neighbour.equals(peers.speaker())
                && !scheduler.awaitWaking(
                        call.handle((_, _) -> true), peers.promptness().patienceMillis())) {
            state.changed().fire();
        }
        if (peers.isAlive(neighbour)
                && peers.lookout().givesUp(neighbour, call, () -> peers.heardMillis(neighbour), paths)) {
            state.changed().fire();
        }
    }

    private void onReply(String node, int site, Reply reply, int roundTripMillis) {
        newestRecordVersion = Math.max(newestRecordVersion, reply.recordVersion);
        clocks.heard(node, site, reply.time, roundTripMillis);
        if (site == state.site()) {
            peers.lookout().answered(node, roundTripMillis);
            peers.promptness().answered(node, roundTripMillis);
        } else {
            contacts.get(site).replied(roundTripMillis);
            contacts.get(site).heardOfLeader(reply.siteLeader, node);
        }
    }

    private Reply receive(News news) {
        newestRecordVersion = Math.max(newestRecordVersion, news.recordVersion);
        state.learn(news.progress);
        hear(news.reports);
        if (news.site != state.site() && !news.reports.isEmpty()) {
            contacts.get(news.site).heardLeader(news.from);
        }
        return new Reply(peers.speaker(), state.record().version(), clocks.timeFor(news.site, isLeading));
    }

    private void hear(List<PackedReport> reports) {
        for (PackedReport report : reports) {
            peers.hear(report).ifPresent(links::hear);
        }
        state.changed().fire();
    }

    /**
     * A node that has just started would call every link and neighbour dead. Until they have answered, or have had the time
     * to, the summary of the neighbour that led before it must stand.
     */
    private boolean isInformed() {
        List<String> nodes = nodesAt(state.site());
        return scheduler.monotonicMillis() - startedMillis >= deadlines.nodeSilenceMillis
                || nodes.size() == 1
                || (nodes.stream().allMatch(peers::isAlive)
                        && IntStream.range(0, state.record().sites())
                                .filter(site ->
                                        site != state.site() && !state.record().isRetired(site))
                                .allMatch(site -> contacts.get(site).roundTripMillis() >= 0));
    }

    private Report.SiteSummary summary() {
        return new Report.SiteSummary(
                nodesAt(state.site()).stream()
                        .filter(node -> !peers.isAlive(node))
                        .toList(),
                contacts.stream()
                        .limit(state.record().sites())
                        .map(SiteContact::roundTripMillis)
                        .toList());
    }

    private List<String> nodesAt(int site) {
        return state.record().topology().nodeNames(site);
    }

    /** Reads the record when another node has a newer one, and now and then anyway. */
    private void followRecord() {
        while (!state.isRemoved()) {
            state.changed().await(() -> newestRecordVersion > state.record().version(), tuning.recordRefreshMillis);
            try {
                Registry.Document document = scheduler.await(platform.registry().read(ClusterRecord.KEY));
                if (document.version() > state.record().version()) {
                    state.learn(Json.read(document.bytes(), ClusterRecord.class));
                }
            } catch (TercetException noQuorum) {
                scheduler.sleep(deadlines.retryMillis);
            }
        }
    }
}
