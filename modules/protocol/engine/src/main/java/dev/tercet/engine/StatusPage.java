package dev.tercet.engine;

import dev.tercet.api.Headroom;
import dev.tercet.api.Status;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Diagnosis;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.cluster.TallyReport;
import dev.tercet.cluster.Usage;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Scrubber;
import dev.tercet.platform.Stage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Puts together the {@link Status} that one node reports. */
final class StatusPage {
    private final long lateMillis;
    private final Topology configured;
    private final Topology atJoining;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final AgreedClock clock;
    private final Diagnosis diagnosis;
    private final Redundancy redundancy;
    private final MoveReport moves;
    private final Leaps leaps;
    private final Supplier<List<String>> ingestShortages;
    private final HeadroomMeter meter;
    private final Supplier<Optional<Long>> scannedThrough;

    /** Status shows every part of the membership, so it is given the whole. */
    StatusPage(
            long lateMillis,
            Topology configured,
            Membership membership,
            Redundancy redundancy,
            MoveReport moves,
            Leaps leaps,
            Supplier<List<String>> ingestShortages,
            HeadroomMeter meter,
            Supplier<Optional<Long>> scannedThrough) {
        this.scannedThrough = scannedThrough;
        this.meter = meter;
        this.lateMillis = lateMillis;
        this.configured = configured;
        this.atJoining = membership.state().record().topology();
        this.state = membership.state();
        this.peers = membership.peers();
        this.links = membership.links();
        this.clock = membership.clock();
        this.diagnosis = membership.diagnosis();
        this.redundancy = redundancy;
        this.moves = moves;
        this.leaps = leaps;
        this.ingestShortages = ingestShortages;
    }

    Status status() {
        ClusterRecord record = state.record();
        long now = clock.nowMillis();
        Status.State freshness = freshness();
        List<String> repairs = redundancy.repairs();
        List<String> shortages = shortages();
        List<Status.Site> sites = new ArrayList<>();
        List<Status.Node> nodes = new ArrayList<>();
        List<Status.Buffer> buffers = new ArrayList<>();
        List<Status.Link> siteLinks = new ArrayList<>();
        for (int site = 0; site < record.sites(); site++) {
            String name = record.topology().siteName(site);
            sites.add(site(site));
            record.topology().nodeNames(site).forEach(node -> nodes.add(node(node, name, now)));
            buffers.addAll(buffers(site));
            siteLinks.addAll(links(site));
        }
        return new Status(
                state.watermarkMillis(),
                now,
                freshness,
                state.self(),
                record.topology().siteName(state.site()),
                freshness == Status.State.FRESH ? List.of() : causes(),
                repairs.isEmpty(),
                repairs,
                shortages,
                moves.list(record),
                sites,
                nodes,
                buffers,
                siteLinks,
                headroom(freshness, shortages),
                scannedThrough.get().orElse(null));
    }

    private Headroom headroom(Status.State freshness, List<String> shortages) {
        boolean isOverloaded = shortages.stream().anyMatch(shortage -> shortage.startsWith(Status.OVERLOAD));
        return isOverloaded || (shortages.isEmpty() && freshness != Status.State.FROZEN)
                ? meter.estimate(state.record().topology(), isOverloaded)
                : meter.withoutCapacity();
    }

    /** Whether status would show no absence, shortage or delay. That is far cheaper to tell than a whole status. */
    boolean isCalm() {
        return freshness() == Status.State.FRESH
                && IntStream.range(0, state.record().sites())
                        .allMatch(site ->
                                peers.isReachable(site) || state.record().isRetired(site))
                && state.record().topology().nodeNames(state.site()).stream().allMatch(peers::isAlive)
                && shortages().isEmpty();
    }

    private Status.State freshness() {
        if (state.watermarkStillMillis() > lateMillis) {
            return Status.State.FROZEN;
        }
        return diagnosis.lagMillis() > lateMillis || diagnosis.refusesForTheClock()
                ? Status.State.LAGGING
                : Status.State.FRESH;
    }

    private List<Status.Cause> causes() {
        return Stream.concat(leaps.cause().stream(), diagnosis.causes(comparable()).stream())
                .toList();
    }

    private List<String> shortages() {
        return Stream.concat(
                        ingestShortages.get().stream(),
                        diagnosis.stuckLanes().stream()
                                .map(cause -> cause.name() + ": " + cause.detail() + "; " + cause.remedy()))
                .toList();
    }

    /** An address that the cluster has changed since this node read its file is no sign of a mistake. */
    private Topology comparable() {
        return configured.withoutNodes(atJoining.nodesMovedIn(state.record().topology()).stream()
                .map(Topology.Node::name)
                .toList());
    }

    private Status.Site site(int site) {
        ClusterRecord record = state.record();
        long sealed = IntStream.range(0, record.settings().lanesPerSite())
                .mapToLong(index -> peers.lane(site, index)
                        .map(lane -> lane.report().sealed())
                        .orElse(0L))
                .min()
                .orElseThrow();
        long counted = record.territory()
                .regionsOf(site)
                .mapToLong(new Frontier(state, peers)::closed)
                .min()
                .orElse(state.progress().watermark());
        return new Status.Site(
                record.topology().siteName(site),
                peers.isReachable(site),
                record.isRetired(site),
                record.settings().stampOf(sealed),
                record.settings().stampOf(counted),
                IntStream.range(0, record.layout().duties())
                        .filter(region -> record.layout().plan().home(region) == site)
                        .mapToObj(this::region)
                        .toList());
    }

