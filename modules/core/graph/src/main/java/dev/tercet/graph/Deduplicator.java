package dev.tercet.graph;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.util.Arrays;

/** The first step: finds the records that change the graph, at their smaller ends, and offers them to the larger. */
final class Deduplicator {
    /** A row that is not long rarely spans more pages. */
    static final int SHORT_ROW_PAGES = 3;

    private final ShardGroup group;
    private final Sharding sharding;
    private final HalfEpoch half;
    private final Entries changing;
    private final CreditSums sums;
    private final Prefetcher prefetcher;
    private final Probe probe = new Probe();

    /** @param changing receives one entry for each edge that changes, sorted */
    Deduplicator(ShardGroup group, HalfEpoch half, Entries changing, CreditSums sums) {
        this.group = group;
        sharding = group.grouping.sharding();
        this.half = half;
        this.changing = changing;
        this.sums = sums;
        prefetcher = new Prefetcher(group);
    }

    void run(Edges records, Outbox outbox) {
        Entries asked = held(records);
        asked.sort();
        for (int from = 0, to; from < asked.size(); from = to) {
            to = asked.rowEnd(Math.min(asked.size(), from + Pass.BATCH) - 1);
            int firstChange = changing.size();
            lookUp(asked, from, to);
            // Offering at once finds the rows' pages still in the cache.
            offer(firstChange, outbox);
        }
    }

    private Entries held(Edges records) {
        Entries held = new Entries();
        held.keys.reserve(records.size());
        held.neighbours.reserve(records.size());
        for (int i = 0; i < records.size(); i++) {
            long smaller = records.first(i);
            long larger = records.second(i);
            if (smaller < 1 || smaller >= larger || larger > Numbers.MAX) {
                throw new IllegalArgumentException("a record must be two valid numbers, the smaller first");
            }
            // An edge between a hub and another subscriber is looked up in the latter's row.
            boolean turned = sharding.isHub(smaller) && !sharding.isHub(larger);
            long key = turned ? sharding.key(larger) : sharding.keyOfEntry(smaller, larger);
            if (group.shardOf(key).file().identity().holds(group.duty.edgeClass(smaller, larger))) {
                held.add(key, turned ? smaller : larger);
            }
        }
        return held;
    }

    private void lookUp(Entries asked, int start, int end) {
        prefetcher.rows(asked.keys.values, start, end);
        for (int from = start, to; from < end; from = to) {
            to = asked.rowEnd(from);
            group.shardOf(asked.key(from)).stored().want(asked.key(from), asked.neighbours.values, from, to);
        }
        for (int from = start, to; from < end; from = to) {
            to = asked.rowEnd(from);
            long key = asked.key(from);
            probe.numbers.size = 0;
            for (int i = from; i < to; i++) {
                probe.numbers.add(asked.neighbour(i));
            }
            group.shardOf(key).mark(key, probe);
            for (int i = from; i < to; i++) {
                boolean present = probe.isMarked(i - from);
                if (present == half.departures()) {
                    changing.add(key, asked.neighbour(i));
                }
            }
        }
    }

    private void offer(int start, Outbox outbox) {
        for (int from = start; from < changing.size(); from = changing.rowEnd(from)) {
            group.shardOf(changing.key(from)).stored().wantRow(changing.key(from), SHORT_ROW_PAGES);
        }
        for (int from = start, to; from < changing.size(); from = to) {
            to = changing.rowEnd(from);
            long key = changing.key(from);
            long subscriber = sharding.number(key);
            long[] others = Arrays.copyOfRange(changing.neighbours.values, from, to);
            for (long other : others) {
                group.duty.creditEdge(subscriber, other, sums);
            }
            if (sharding.isHub(subscriber)) {
                outbox.toAll(new Offer(subscriber, others, 0, null));
            } else {
                offerRow(subscriber, key, others, outbox);
            }
        }
    }

    /** Edges to hubs are left to {@link HubSlices}, in the next round. */
    private void offerRow(long subscriber, long key, long[] changes, Outbox outbox) {
        long[] others = sharding.hubs().length == 0
                ? changes
                : Arrays.stream(changes).filter(other -> !sharding.isHub(other)).toArray();
        if (others.length < changes.length) {
            outbox.needRound();
        }
        if (others.length > 0) {
            Shard shard = group.shardOf(key);
            long weight = shard.degree(key, probe) + changes.length;
            boolean isLong = weight > group.grouping.longRow();
            outbox.offer(subscriber, others, weight, isLong ? null : new Offer.Row(shard.row(key, probe), changes));
        }
    }
}
