package dev.tercet.graph;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Answers the offers that came without a row, so that the lighter end of each such edge ships its row. */
final class Responder {
    private final ShardGroup group;
    private final Entries changing;
    private final KeyIndex changingIndex;
    private final Probe scratch = new Probe();
    private final Entries asked = new Entries();
    private final Map<Long, Long> askersWeights = new HashMap<>();

    Responder(ShardGroup group, Entries changing, KeyIndex changingIndex, List<Offer> received) {
        this.group = group;
        this.changing = changing;
        this.changingIndex = changingIndex;
        for (Offer offer : received) {
            if (offer.row() == null) {
                askersWeights.put(offer.subscriber(), offer.weight());
                for (long end : offer.others()) {
                    asked.add(group.grouping.sharding().key(end), offer.subscriber());
                }
            }
        }
        asked.sort();
    }

    /** @param mayAskBack false in the last round, in which every row that was asked for is shipped */
    void run(boolean mayAskBack, Outbox outbox) {
        for (int start = 0, end; start < asked.size(); start = end) {
            end = asked.rowEnd(Math.min(asked.size(), start + Pass.BATCH) - 1);
            for (int from = start; from < end; from = asked.rowEnd(from)) {
                group.shardOf(asked.key(from)).stored().wantRow(asked.key(from), Deduplicator.SHORT_ROW_PAGES);
            }
            for (int from = start; from < end; from = asked.rowEnd(from)) {
                respond(from, asked.rowEnd(from), mayAskBack, outbox);
            }
        }
    }

    private void respond(int from, int to, boolean mayAskBack, Outbox outbox) {
        long key = asked.key(from);
        Shard shard = group.shardOf(key);
        int changesFrom = changingIndex.lowerBound(key);
        int changesTo = changing.rowEnd(changesFrom, key);
        long weight = shard.degree(key, scratch) + changesTo - changesFrom;
        LongList lighter = new LongList();
        LongList heavier = new LongList();
        for (int i = from; i < to; i++) {
            long asker = asked.neighbour(i);
            (mayAskBack && askersWeights.getOrDefault(asker, 0L) < weight ? lighter : heavier).add(asker);
        }
        long subscriber = group.grouping.sharding().number(key);
        if (lighter.size > 0) {
            outbox.offer(subscriber, lighter.toArray(), weight, null);
        }
        if (heavier.size > 0) {
            long[] changes = Arrays.copyOfRange(changing.neighbours.values, changesFrom, changesTo);
            outbox.offer(subscriber, heavier.toArray(), weight, new Offer.Row(shard.row(key, scratch), changes));
        }
    }
}
