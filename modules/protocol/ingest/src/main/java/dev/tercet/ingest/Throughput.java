package dev.tercet.ingest;

import dev.tercet.cluster.LaneReport;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How fast T has lately passed the records of each lane in the cluster, as a moving average, and how many it has still to
 * pass. It comes from gossip, so a lane's next leader knows it too.
 */
final class Throughput {
    /** Bounds the memory while T is frozen. Beyond it, each report replaces the one before. */
    private static final int MAX_REPORTS = 100;

    /** @param records all that the lane has saved, under all its leaders */
    private record Saved(long sealed, long records) {}

    private static final class Rate {
        final Deque<Saved> aboveWatermark = new ArrayDeque<>();
        final LaneReport first;
        LaneReport heard;
        long saved;
        long passed;
        double perS;

        Rate(LaneReport first) {
            this.first = first;
            heard = first;
        }

        double roomWithin(long millis) {
            return perS * millis / 1_000 - (saved - passed);
        }
    }

    private final long averageMillis;
    private final Map<LaneId, Rate> lanes = new TreeMap<>();
    private long lastEpoch;
    private long movedMillis;

    Throughput(long averageMillis, long nowMillis) {
        this.movedMillis = nowMillis;
        this.averageMillis = averageMillis;
    }

    /** Returns whether the lane has saved more since its last report. */
    boolean hear(LaneId id, LaneReport report) {
        Rate rate = lanes.computeIfAbsent(id, _ -> new Rate(report));
        long more = report.records() - (report.term() == rate.heard.term() ? rate.heard.records() : 0);
        if (report.term() < rate.heard.term() || more < 0) {
            return false;
        }
        rate.heard = report;
        if (more > 0) {
            if (rate.aboveWatermark.size() == MAX_REPORTS) {
                rate.aboveWatermark.removeLast();
            }
            rate.saved += more;
            rate.aboveWatermark.add(new Saved(report.sealed(), rate.saved));
        }
        return more > 0;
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
            long before = rate.passed;
            // A report includes the records of the epoch that was still open.
            while (!rate.aboveWatermark.isEmpty() && rate.aboveWatermark.getFirst().sealed < epoch) {
                rate.passed = rate.aboveWatermark.removeFirst().records;
            }
            if (typical) {
                rate.perS = (rate.perS * averageMillis + (rate.passed - before) * 1_000.0)
                        / (averageMillis + elapsedMillis);
            }
        }
    }

    /** The lane's records since this node first heard of it, under all its leaders. */
    long saved(LaneId id) {
        Rate rate = lanes.get(id);
        return rate == null ? 0 : rate.saved;
    }

    double perS(LaneId id) {
        Rate rate = lanes.get(id);
        return rate == null ? 0 : rate.perS;
    }

    /** How many more of the lane's records T would pass in this time, beside those that it holds. */
    long roomWithin(LaneId id, long millis) {
        Rate rate = lanes.get(id);
        return rate == null ? 0 : (long) rate.roomWithin(millis);
    }

    /** The records of all lanes that T has yet to pass. */
    long held() {
        return lanes.values().stream()
                .mapToLong(rate -> rate.saved - rate.passed)
                .sum();
    }

    /** Whether T may have yet to pass records from before this node's start, which {@link #held} leaves out. */
    boolean mayHoldUnheard() {
        return lanes.values().stream().anyMatch(rate -> rate.first.records() > 0 && rate.first.sealed() >= lastEpoch);
    }

    double meanPerS() {
        return lanes.values().stream().mapToDouble(rate -> rate.perS).average().orElse(0);
    }

    double shareOfBusiest(LaneId id) {
        double busiestPerS =
                lanes.values().stream().mapToDouble(rate -> rate.perS).max().orElse(0);
        return busiestPerS < 1 ? 1 : perS(id) / busiestPerS;
    }

    /** Whether T would pass what all lanes hold in this time. */
    boolean passesAllWithin(long millis) {
        return lanes.values().stream()
                        .mapToDouble(rate -> rate.roomWithin(millis))
                        .sum()
                >= 0;
    }

    /** The lanes that hold no more than so many records above T, beginning with the one that has lately had least. */
    List<LaneId> lanesHoldingAtMost(long records) {
        return lanes.entrySet().stream()
                .filter(lane -> lane.getValue().saved - lane.getValue().passed <= records)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingDouble(this::perS))
                .toList();
    }
}
