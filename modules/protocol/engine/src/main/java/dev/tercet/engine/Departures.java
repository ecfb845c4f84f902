package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Peers;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Decides when a node that an operator has removed has handed everything over, and takes it out of the topology. */
record Departures(Peers peers) {
    /** The next version of the record without one such node, if there is one. */
    Optional<ClusterRecord> next(ClusterRecord record) {
        ClusterRecord.Pending pending = record.pending();
        return pending.leaving().stream()
                .filter(node -> record.partsOf(node).isEmpty() && haveLanesMoved(record))
                .findFirst()
                .map(node -> record.with(
                        record.topology().withoutNode(node),
                        record.retired(),
                        record.layout(),
                        pending.withLeaving(without(pending.leaving(), node))
                                .withGivenUp(without(pending.givenUp(), node))));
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

    private static List<String> without(List<String> nodes, String node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }
}
