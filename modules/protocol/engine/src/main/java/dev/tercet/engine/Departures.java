package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Decides when a node that an operator has removed has handed everything over, and takes it out of the topology. */
record Departures(String self, Peers peers, Predicate<ClusterRecord> areAlertsHandedOver) {
    /** The next version of the record without one such node. It is never this one, which would stop before telling the others. */
    Optional<ClusterRecord> next(ClusterRecord record) {
        ClusterRecord.Pending pending = record.pending();
        return pending.leaving().stream()
                .filter(node -> !node.equals(self) && obstacle(record, node).isEmpty())
                .findFirst()
                .map(node -> record.with(
                        record.topology().withoutNode(node),
                        record.retired(),
                        record.layout(),
                        pending.withLeaving(without(pending.leaving(), node))
                                .withGivenUp(without(pending.givenUp(), node))));
    }

    /** What the node waits for, in words. */
    Optional<String> obstacle(ClusterRecord record, String node) {
        if (!record.partsOf(node).isEmpty()) {
            return Optional.of("its replicas to move");
        } else if (!haveLanesMoved(record)) {
            return Optional.of("every lane to have its two copies on other nodes");
        } else if (!canSpareVote(record, node)) {
            return Optional.of("a successor as voter, and a quorum of the other voters");
        }
        return areAlertsHandedOver.test(record)
                ? Optional.empty()
                : Optional.of("the alerts to have their two copies on other nodes");
    }

    /** A leader that knows who is leaving calls its lane redundant only once no ledger has a copy on such a node. */
    private boolean haveLanesMoved(ClusterRecord record) {
        return IntStream.range(0, record.sites())
                .allMatch(site -> IntStream.range(0, record.settings().lanesPerSite())
                        .allMatch(index -> peers.lane(site, index)
                                .filter(lane -> lane.report().redundant()
                                        && peers.isAlive(lane.node())
                                        && !record.isLeaving(lane.node())
                                        && peers.hasSeenRecord(lane.node(), record.version()))
                                .isPresent()));
    }

    /** A voter's successor starts with an empty disk, so the other voters must be a quorum meanwhile. */
    private boolean canSpareVote(ClusterRecord record, String node) {
        Topology topology = record.topology();
        List<String> voters = topology.voters();
        if (!voters.contains(node)) {
            return true;
        }
        int site = topology.siteOf(node);
        // Which node gets which place depends on the order, and the operator's file has the outcome of this one.
        boolean isNext = topology.nodeNames(site).stream()
                .takeWhile(other -> !other.equals(node))
                .noneMatch(record::isLeaving);
        long otherVoters = voters.stream()
                .filter(other -> !other.equals(node) && isVoting(record, other))
                .count();
        long seats = voters.stream()
                .filter(voter -> !record.isRetired(topology.siteOf(voter)))
                .count();
        String successor = topology.withoutNode(node).voters().get(voters.indexOf(node));
        return isNext
                && 2 * otherVoters > seats
                && !record.isLeaving(successor)
                && (peers.isAlive(successor) || record.isRetired(site));
    }

    private boolean isVoting(ClusterRecord record, String node) {
        return peers.isAlive(node)
                && peers.hasSeenRecord(node, record.version())
                && peers.report(node).stream()
                        .flatMap(report -> report.scrubbed().stream())
                        .noneMatch(result -> result.name().equals(Engine.STORAGE) && result.problem() != null);
    }

    private static List<String> without(List<String> nodes, String node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }
}
