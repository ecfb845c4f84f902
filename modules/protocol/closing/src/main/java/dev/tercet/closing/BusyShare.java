package dev.tercet.closing;

import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.model.Part;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The share of the recent time in which the busiest of some leaders has had an epoch at hand, as far as gossip tells. */
final class BusyShare {
    private record Replica(String node, Part part) {}

    /** @param recentMillis older time counts for exponentially less */
    private record Seen(long busyMillis, double recentMillis) {}

    private final long memoryMillis;
    private Map<Replica, Seen> seen = Map.of();
    private long seenMillis;

    BusyShare(long memoryMillis) {
        this.memoryMillis = memoryMillis;
    }

    /** To be called several times a second. */
    double observe(long nowMillis, List<From<GraphReport>> replicas) {
        double kept = StrictMath.exp((double) (seenMillis - nowMillis) / memoryMillis);
        Map<Replica, Seen> now = new HashMap<>();
        double most = 0;
        for (From<GraphReport> from : replicas) {
            if (from.report().lead().leads()) {
                Replica replica = new Replica(from.node(), from.report().part());
                long busyMillis = from.report().lead().busyMillis();
                Seen before = seen.getOrDefault(replica, new Seen(busyMillis, 0));
                double recentMillis = kept * before.recentMillis + Math.max(0, busyMillis - before.busyMillis);
                now.put(replica, new Seen(busyMillis, recentMillis));
                most = Math.max(most, kept * recentMillis);
            }
        }
        seen = now;
        seenMillis = nowMillis;
        return most / memoryMillis;
    }
}
