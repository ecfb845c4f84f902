package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.model.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds what has fewer good copies than it should, as far as gossip tells. */
final class Redundancy {
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final long lateMillis;

    Redundancy(ClusterState state, Peers peers, LinkHealth links, long lateMillis) {
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.lateMillis = lateMillis;
    }

    /** Empty when redundancy is whole. */
    List<String> repairs() {
        return Stream.of(lanes(), parts(), nodes()).flatMap(List::stream).toList();
    }

    /** Whether the node's slice and tally of the part have reached T, give or take the usual jitter. */
    boolean isCurrent(Part part, String node) {
        long needed = state.progress().watermark() - state.record().epochs(lateMillis);
        return peers.graphs(part).stream()
                        .anyMatch(slice ->
                                slice.node().equals(node) && slice.report().applied() >= needed)
                && peers.tallies(part).stream()
                        .anyMatch(tally ->
                                tally.node().equals(node) && tally.report().applied() >= needed);
    }

    /** Counting runs ahead of the disk, and the lanes are trimmed as soon as either replica has synced. */
    private boolean isOnDisk(Part part, String node) {
        long needed = state.progress().archived() - state.record().epochs(lateMillis);
        return peers.graphs(part).stream()
                .anyMatch(slice -> slice.node().equals(node) && slice.report().durable() >= needed);
    }

    /** A gap in a log holds it back too, and is named by the scrubber. */
    private boolean reportsDamage(String node) {
        return peers.report(node).stream()
                .flatMap(report -> report.scrubbed().stream())
                .anyMatch(result -> result.problem() != null);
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

    private List<String> parts() {
        ClusterRecord record = state.record();
        List<String> repairs = new ArrayList<>();
        for (Part part : record.layout().allParts()) {
            String name = "part " + record.topology().nameOf(part.duty(), part.index());
            for (String node : record.replicas(part)) {
                if (!peers.isAlive(node)) {
                    String absence = peers.isReachable(record.topology().siteOf(node)) ? "down" : "out of reach";
                    repairs.add(node + " is " + absence + ", and with it a copy of " + name);
                } else if (!isCurrent(part, node)) {
                    repairs.add(node + " is catching up on " + name);
                } else if (!isOnDisk(part, node) && !reportsDamage(node)) {
                    repairs.add(node + " has not got all of " + name + " on its disk");
                }
            }
        }
        if (state.progress().disputed()) {
            repairs.add("the tallies disagree");
        }
        return repairs;
    }

    private List<String> nodes() {
        List<String> repairs = new ArrayList<>();
        for (Report report : peers.liveReports()) {
            if (links.isStranded(report.node())) {
                repairs.add(report.node() + " has lost several of its peers, and works through a relay");
            }
            report.scrubbed().stream()
                    .filter(result -> result.problem() != null)
                    .forEach(result -> repairs.add(
                            result.name() + " on " + report.node() + " is not verified: " + result.problem()));
        }
        return repairs;
    }
}