    private Status.Region region(int region) {
        Topology.Site founded = state.record().topology().sites().get(region);
        return new Status.Region(
                founded.name(), founded.prefixes().stream().sorted().toList());
    }

    private Stream<String> rolesOf(GraphReport graph, String node) {
        if (graph.state() == GraphReport.State.STORING) {
            return Stream.of("part ", "only stores ");
        }
        int site = state.record().topology().siteOf(node);
        return graph.lead().leads() && peers.racesAt(site, graph.part())
                ? Stream.of("part ", "races ")
                : Stream.of("part ");
    }

    private Status.Node node(String name, String site, long now) {
        Report report = peers.report(name).orElse(null);
        if (report == null || !peers.isAlive(name)) {
            return new Status.Node(name, site, false, List.of(), 0, 0, 0, 0, 0, 0, List.of(), null, Status.Usage.NONE);
        }
        List<String> roles = Stream.concat(
                        report.lanes().stream()
                                // The other node may know of a site that this one has yet to hear of.
                                .filter(lane -> lane.site() < state.record().sites())
                                .map(lane -> "lane " + state.record().topology().nameOf(lane.site(), lane.index())),
                        report.graphs().stream()
                                .flatMap(graph -> rolesOf(graph, name)
                                        .map(role -> role + state.record().nameOf(graph.part()))))
                .collect(Collectors.toCollection(ArrayList::new));
        if (report.fitness() != Fitness.FIT) {
            roles.addFirst(report.fitness().role());
        } else if (report.pulse().shedsRoles()) {
            roles.addFirst(Fitness.SLOW.role());
        }
        long lagMillis = report.tallies().stream()
                // An empty tally is about to be copied from one that is no older than the archive.
                .mapToLong(tally -> tally.applied() > state.record().origin()
                        ? tally.applied()
                        : state.progress().archived())
                .filter(epoch -> epoch > state.record().origin())
                .map(epoch -> now - state.record().settings().stampOf(epoch))
                .max()
                .orElse(0);
        return new Status.Node(
                name,
                site,
                true,
                roles,
                lagMillis,
                report.memoryBytes(),
                report.memoryBudgetBytes(),
                report.diskFreeBytes(),
                report.clockSkewMillis(),
                report.graphs().stream().mapToLong(GraphReport::work).sum(),
                report.scrubbed().stream().map(result -> scrub(result, now)).toList(),
                report.version(),
                usage(report));
    }

    private static Status.Usage usage(Report report) {
        Usage usage = report.usage();
        Map<String, Integer> leaderTime = new LinkedHashMap<>();
        for (int i = 0; i < usage.stagePercents().size(); i++) {
            leaderTime.put(Stage.values()[i].id(), usage.stagePercents().get(i));
        }
        long tallyBytes =
                report.tallies().stream().mapToLong(TallyReport::memoryBytes).sum();
        Map<String, Long> memory = new LinkedHashMap<>();
        memory.put("tallies", tallyBytes);
        memory.put("deltas", usage.deltaBytes());
        memory.put("caches", usage.cacheBytes());
        memory.put("other", report.memoryBytes() - tallyBytes - usage.deltaBytes() - usage.cacheBytes());
        return new Status.Usage(leaderTime, memory);
    }

    private static Status.Scrub scrub(Scrubber.Result result, long now) {
        Long checked = result.ageSeconds() == Scrubber.Result.NEVER ? null : now - 1_000 * result.ageSeconds();
        return new Status.Scrub(result.name(), checked, result.timesDamaged(), result.problem());
    }

    private List<Status.Buffer> buffers(int site) {
        Settings settings = state.record().settings();
        return IntStream.range(0, settings.lanesPerSite())
                .boxed()
                .flatMap(index -> peers.lane(site, index).stream())
                .map(lane -> new Status.Buffer(
                        state.record().topology().nameOf(site, lane.report().index()),
                        lane.node(),
                        lane.report().partner(),
                        settings.stampOf(lane.report().sealed()),
                        lane.report().backlogBytes(),
                        settings.backlogMb() << 20,
                        lane.report().records()))
                .toList();
    }

    private List<Status.Link> links(int from) {
        Topology topology = state.record().topology();
        List<Report> senders = topology.nodeNames(from).stream()
                .flatMap(node -> peers.report(node).stream())
                .toList();
        return IntStream.range(0, topology.sites().size())
                .filter(to -> to != from)
                .mapToObj(to -> new Status.Link(
                        topology.siteName(from),
                        topology.siteName(to),
                        senders.stream()
                                .filter(report -> to < report.bytesSentBySite().size())
                                .mapToLong(report -> report.bytesSentBySite().get(to))
                                .sum(),
                        links.isLinkUp(from, to),
                        links.roundTripMillis(from, to),
                        topology.link(from, to).mbitS()))
                .toList();
    }
}
