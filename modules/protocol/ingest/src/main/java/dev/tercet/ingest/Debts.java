package dev.tercet.ingest;

import dev.tercet.cluster.LaneReport;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The work that every lane has let in, by epoch. It comes from gossip, so each node knows all of it. The unit of work is
 * an ordinary record, and a {@linkplain CostLimit costly} one counts for more.
 */
final class Debts {
    /** Bounds the memory while T is frozen. Beyond it, each seal replaces the one before. */
    private static final int MAX_SEALS = 20_000;

    /** One lane's totals, under all its leaders. Gossip skips some seals, so between two it gives only bounds. */
    private static final class Account {
        final TreeMap<Long, Long> bySeal = new TreeMap<>();
        long term;
        long beforeTerm;
        long total;

        long atLeast(long epoch) {
            return bySeal.floorEntry(Math.max(epoch, bySeal.firstKey())).getValue();
        }

        long atMost(long epoch) {
            return epoch > bySeal.lastKey() ? total : bySeal.ceilingEntry(epoch).getValue();
        }
    }

    private final Map<LaneId, Account> lanes = new TreeMap<>();

    void hear(LaneId id, LaneReport report) {
        Account lane = lanes.computeIfAbsent(id, _ -> new Account());
        if (lane.bySeal.isEmpty() || report.term() > lane.term) {
            lane.beforeTerm = lane.bySeal.isEmpty() ? -report.sealedWork() : lane.total;
            lane.term = report.term();
        }
        if (report.term() == lane.term) {
            lane.total = Math.max(lane.total, lane.beforeTerm + report.work());
            if (lane.bySeal.isEmpty() || report.sealed() > lane.bySeal.lastKey()) {
                if (lane.bySeal.size() == MAX_SEALS) {
                    lane.bySeal.pollLastEntry();
                }
                lane.bySeal.put(report.sealed(), lane.beforeTerm + report.sealedWork());
            }
        }
    }

    void forgetBefore(long epoch) {
        for (Account lane : lanes.values()) {
            lane.bySeal
                    .headMap(lane.bySeal.floorKey(Math.max(epoch, lane.bySeal.firstKey())))
                    .clear();
        }
    }

    /** Nothing is known of the work in this epoch or an earlier one. */
    long knownAfter() {
        return lanes.values().stream()
                .mapToLong(lane -> lane.bySeal.firstKey())
                .max()
                .orElse(Long.MAX_VALUE);
    }

    /** All that this node has heard of. */
    long total() {
        return sum(lane -> lane.total);
    }

    /** How much of the total is surely in the epochs up to this one. */
    long atLeast(long epoch) {
        return sum(lane -> lane.atLeast(epoch));
    }

    long atMost(long epoch) {
        return sum(lane -> lane.atMost(epoch));
    }

    /** What the lane has let into later epochs. */
    long after(LaneId id, long epoch) {
        Account lane = lanes.get(id);
        return lane == null ? 0 : lane.total - lane.atLeast(epoch);
    }

    private long sum(ToLongFunction<Account> work) {
        return lanes.values().stream().mapToLong(work).sum();
    }
}
