package dev.tercet.lane;

import dev.tercet.membership.LaneReport;
import java.util.Map;
import java.util.TreeMap;

/** How fast each lane of the cluster has lately taken records, by gossip. A lane's rate outlives its owner. */
final class Rates {
    private static final double MEMORY_MILLIS = 5_000;

    private record Seen(LaneReport report, double perS) {}

    private final Map<LaneId, Seen> lanes = new TreeMap<>();

    /** @param elapsedMillis since the last call; 0 to leave the time between, and its records, out of the average */
    void hear(LaneId id, LaneReport report, long elapsedMillis) {
        Seen last = lanes.getOrDefault(id, new Seen(report, 0));
        long records = elapsedMillis > 0 && report.term() == last.report.term()
                ? Math.max(0, report.records() - last.report.records())
                : 0;
        lanes.put(
                id, new Seen(report, (last.perS * MEMORY_MILLIS + records * 1_000) / (MEMORY_MILLIS + elapsedMillis)));
    }

    long perS(LaneId id) {
        return lanes.containsKey(id) ? (long) lanes.get(id).perS : 0;
    }

    /** From 0 to 1. */
    double shareOfBusiest(LaneId id) {
        double busiestPerS =
                lanes.values().stream().mapToDouble(Seen::perS).max().orElse(0);
        return busiestPerS < 1 ? 1 : perS(id) / busiestPerS;
    }
}
