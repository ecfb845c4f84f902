package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Copies;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Move;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.model.Part;
import dev.tercet.platform.tuning.Deadlines;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what has fewer good copies than it should, as far as gossip tells. */
final class Redundancy {
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final long lateMillis;
    private final long freshMillis;
    /** For each voter, the version of the record in which this node first saw it as one. */
    private final Map<String, Integer> votersSince = new TreeMap<>();

    Redundancy(ClusterState state, Peers peers, LinkHealth links, Deadlines deadlines) {
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.lateMillis = deadlines.lateMillis;
        this.freshMillis = deadlines.freshMillis;
    }

    /** Empty when redundancy is whole. */
    List<String> repairs() {
        return Stream.of(news(), lanes(), parts(), nodes(), voters())
                .flatMap(List::stream)
                .toList();
    }

    /** Whether the node's graph and tally of the part have reached T, give or take the usual jitter. */
    boolean isCurrent(Part part, String node) {
        Copies copies = new Copies(state, peers);
        return copies.isCurrent(part, node, lateMillis)
                && !(peers.missingSites().isEmpty() && trailsTheOthers(copies, part, node));
    }

    /**
     * Just after an outage, T is as old as the replicas that have missed it, and is about to leap to where the others
     * are. Their reports may be newer than the node's, so they get twice the allowance.
     */
    private boolean trailsTheOthers(Copies copies, Part part, String node) {
        long allowed = state.record().epochs(2 * lateMillis);
        return state.record().replicas(part).stream()
                .anyMatch(other -> copies.graphEpoch(part, other) > copies.graphEpoch(part, node) + allowed
                        || copies.tallyEpoch(part, other) > copies.tallyEpoch(part, node) + allowed);
    }

    /**
     * After a short cut every replica is still near T, though some have yet to fetch all that has piled up. While T is stale
     * anyway, that may be far ahead of all of them, and they are measured only against each other.
     */
    private boolean lacksWhatASilenceHeldUp(Part part, String node) {
        Copies copies = new Copies(state, peers);
        long needed = peers.sealedAtLastReturn();
        return needed <= state.progress().watermark() + state.record().epochs(freshMillis)
                && Math.min(copies.graphEpoch(part, node), copies.tallyEpoch(part, node)) < needed;
    }

    /**
     * Counting runs ahead of the disk, and the lanes are trimmed as soon as two sites have synced. A site's only replica
     * holds the trimming back instead, so it is measured against T as well.
     */
    private boolean isOnDisk(Part part, String node) {
        long needed = Math.max(
                state.progress().archived() - state.record().epochs(lateMillis),
                state.progress().watermark() - state.record().epochs(freshMillis));
        return peers.graphs(part).stream()
                        .anyMatch(graph ->
                                graph.node().equals(node) && graph.report().durable() >= needed)
                && peers.tallies(part).stream()
                        .anyMatch(tally ->
                                tally.node().equals(node) && tally.report().durable() >= needed);
    }

    /** Damage holds it back too, and is named by the scrubber. */
    private boolean reportsDamage(String node) {
        return peers.report(node).stream()
                .flatMap(report -> report.scrubbed().stream())
                .anyMatch(result -> result.problem() != null);
    }

    /** A node that wakes from a pause first hears the reports that have waited for it, and takes them for new. */
    private List<String> news() {
        return peers.isSettled()
                ? List.of()
                : List.of(state.self() + " has just started or woken, and its news of the others may be old");
    }

    private List<String> lanes() {
        ClusterRecord record = state.record();
        List<String> repairs = new ArrayList<>();
        for (int site = 0; site < record.sites(); site++) {
            for (int index = 0; index < record.settings().lanesPerSite(); index++) {
                if (peers.lane(site, index)
                        .filter(lane ->
                                peers.isAlive(lane.node()) && lane.report().redundant())
                        .isEmpty()) {
                    repairs.add("lane " + record.topology().nameOf(site, index) + " lacks a second copy");
                }
            }
        }
        return repairs;
    }

