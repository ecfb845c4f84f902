package dev.tercet.cluster;

import dev.tercet.model.Part;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which replicas count as good copies of a part at this moment. No replica is dropped without asking here. The graph's and
 * the tally's stores have rules of their own for the files that they have set aside.
 */
public record Copies(ClusterState state, Peers peers) {
    private static final long NOT_LOADED = -1;

    /**
     * The live replicas whose graph and tally are on disk through all that the lanes have dropped, and have been read
     * back. There are none while tallies disagree, since any of them may be the wrong one.
     */
    public List<String> verified(Part part) {
        if (state.progress().disputed()) {
            return List.of();
        }
        // An empty replica must not pass, even if the registry has lost its progress.
        long needed = Math.max(state.progress().archived(), state.record().firstEpoch() + 1);
        List<String> tallies = intact(
                HostedParts.TALLIES,
                part,
                peers.tallies(part).stream().filter(tally -> tally.report().durable() >= needed));
        return intact(
                        HostedParts.GRAPHS,
                        part,
                        peers.graphs(part).stream()
                                .filter(graph -> graph.report().durable() >= needed))
                .stream()
                .filter(tallies::contains)
                .toList();
    }

    /** Whether the part has verified copies at two sites on these nodes alone. */
    public boolean areAtTwoSites(Part part, List<String> nodes) {
        return verified(part).stream()
                        .filter(nodes::contains)
                        .map(peers::siteOf)
                        .distinct()
                        .count()
                >= 2;
    }

    /** Whether the node's graph and tally of the part are loaded, and have reached T give or take this time. */
    public boolean isCurrent(Part part, String node, long lateMillis) {
        long needed = state.progress().watermark() - state.record().epochs(lateMillis);
        long reached = Math.min(graphEpoch(part, node), tallyEpoch(part, node));
        return reached != NOT_LOADED && reached >= needed;
    }

    /** How far the node's graph of the part has got. It is negative unless that graph is running and loaded. */
    public long graphEpoch(Part part, String node) {
        return peers.graphs(part).stream()
                .filter(graph -> graph.node().equals(node) && graph.report().state() != GraphReport.State.LOADING)
                .mapToLong(graph -> graph.report().applied())
                .max()
                .orElse(NOT_LOADED);
    }

    /** The same for its tally. */
    public long tallyEpoch(Part part, String node) {
        return peers.tallies(part).stream()
                .filter(tally -> tally.node().equals(node))
                .mapToLong(tally -> tally.report().applied())
                .max()
                .orElse(NOT_LOADED);
    }

    /**
     * Why the site may not be retired just now, if it may not. Retiring it would not let T go on without such a part, and
     * would tell the operator that its disks are of no more use.
     */
    public Optional<String> obstacleToRetiring(int site) {
        ClusterRecord record = state.record();
        List<String> lost = record.topology().nodeNames(site);
        return record.obstacleToRetiring(site)
                .or(() -> record.layout().allParts().stream()
                        .filter(part ->
                                record.replicas(part).stream().anyMatch(lost::contains) && !runsWithout(part, lost))
                        .findFirst()
                        .map(part -> "no other site is running a complete copy of part " + record.nameOf(part)))
                .or(() -> needForItsVote(site));
    }

    /** A site's seat goes only once the other voters are a majority of the seats with it. */
    private Optional<String> needForItsVote(int site) {
        ClusterRecord record = state.record();
        List<String> seated = record.topology().voters().stream()
                .filter(voter -> !record.isGone(voter))
                .toList();
        List<String> others = seated.stream()
                .filter(voter -> record.topology().siteOf(voter) != site)
                .toList();
        List<String> down =
                others.stream().filter(voter -> !peers.isAlive(voter)).toList();
        return others.size() == seated.size() || 2 * (others.size() - down.size()) > seated.size()
                ? Optional.empty()
                : Optional.of("too few voters are up to do without its own; first start or remove "
                        + String.join(", ", down));
    }

    private boolean runsWithout(Part part, List<String> nodes) {
        long archived = state.progress().archived();
        return peers.graphs(part).stream()
                        .anyMatch(graph -> !nodes.contains(graph.node())
                                && graph.report().state() != GraphReport.State.LOADING
                                && graph.report().logged() >= archived)
                && peers.tallies(part).stream()
                        .anyMatch(tally ->
                                !nodes.contains(tally.node()) && tally.report().applied() >= archived);
    }

    private List<String> intact(String role, Part part, Stream<? extends From<?>> replicas) {
        String folder = HostedParts.folder(role, part);
        return replicas.map(From::node)
                .filter(node -> peers.report(node)
                        .filter(report -> report.isVerified(folder))
                        .isPresent())
                .toList();
    }
}
