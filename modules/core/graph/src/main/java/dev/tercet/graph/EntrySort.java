package dev.tercet.graph;

/**
 * Sorts entries by key and then by neighbour. Keys are hashes, so dealing them into about as many buckets as there are
 * entries leaves almost nothing for an insertion sort to do. A crowded bucket is first dealt again in the same way.
 */
final class EntrySort {
    private static final int CROWDED = 24;
    /** Dealing into more buckets than this would miss the processor's cache each time. */
    private static final int MAX_BUCKETS = 1 << 16;

    private static final int BUCKETS_OF_LONG_LIST = 1 << 7;

    private final long[] keys;
    private final long[] neighbours;
    private final int[] order;
    private final long[] spareKeys;
    private final long[] spareNeighbours;
    private final int[] spareOrder;

    EntrySort(Entries entries) {
        keys = entries.keys.values;
        neighbours = entries.neighbours.values;
        order = new int[entries.size()];
        spareKeys = new long[order.length];
        spareNeighbours = new long[order.length];
        spareOrder = new int[order.length];
    }

    /** Returns where each entry came from. Equal ones keep their order. */
    int[] run() {
        for (int i = 0; i < order.length; i++) {
            order[i] = i;
        }
        if (order.length > CROWDED) {
            deal(keys, 0, order.length);
        }
        for (int i = 1; i < order.length; i++) {
            long key = keys[i];
            long neighbour = neighbours[i];
            int origin = order[i];
            int place = i;
            for (; place > 0 && 2 * (key - keys[place - 1]) + (neighbour - neighbours[place - 1] >> 63) < 0; place--) {
                keys[place] = keys[place - 1];
                neighbours[place] = neighbours[place - 1];
                order[place] = order[place - 1];
            }
            keys[place] = key;
            neighbours[place] = neighbour;
            order[place] = origin;
        }
        return order;
    }

    private void deal(long[] column, int from, int to) {
        long least = column[from];
        long greatest = least;
        for (int i = from; i < to; i++) {
            least = Math.min(least, column[i]);
            greatest = Math.max(greatest, column[i]);
        }
        if (least == greatest) {
            if (column == keys) {
                deal(neighbours, from, to);
            }
            return;
        }
        int most = to - from > MAX_BUCKETS ? BUCKETS_OF_LONG_LIST : 2 * (to - from);
        int shift = Long.SIZE - Long.numberOfLeadingZeros((greatest - least) / most);
        int[] ends = new int[(int) (greatest - least >>> shift) + 1];
        for (int i = from; i < to; i++) {
            ends[(int) (column[i] - least >>> shift)]++;
        }
        for (int bucket = 0, start = from; bucket < ends.length; bucket++) {
            start += ends[bucket];
            ends[bucket] = start - ends[bucket];
        }
        for (int i = from; i < to; i++) {
            int place = ends[(int) (column[i] - least >>> shift)]++;
            spareKeys[place] = keys[i];
            spareNeighbours[place] = neighbours[i];
            spareOrder[place] = order[i];
        }
        System.arraycopy(spareKeys, from, keys, from, to - from);
        System.arraycopy(spareNeighbours, from, neighbours, from, to - from);
        System.arraycopy(spareOrder, from, order, from, to - from);
        for (int bucket = 0, start = from; bucket < ends.length; start = ends[bucket++]) {
            if (ends[bucket] - start > CROWDED) {
                deal(keys, start, ends[bucket]);
            }
        }
    }
}
