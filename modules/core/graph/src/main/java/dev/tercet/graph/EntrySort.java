package dev.tercet.graph;

/**
 * Sorts entries by key and then by neighbour. Keys are hashes, so their leading bits alone nearly put them in order. Those
 * bits share a word with the entry's place, the words take a radix sort, and the entries then move once. That leaves almost
 * nothing for an insertion sort to do. A crowd with the same leading bits is first sorted again in the same way.
 */
final class EntrySort {
    private static final int CROWDED = 24;

    /** With more, the places to which a pass writes would not all stay in the processor's cache. */
    private static final int MAX_DIGIT_BITS = 11;

    /** So many more bits are sorted than would tell the entries apart if they were evenly spaced. */
    private static final int SPARE_BITS = 3;

    private final long[] keys;
    private final long[] neighbours;
    private final int[] order;

    EntrySort(Entries entries) {
        keys = entries.keys.values;
        neighbours = entries.neighbours.values;
        order = new int[entries.size()];
    }

    /** Returns where each entry came from. Equal ones keep their order. */
    int[] run() {
        for (int i = 0; i < order.length; i++) {
            order[i] = i;
        }
        if (order.length > CROWDED) {
            deal(keys, 0, order.length, new long[order.length], new long[order.length]);
        }
        insert();
        return order;
    }

    private void insert() {
        for (int i = 1; i < order.length; i++) {
            long key = keys[i];
            long neighbour = neighbours[i];
            if (isBefore(key, neighbour, i - 1)) {
                int origin = order[i];
                int place = i;
                do {
                    keys[place] = keys[place - 1];
                    neighbours[place] = neighbours[place - 1];
                    order[place] = order[place - 1];
                } while (--place > 0 && isBefore(key, neighbour, place - 1));
                keys[place] = key;
                neighbours[place] = neighbour;
                order[place] = origin;
            }
        }
    }

    private boolean isBefore(long key, long neighbour, int other) {
        return 2 * (key - keys[other]) + (neighbour - neighbours[other] >> 63) < 0;
    }

    /** Uses only the same range of the two spare arrays. */
    private void deal(long[] column, int from, int to, long[] words, long[] spare) {
        long least = column[from];
        long greatest = least;
        for (int i = from; i < to; i++) {
            least = Math.min(least, column[i]);
            greatest = Math.max(greatest, column[i]);
        }
        if (least == greatest) {
            if (column == keys) {
                deal(neighbours, from, to, words, spare);
            }
            return;
        }
        int wanted = Math.min(Integer.SIZE - 2, Wire.bitsOf(to - from) + SPARE_BITS);
        int passes = Math.ceilDiv(wanted, MAX_DIGIT_BITS);
        int digitBits = Math.ceilDiv(wanted, passes);
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(greatest - least) - wanted);
        for (int i = from; i < to; i++) {
            words[i] = column[i] - least >>> shift << Integer.SIZE | i;
        }
        long[] sorted = words;
        long[] other = spare;
        for (int pass = 0; pass < passes; pass++) {
            dealByDigit(sorted, other, from, to, Integer.SIZE + pass * digitBits, digitBits);
            long[] dealt = other;
            other = sorted;
            sorted = dealt;
        }
        follow(sorted, other, from, to);
        dealCrowds(sorted, other, from, to);
    }

    private static void dealByDigit(long[] words, long[] into, int from, int to, int shift, int bits) {
        int[] places = new int[1 << bits];
        int mask = places.length - 1;
        for (int i = from; i < to; i++) {
            places[(int) (words[i] >>> shift) & mask]++;
        }
        for (int digit = 0, start = from; digit < places.length; digit++) {
            int count = places[digit];
            places[digit] = start;
            start += count;
        }
        for (int i = from; i < to; i++) {
            into[places[(int) (words[i] >>> shift) & mask]++] = words[i];
        }
    }

    /** Puts the entries in the order of the words. */
    private void follow(long[] words, long[] spare, int from, int to) {
        gather(keys, words, spare, from, to);
        gather(neighbours, words, spare, from, to);
        if (to - from == order.length) {
            // A crowd is never all, since the least and the greatest differ in their leading bits.
            for (int i = from; i < to; i++) {
                order[i] = (int) words[i];
            }
            return;
        }
        for (int i = from; i < to; i++) {
            spare[i] = order[(int) words[i]];
        }
        for (int i = from; i < to; i++) {
            order[i] = (int) spare[i];
        }
    }

    private static void gather(long[] column, long[] words, long[] spare, int from, int to) {
        for (int i = from; i < to; i++) {
            spare[i] = column[(int) words[i]];
        }
        System.arraycopy(spare, from, column, from, to - from);
    }

    private void dealCrowds(long[] words, long[] spare, int from, int to) {
        for (int start = from; start + CROWDED < to; start++) {
            long leading = words[start] >>> Integer.SIZE;
            if (words[start + CROWDED] >>> Integer.SIZE == leading) {
                int end = start + CROWDED;
                while (end < to && words[end] >>> Integer.SIZE == leading) {
                    end++;
                }
                deal(keys, start, end, words, spare);
                start = end - 1;
            }
        }
    }
}
