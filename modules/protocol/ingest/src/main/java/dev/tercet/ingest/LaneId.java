package dev.tercet.ingest;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.From;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One of a site's lanes. */
record LaneId(int site, int index) implements Comparable<LaneId> {
    static List<LaneId> all(ClusterRecord record) {
        return IntStream.range(0, record.sites())
                .boxed()
                .flatMap(site -> at(record, site).stream())
                .toList();
    }

    static List<LaneId> at(ClusterRecord record, int site) {
        return IntStream.range(0, record.settings().lanesPerSite())
                .mapToObj(index -> new LaneId(site, index))
                .toList();
    }

    /** As status and errors call it, such as oslo/1. */
    String name(Topology topology) {
        return topology.nameOf(site, index);
    }

    /** The report of the newest leader, even if that node has since fallen silent. */
    Optional<From<LaneReport>> lastReport(Peers peers) {
        return peers.lane(site, index);
    }

    Optional<String> leader(Peers peers) {
        return peers.laneLeader(site, index);
    }

    /** Names the absent nodes without which the lane cannot fail over, if there are any. */
    Optional<String> whyStuck(Peers peers, Topology topology) {
        return peers.laneWait(site, index)
                .map(wait -> "lane " + name(topology) + " waits for " + String.join(" and ", wait.nodes())
                        + ", which may hold its last batches; status says what to do");
    }

    String logKey() {
        return "lane-" + this;
    }

    String receiptsKey() {
        return "receipts-" + this;
    }

    @Override
    public int compareTo(LaneId other) {
        return site != other.site ? Integer.compare(site, other.site) : Integer.compare(index, other.index);
    }

    @Override
    public String toString() {
        return site + "-" + index;
    }
}
