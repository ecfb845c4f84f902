package dev.tercet.lane;

import dev.tercet.membership.LaneReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/**
 * How fast T has lately passed the records of each lane in the cluster, by gossip. A lane's rate outlives its owner,
 * and keeps its value while T stands still.
 */
final class Rates {
    private static final double MEMORY_MILLIS = 5_000;
    private static final int MAX_REPORTS = 100;

    private static final class Rate {
        final Deque<LaneReport> aboveWatermark = new ArrayDeque<>();
        LaneReport passed;
        double perS;
    }

    private final Map<LaneId, Rate> lanes = new TreeMap<>();

    void hear(LaneId id, LaneReport report) {
        Deque<LaneReport> reports = lanes.computeIfAbsent(id, _ -> new Rate()).aboveWatermark;
        if (reports.size() == MAX_REPORTS) {
            reports.removeLast();
        }
        reports.add(report);
    }

    /** @param elapsedMillis since T last moved */
    void watermarkMoved(long epoch, long elapsedMillis) {
        for (Rate rate : lanes.values()) {
            long records = 0;
            while (!rate.aboveWatermark.isEmpty()
                    && rate.aboveWatermark.getFirst().sealed() <= epoch) {
                LaneReport report = rate.aboveWatermark.removeFirst();
                if (rate.passed != null && rate.passed.term() == report.term()) {
                    records += report.records() - rate.passed.records();
                }
                rate.passed = report;
            }
            rate.perS = (rate.perS * MEMORY_MILLIS + records * 1_000) / (MEMORY_MILLIS + elapsedMillis);
        }
    }

    long perS(LaneId id) {
        return lanes.containsKey(id) ? (long) lanes.get(id).perS : 0;
    }

    /** From 0 to 1. */
    double shareOfBusiest(LaneId id) {
        double busiestPerS =
                lanes.values().stream().mapToDouble(rate -> rate.perS).max().orElse(0);
        return busiestPerS < 1 ? 1 : perS(id) / busiestPerS;
    }
}
