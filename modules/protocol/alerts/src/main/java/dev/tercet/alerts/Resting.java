package dev.tercet.alerts;

import dev.tercet.model.Numbers;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Remembers which groups have just been read, so that their many other edges need not lead to them again. A large network
 * has millions of such members, so each gets one slot of a table, and may lose it to another. That only costs a read.
 * The table holds no number.
 */
final class Resting {
    private static final int EDGES_PER_SLOT = 1_000;
    private static final int FEWEST_SLOTS = 1 << 12;

    /** 64 MB, from eight billion edges on. */
    private static final int MOST_SLOTS = 1 << 23;

    /** Of so many slots, a member takes the one whose rest ends first. */
    private static final int CHOICES = 4;

    private static final int GROUP_BITS = 16;

    /** Each has the stamp at which the rest ends, and below it some bits that tell the group. */
    private long[] slots = new long[FEWEST_SLOTS];

    /** Forgets all if the network has doubled. */
    void fit(long edges) {
        int wanted = Integer.highestOneBit(Math.clamp(edges / EDGES_PER_SLOT, FEWEST_SLOTS, MOST_SLOTS));
        if (wanted > slots.length) {
            slots = new long[wanted];
        }
    }

    void add(List<Long> members, long until) {
        long mark = until << GROUP_BITS | Numbers.hash(members.getFirst(), 1) >>> (Long.SIZE - GROUP_BITS);
        for (long member : members) {
            slots[
                    slotsOf(member)
                            .reduce((one, other) -> slots[one] <= slots[other] ? one : other)
                            .orElseThrow()] = mark;
        }
    }

    boolean has(Link.Ends edge, long stamp) {
        return slotsOf(edge.low())
                .anyMatch(one -> slots[one] >>> GROUP_BITS > stamp
                        && slotsOf(edge.high()).anyMatch(other -> slots[other] == slots[one]));
    }

    private IntStream slotsOf(long number) {
        int first = (int) Numbers.hash(number, 0) & (slots.length - CHOICES);
        return IntStream.range(first, first + CHOICES);
    }
}
