package dev.tercet.graph;

import dev.tercet.model.Numbers;
import dev.tercet.model.Transfer;
import java.util.Arrays;

/**
 * One group's edges at some of a {@link Transfer}'s places. An edge lies at the place of its smaller end, unless that is
 * a hub. Then it lies at the place of its larger end, so a hub's edges are spread over the whole sweep.
 *
 * <p>A subscriber that turns may thus move edges to places that have been swept. So the next stretch takes all of its
 * edges, which are few, since a row turns when it is near the limit.
 */
final class Stretch {
    private static final int KEYS_A_PLACE_BITS = Sharding.KEY_BITS - Transfer.PLACE_BITS;

    interface Filter {
        boolean keeps(long smaller, long larger);
    }

    private final ShardGroup group;
    private final Sharding sharding;
    private final int from;
    private final int to;
    private final HubList hubs;
    private final Rows rows = new Rows();

    Stretch(ShardGroup group, int from, int to) {
        this.group = group;
        this.sharding = group.sharding;
        this.from = from;
        this.to = to;
        this.hubs = new HubList(group);
    }

    /** The entries at the edges' smaller ends, sorted. This group holds them all. */
    Entries edges(Filter filter) {
        Entries kept = new Entries();
        rows.forEachEntry(group, ownRows(firstKey(from), firstKey(to)), (_, subscriber, neighbour) -> {
            if (subscriber < neighbour || hubs.contains(neighbour)) {
                keep(Math.min(subscriber, neighbour), Math.max(subscriber, neighbour), filter, kept);
            }
        });
        for (long hub : hubsBetween(firstKey(from), firstKey(to))) {
            takeFromSmallerHubs(hub, filter, kept);
        }
        // Before the sweep has begun, a turn can make it miss nothing.
        for (long range : from == 0 ? new long[0] : group.row(Hubs.TURNED)) {
            takeWholeRows(Hubs.firstKeyOf(range), Hubs.firstKeyOf(range + 1), filter, kept);
        }
        kept.sort();
        return kept;
    }

    /** The notes of turns that this stretch has dealt with. */
    Entries turns() {
        Entries notes = new Entries();
        Arrays.stream(group.row(Hubs.TURNED)).forEach(range -> notes.add(sharding.key(Hubs.TURNED), range));
        return notes;
    }

    /** A hub's own group has every other hub's entry for it. */
    private void takeFromSmallerHubs(long hub, Filter filter, Entries kept) {
        Entries pairs = new Entries();
        Arrays.stream(hubs.numbers).filter(other -> other < hub).forEach(other -> keep(other, hub, filter, pairs));
        pairs.sort();
        Entries present = rows.select(group, pairs, true);
        kept.addAll(present, 0, present.size());
    }

    private void takeWholeRows(long first, long end, Filter filter, Entries kept) {
        Entries keys = ownRows(Math.max(first, firstKey(0)), Math.min(end, firstKey(Transfer.PLACES)));
        Arrays.stream(hubsBetween(first, end)).forEach(hub -> keys.add(sharding.key(hub), 1));
        keys.sort();
        rows.forEachEntry(group, keys, (_, subscriber, neighbour) -> {
            if (subscriber < neighbour) {
                keep(subscriber, neighbour, filter, kept);
            }
        });
    }

    private void keep(long smaller, long larger, Filter filter, Entries kept) {
        if (filter.keeps(smaller, larger)) {
            kept.add(sharding.key(smaller), larger);
        }
    }

    /** One entry for each row in a range of this group's keys, without the hubs and the rows that keep books. */
    private Entries ownRows(long from, long end) {
        LongList keys = new LongList();
        for (long first = from, last; first < end; first = last + 1) {
            last = Math.min(end, sharding.firstKey(sharding.shardOfKey(first) + 1)) - 1;
            Sweeper.appendKeys(group.shardOf(first), first, last, keys);
        }
        Entries sorted = new Entries(keys.size);
        Arrays.stream(keys.toArray())
                .filter(key -> sharding.number(key) <= Numbers.MAX && !hubs.contains(sharding.number(key)))
                .forEach(key -> sorted.add(key, 1));
        sorted.sort();
        return sorted;
    }

    private long[] hubsBetween(long firstKey, long endKey) {
        return Arrays.stream(hubs.numbers)
                .filter(hub -> sharding.key(hub) >= firstKey && sharding.key(hub) < endKey)
                .toArray();
    }

    private long firstKey(int place) {
        return Math.ceilDiv(
                ((long) group.index * Transfer.PLACES + place) << KEYS_A_PLACE_BITS, group.grouping.groups());
    }
}
