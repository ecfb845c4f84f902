package dev.tercet.graph;

import dev.tercet.model.Numbers;
import dev.tercet.model.Transfer;
import java.util.Arrays;

/** One group's entries under the keys of some of a {@link Transfer}'s places, hubs' slices included. */
record Stretch(ShardGroup group, int from, int to) {
    private static final int KEYS_A_PLACE_BITS = Sharding.KEY_BITS - Transfer.PLACE_BITS;

    interface Filter {
        boolean keeps(long subscriber, long neighbour);
    }

    /** Sorted. */
    Entries entries(Filter filter) {
        Entries kept = new Entries();
        Rows rows = new Rows();
        LongList row = new LongList();
        Entries keys = keys();
        for (int start = 0, end; start < keys.size(); start = end) {
            end = rows.take(group, keys, start);
            rows.fetch();
            for (int index = 0; index < rows.size(); index++) {
                long key = rows.key(index);
                long subscriber = group.sharding.number(key);
                rows.read(index, row);
                for (int i = 0; i < row.size; i++) {
                    if (filter.keeps(subscriber, row.values[i])) {
                        kept.add(key, row.values[i]);
                    }
                }
            }
        }
        return kept;
    }

    /** One entry for each row, without the rows that keep books. */
    private Entries keys() {
        Sharding sharding = group.sharding;
        LongList keys = new LongList();
        long end = firstKey(to);
        for (long first = firstKey(from), last; first < end; first = last + 1) {
            last = Math.min(end, sharding.firstKey(sharding.shardOfKey(first) + 1)) - 1;
            Ages.appendKeys(group.shardOf(first), first, last, keys);
        }
        Arrays.stream(group.row(Hubs.LIST))
                .map(sharding::key)
                .filter(key -> placeOf(key) >= from && placeOf(key) < to)
                .forEach(keys::add);
        Entries sorted = new Entries(keys.size);
        Arrays.stream(keys.toArray())
                .filter(key -> sharding.number(key) <= Numbers.MAX)
                .forEach(key -> sorted.add(key, 1));
        sorted.sort();
        return sorted;
    }

    private long placeOf(long key) {
        return (key * group.grouping.groups() & Sharding.KEY_MASK) >>> KEYS_A_PLACE_BITS;
    }

    private long firstKey(int place) {
        return Math.ceilDiv(
                ((long) group.index * Transfer.PLACES + place) << KEYS_A_PLACE_BITS, group.grouping.groups());
    }
}