    /** A node has many parts, so those with the same trouble share a line. */
    private List<String> parts() {
        ClusterRecord record = state.record();
        Map<Part, Move> moves = record.pending().moves().stream().collect(Collectors.toMap(Move::part, move -> move));
        Map<String, List<String>> partsByTrouble = new TreeMap<>();
        for (Part part : record.layout().allParts()) {
            troubles(part, moves.get(part))
                    .forEach(trouble -> partsByTrouble
                            .computeIfAbsent(trouble, _ -> new ArrayList<>())
                            .add(record.nameOf(part)));
        }
        Goals.shortOfReplicas(record)
                .forEach(part -> partsByTrouble
                        .computeIfAbsent("another replica has yet to be planned for", _ -> new ArrayList<>())
                        .add(record.nameOf(part)));
        List<String> repairs = new ArrayList<>();
        partsByTrouble.forEach((trouble, parts) ->
                repairs.add(trouble + (parts.size() == 1 ? " part " : " parts ") + String.join(", ", parts)));
        if (state.progress().disputed()) {
            repairs.add("the tallies have disagreed");
        }
        return repairs;
    }

    /** A replica that is still filling is no loss, as long as the one that it replaces is there. */
    private List<String> troubles(Part part, @Nullable Move move) {
        List<String> settled = new ArrayList<>(state.record().replicas(part));
        List<String> troubles = new ArrayList<>();
        if (move != null) {
            settled.removeAll(move.filling());
            if (settled.size() < move.goal().size()) {
                troubles.add("a new replica is being made of");
            }
        }
        for (String node : settled) {
            if (!peers.isAlive(node)) {
                String absence = peers.isReachable(state.record().topology().siteOf(node)) ? "down" : "out of reach";
                troubles.add(node + " is " + absence + ", and with it a copy of");
            } else if (!isCurrent(part, node) || lacksWhatASilenceHeldUp(part, node)) {
                troubles.add(node + " is catching up on");
            } else if (!isOnDisk(part, node) && !reportsDamage(node)) {
                troubles.add(node + " has not got on its disk all of");
            }
        }
        return troubles;
    }

    private List<String> nodes() {
        List<String> repairs = new ArrayList<>();
        Set<String> filling = fillingFolders();
        for (Report report : peers.liveReports()) {
            if (state.record().pending().givenUp().contains(report.node())) {
                repairs.add(report.node() + " is back, and has yet to take its share");
            }
            if (links.isStranded(report.node())) {
                repairs.add(report.node() + " has lost several of its peers, and works through a relay");
            }
            report.scrubbed().stream()
                    .filter(result ->
                            result.problem() != null && !filling.contains(report.node() + " " + result.name()))
                    .forEach(result -> repairs.add(
                            result.name() + " on " + report.node() + " is not verified: " + result.problem()));
        }
        return repairs;
    }

    /** A new voter says itself that it is catching up, but only once it has learned that it is one. */
    private List<String> voters() {
        ClusterRecord record = state.record();
        List<String> voters = record.topology().voters();
        votersSince.keySet().retainAll(voters);
        voters.forEach(voter -> votersSince.putIfAbsent(voter, record.version()));
        return votersSince.entrySet().stream()
                .filter(since ->
                        peers.isAlive(since.getKey()) && !peers.hasSeenRecord(since.getKey(), since.getValue()))
                .map(since -> since.getKey() + " has yet to learn that it is a voter")
                .toList();
    }

    /** Each as its node and folder. They are listed among the moves, and are not expected to be verified yet. */
    private Set<String> fillingFolders() {
        return state.record().pending().moves().stream()
                .flatMap(move -> move.filling().stream()
                        .flatMap(node -> Stream.of(HostedParts.GRAPHS, HostedParts.TALLIES)
                                .map(role -> node + " " + HostedParts.folder(role, move.part()))))
                .collect(Collectors.toSet());
    }
}
