package dev.tercet.ingest;

import dev.tercet.cluster.LaneReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/**
 * How fast T has lately passed the records of each lane in the cluster, as a moving average. It comes from gossip, so
 * a lane's next leader knows it too.
 */
final class Throughput {
    /** Bounds the memory while T is frozen. Beyond it, each report replaces the one before. */
    private static final int MAX_REPORTS = 100;

    private static final class Rate {
        final Deque<LaneReport> aboveWatermark = new ArrayDeque<>();
        long passedTerm;
        long passedRecords;
        double perS;
    }

    private final long averageMillis;
    private final Map<LaneId, Rate> lanes = new TreeMap<>();
    private long lastEpoch;
    private long movedMillis;

    Throughput(long averageMillis, long nowMillis) {
        this.movedMillis = nowMillis;
        this.averageMillis = averageMillis;
    }

    void hear(LaneId id, LaneReport report) {
        Deque<LaneReport> reports = lanes.computeIfAbsent(id, _ -> new Rate()).aboveWatermark;
        if (reports.size() == MAX_REPORTS) {
            reports.removeLast();
        }
        reports.add(report);
    }

    /** @param typical false during and after a fault, when T's speed says nothing about the usual rate */
    void observe(long nowMillis, long epoch, boolean typical) {
        if (epoch == lastEpoch) {
            return;
        }
        long elapsedMillis = nowMillis - movedMillis;
        lastEpoch = epoch;
        movedMillis = nowMillis;
        for (Rate rate : lanes.values()) {
            long records = 0;
            while (!rate.aboveWatermark.isEmpty()
                    && rate.aboveWatermark.getFirst().sealed() <= epoch) {
                LaneReport report = rate.aboveWatermark.removeFirst();
                records += rate.passedTerm == report.term() ? report.records() - rate.passedRecords : 0;
                rate.passedTerm = report.term();
                rate.passedRecords = report.records();
            }
            if (typical) {
                rate.perS = (rate.perS * averageMillis + records * 1_000.0) / (averageMillis + elapsedMillis);
            }
        }
    }

    double perS(LaneId id) {
        Rate rate = lanes.get(id);
        return rate == null ? 0 : rate.perS;
    }

    double shareOfBusiest(LaneId id) {
        double busiestPerS =
                lanes.values().stream().mapToDouble(rate -> rate.perS).max().orElse(0);
        return busiestPerS < 1 ? 1 : perS(id) / busiestPerS;
    }
}
