package dev.tercet.graph;

import java.util.Arrays;

/** Who is one of the {@link Hubs}, as a group's shards stood when this was made. */
final class HubList {
    /** Ascending. */
    final long[] numbers;

    private final Grouping grouping;
    private final long multiplier;
    /** A bit for each hub, by hash, so that few other numbers have to be searched for. */
    private final long[] filter;

    HubList(ShardGroup group) {
        numbers = group.row(Hubs.LIST);
        grouping = group.grouping;
        multiplier = group.sharding.multiplier();
        filter = new long[2 * Integer.highestOneBit(numbers.length + 1)];
        for (long hub : numbers) {
            int bit = bit(hub);
            filter[bit >>> 6] |= 1L << bit;
        }
    }

    boolean isEmpty() {
        return numbers.length == 0;
    }

    boolean contains(long number) {
        if (numbers.length == 0) {
            return false;
        }
        int bit = bit(number);
        return (filter[bit >>> 6] >>> bit & 1) != 0 && Arrays.binarySearch(numbers, number) >= 0;
    }

    /** The group that has the subscriber's entry for this neighbour. */
    int holder(long subscriber, long neighbour) {
        return grouping.groupOf(contains(subscriber) ? neighbour : subscriber);
    }

    private int bit(long number) {
        return (int) Math.unsignedMultiplyHigh(number * multiplier, (long) Long.SIZE * filter.length);
    }
}
