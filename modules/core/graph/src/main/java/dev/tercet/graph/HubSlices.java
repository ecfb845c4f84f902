package dev.tercet.graph;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongToIntFunction;

/**
 * The edges of hubs, whose rows are sliced over all shards. Each shard credits the triangles whose third corner is one
 * of its own subscribers, so a hub's work is spread evenly, and its row never travels.
 *
 * <ul>
 *   <li>Both entries of an edge between x and a hub lie in x's shard. In the second round, when it knows all of x's
 *       changes, that shard sends each of x's neighbours to its own shard, to be looked up in the hub's slice.
 *   <li>An edge between two hubs is announced to all groups in the first round. Each shard intersects its two slices.
 * </ul>
 */
final class HubSlices {
    private record Part(LongList before, LongList changing) {}

    private final ShardGroup group;
    private final Sharding sharding;
    private final Entries changing;
    private final Probe scratch = new Probe();
    /** The subscribers here, other than hubs, that have a changing edge to a hub. */
    private final LongList joinedKeys = new LongList();

    HubSlices(ShardGroup group, Entries changing) {
        this.group = group;
        this.changing = changing;
        sharding = group.grouping.sharding();
    }

    /** An offer's other ends are either all hubs, or none of them is. */
    boolean concerns(Offer offer) {
        return sharding.isHub(offer.others()[0]);
    }

    /** Call it while the changing entries are still only those that this group has found itself. */
    void addReverseEntries(List<Offer> betweenHubs) {
        for (int i = 0, found = changing.size(); i < found; i++) {
            if (sharding.isHub(changing.neighbour(i)) && !sharding.isHub(sharding.number(changing.key(i)))) {
                addToSlice(changing.neighbour(i), sharding.number(changing.key(i)));
                if (joinedKeys.size == 0 || joinedKeys.values[joinedKeys.size - 1] != changing.key(i)) {
                    joinedKeys.add(changing.key(i));
                }
            }
        }
        for (Offer offer : betweenHubs) {
            if (group.has(sharding.shardOfNumber(offer.subscriber()))) {
                Arrays.stream(offer.others()).forEach(hub -> addToSlice(hub, offer.subscriber()));
            }
        }
    }

    /** Splits the row of each subscriber with a changing edge to a hub, and sends each group its part. */
    void scatterRows(KeyIndex changingIndex, Outbox outbox) {
        for (int i = 0; i < joinedKeys.size; i++) {
            for (int next = i; i % Pass.BATCH == 0 && next < Math.min(joinedKeys.size, i + Pass.BATCH); next++) {
                long wanted = joinedKeys.values[next];
                group.shardOf(wanted).stored().wantRow(wanted, Deduplicator.SHORT_ROW_PAGES);
            }
            long key = joinedKeys.values[i];
            Offer.Row row = row(key, changingIndex);
            long[] hubs = Arrays.stream(row.changing()).filter(sharding::isHub).toArray();
            split(row, group.grouping::groupOf)
                    .forEach((receiver, part) -> outbox.to(receiver, new Offer(sharding.number(key), hubs, 0, part)));
        }
    }

    void intersect(List<Offer> offers, KeyIndex changingIndex, Intersector intersector) {
        for (Offer offer : offers) {
            Offer.Row row = offer.row();
            if (row != null) {
                split(row, sharding::shardOfNumber)
                        .forEach((shard, part) -> intersect(offer, part, shard, intersector));
                continue;
            }
            for (int shard = 0; shard < sharding.shards(); shard++) {
                if (group.has(shard)) {
                    long key = group.sliceKey(offer.subscriber(), shard);
                    intersect(offer, row(key, changingIndex), shard, intersector);
                }
            }
        }
    }

    private void intersect(Offer offer, Offer.Row part, int shard, Intersector intersector) {
        for (long hub : offer.others()) {
            intersector.add(offer.subscriber(), part, hub, group.sliceKey(hub, shard));
        }
    }

    private void addToSlice(long hub, long neighbour) {
        changing.add(group.sliceKey(hub, sharding.shardOfNumber(neighbour)), neighbour);
    }

    private Offer.Row row(long key, KeyIndex changingIndex) {
        int firstChange = changingIndex.lowerBound(key);
        long[] changes = Arrays.copyOfRange(changing.neighbours.values, firstChange, changing.rowEnd(firstChange, key));
        return new Offer.Row(group.shardOf(key).row(key, scratch), changes);
    }

    private static Map<Integer, Offer.Row> split(Offer.Row row, LongToIntFunction partOf) {
        Map<Integer, Part> parts = new HashMap<>();
        Function<Integer, Part> empty = _ -> new Part(new LongList(), new LongList());
        for (long neighbour : row.before()) {
            parts.computeIfAbsent(partOf.applyAsInt(neighbour), empty).before.add(neighbour);
        }
        for (long neighbour : row.changing()) {
            parts.computeIfAbsent(partOf.applyAsInt(neighbour), empty).changing.add(neighbour);
        }
        Map<Integer, Offer.Row> rows = new TreeMap<>();
        parts.forEach((index, part) -> rows.put(index, new Offer.Row(part.before.toArray(), part.changing.toArray())));
        return rows;
    }
}
