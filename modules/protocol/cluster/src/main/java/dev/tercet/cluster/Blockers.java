package dev.tercet.cluster;

import dev.tercet.api.Status.Cause;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The half of the {@link Diagnosis} that finds the waits that do not end by themselves. Each cause names what is waited
 * for, and what an operator can do about it.
 */
final class Blockers {
    private final String self;
    private final int ownSite;
    private final Peers peers;
    private final ClusterRecord record;
    private final boolean isDisputed;
    private final boolean isSpoiled;
    private final boolean hasQuorum;
    private final long archived;
    private final Agreement agreement;
    private final Copies copies;
    private final Topology topology;
    private final long fullDiskBytes;

    Blockers(ClusterState state, Peers peers, long fullDiskBytes) {
        this.self = state.self();
        this.ownSite = state.site();
        this.peers = peers;
        this.record = state.record();
        this.isDisputed = state.progress().disputed();
        this.isSpoiled = state.progress().spoiled();
        this.hasQuorum = state.hasQuorum();
        this.archived = state.progress().archived();
        this.agreement = new Agreement(state, peers);
        this.copies = new Copies(state, peers);
        this.topology = record.topology();
        this.fullDiskBytes = fullDiskBytes;
    }

    /** All of them, since ending one would only uncover the next. */
    List<Cause> all(Topology configured) {
        return Stream.of(
                        addresses(configured),
                        dispute(),
                        stuckTallies(),
                        sites(),
                        voters(),
                        clocks(),
                        disks(),
                        deadParts(),
                        stuckLanes())
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private List<Cause> addresses(Topology configured) {
        return topology.nodesMovedIn(configured).stream()
                .map(node -> new Cause(
                        "config",
                        node.name(),
                        "the registry has it at " + address(node) + ", but the configuration of " + self + " at "
                                + address(configured.node(node.name()).orElseThrow()),
                        "run `tercet replan --config FILE` if the file is right, or else correct it and restart "
                                + self))
                .toList();
    }

    private static String address(Topology.Node node) {
        return node.host() + ":" + node.port() + " (HTTP " + node.httpPort() + ")";
    }

    private List<Cause> dispute() {
        if (!isDisputed) {
            return List.of();
        }
        List<String> suspects = agreement.oddOnesOut();
        String detail = "tallies have disagreed, so nothing is answered"
                + (suspects.isEmpty() ? "" : "; the odd ones out are on " + String.join(", ", suspects));
        if (isSpoiled) {
            return List.of(new Cause("alarm", "totals", detail + "; " + Spoilage.WHAT, Spoilage.REMEDY));
        }
        String remedy =
                "stop each node that is wrong, move its folders files/graphs and files/tallies elsewhere, and start it again;"
                        + " when the others agree, run `tercet end-dispute`";
        return List.of(new Cause("alarm", "totals", detail, remedy));
    }

    private List<Cause> stuckTallies() {
        return record.layout().allParts().stream()
                .filter(part -> {
                    List<From<TallyReport>> replicas = peers.tallies(part);
                    return !replicas.isEmpty()
                            && replicas.stream()
                                    .allMatch(replica -> replica.report().stuck());
                })
                .map(part -> new Cause(
                        "alarm",
                        "part " + record.nameOf(part),
                        "no running replica has its tally",
                        "start any of " + String.join(", ", record.replicas(part))
                                + " on the disk that it had before, or else restore a backup"))
                .toList();
    }

    /** A node that is waiting for the other voters seems to be down too. */
    private List<Cause> voters() {
        List<String> seated = topology.voters().stream()
                .filter(voter -> record.isAwaited(topology.siteOf(voter)))
                .toList();
        List<String> down =
                seated.stream().filter(voter -> !peers.isAlive(voter)).toList();
        boolean isOfSitesOnly = down.stream().noneMatch(voter -> peers.isReachable(topology.siteOf(voter)));
        int seats = seated.size() + (isRetirementUnderWay() ? 1 : 0);
        boolean areEnough = 2 * (seated.size() - down.size()) > seats;
        if (!peers.isSettled() || (areEnough ? hasQuorum : isOfSitesOnly)) {
            return List.of();
        }
        if (areEnough) {
            return List.of(new Cause(
                    "quorum",
                    "registry",
                    "enough voters are up, but " + self + " gets no answer from a majority of them",
                    "mend the network between " + String.join(", ", seated)
                            + (down.isEmpty() ? "" : ", or start " + String.join(", ", down))
                            + "; the log of a voter that has started and still waits says for whom"));
        }
        return List.of(new Cause(
                "quorum",
                "registry",
                "too few voters are up, without " + String.join(", ", down),
                "start them; the log of one that has started and still waits says for whom"));
    }

    /** While a lane is still at a retired site, that site's voter may have its seat too. */
    private boolean isRetirementUnderWay() {
        return IntStream.range(0, record.sites())
                .filter(site -> !record.isAwaited(site))
                .anyMatch(site -> IntStream.range(0, record.settings().lanesPerSite())
                        .anyMatch(index -> peers.lane(site, index)
                                .filter(lane -> record.isGone(lane.node()) || topology.siteOf(lane.node()) == site)
                                .isPresent()));
    }

    private List<Cause> sites() {
        List<Integer> missing = peers.missingSites();
        if (missing.size() > 1
                && missing.size() == record.sites() - record.retired().size() - 1) {
            return List.of(new Cause(
                    "site",
                    topology.siteName(ownSite),
                    "this site is cut off from all others",
                    "mend the network, and ask another site for its status"));
        }
        // With two sites missing, T would still wait for the other.
        boolean mayRetire = missing.size() == 1
                && copies.obstacleToRetiring(missing.getFirst()).isEmpty();
        return missing.stream()
                .map(site -> new Cause(
                        "site",
                        topology.siteName(site),
                        "out of reach",
                        "mend the network or start its nodes (" + String.join(", ", topology.nodeNames(site))
                                + "); if they are running, their logs say which voters they wait for"
                                + (mayRetire
                                        ? "; if it is lost for good, run `tercet site retire " + topology.siteName(site)
                                                + "`"
                                        : "")))
                .toList();
    }

    /** Only the leader of a lane stamps batches, but this node's own clock also decides what status calls now. */
    List<Cause> clocks() {
        return peers.liveReports().stream()
                .filter(report -> report.clock() != ClockState.AGREED)
                .filter(report -> !report.lanes().isEmpty() || report.node().equals(self))
                .map(report -> new Cause(
                        "clock",
                        report.node(),
                        "refuses batches, because " + report.clock().description(),
                        remedy(report.clock())))
                .toList();
    }

    private static @Nullable String remedy(ClockState clock) {
        return switch (clock) {
            case AGREED, STEPPING -> null;
            case UNKNOWN ->
                "start the nodes that are down, compare `date -u` on all machines, and set wrong clocks right";
            case LEAPT ->
                "compare `date -u` on all machines; set wrong clocks right, or if they are right, stop all nodes and then start them";
            case BEHIND_SEALS -> "let the true time pass the newest seal in `tercet status --all`; T cannot go back";
        };
    }

    private List<Cause> disks() {
        return peers.liveReports().stream()
                .filter(report -> report.diskFreeBytes() < fullDiskBytes)
                .map(report ->
                        new Cause("node", report.node(), "has filled its disk", "free some space on it, or enlarge it"))
                .toList();
    }

    /** A duty is counted only at a site that has a live replica of each of its parts. */
    private List<Cause> deadParts() {
        List<Cause> causes = new ArrayList<>();
        for (int duty = 0; duty < record.layout().duties(); duty++) {
            List<Part> parts = record.layout().partsOf(duty);
            if (IntStream.range(0, record.sites()).noneMatch(site -> runsAll(site, parts))) {
                String detail = "down, and no site is running all the parts of " + topology.siteName(duty);
                parts.stream()
                        .flatMap(part -> record.replicas(part).stream())
                        .distinct()
                        .filter(node -> !peers.isAlive(node) && peers.isReachable(topology.siteOf(node)))
                        .forEach(node -> causes.add(new Cause("node", node, detail, start(node))));
            }
        }
        return causes;
    }

    /** A replica that is empty, or older than the lanes reach, cannot count until it has copied one that is not. */
    private boolean runsAll(int site, List<Part> parts) {
        return parts.stream()
                .allMatch(part -> peers.graphs(part).stream()
                        .anyMatch(graph -> peers.siteOf(graph.node()) == site
                                && graph.report().applied() >= archived));
    }

    /** The absent nodes of a site that is out of reach are left out, since that site is named as a whole. */
    List<Cause> stuckLanes() {
        List<Cause> causes = new ArrayList<>();
        for (int site = 0; site < record.sites(); site++) {
            for (int index = 0; index < record.settings().lanesPerSite(); index++) {
                peers.laneWait(site, index)
                        .ifPresent(wait -> wait.nodes().stream()
                                .filter(node -> wait.isLost()
                                        || (topology.node(node).isPresent()
                                                && peers.isReachable(topology.siteOf(node))))
                                .forEach(node -> causes.add(cause(wait, node))));
            }
        }
        return causes;
    }

    private Cause cause(LaneWait wait, String node) {
        String lane = "lane " + topology.nameOf(wait.site(), wait.index());
        if (!wait.isLost()) {
            return new Cause(
                    "node", node, "down, and " + lane + " cannot fail over without its copy of the log", start(node));
        }
        return new Cause(
                "node",
                node,
                Cause.LOST_RECORDS + lane + ", or another part that is needed, and so have the other copies",
                "start one of " + String.join(", ", wait.nodes()) + " on the disk that it had before"
                        + (wait.nodes().stream().anyMatch(record::isGone) ? ", restoring its site if need be" : "")
                        + "; if all those disks are gone, `tercet accept-loss "
                        + topology.nameOf(wait.site(), wait.index())
                        + "` goes on without the lost batches, or says that a backup must be restored");
    }

    private String start(String node) {
        return "start it on " + topology.node(node).orElseThrow().host() + " with `tercet node --config FILE --name "
                + node + " --data FOLDER`; give it an empty folder only if its disk is lost";
    }
}
