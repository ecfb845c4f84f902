package dev.tercet.tally;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The erasures that were done within one {@link WindowShard}'s epochs. An erased subscriber's surge starts again, so each
 * erasure has the sum of what the subscriber has closed in the window from its epoch on.
 */
final class Restarts {
    private final BitSet erased = new BitSet();

    /** By id, and then by the epoch of the erasure. */
    private final Map<Integer, NavigableMap<Long, Long>> sums = new HashMap<>();

    /** @param sign 1 as the block's epoch enters the window, -1 as it leaves */
    void add(Block block, long epoch, int sign) {
        for (int row = 0; !sums.isEmpty() && row < block.rows(); row++) {
            if (erased.get(block.id(row))) {
                long change = sign * block.closed(row);
                sumsOf(block.id(row)).headMap(epoch, false).replaceAll((_, sum) -> sum + change);
            }
        }
    }

    /** @param closedSince by id, in the window's epochs from this block's on */
    void begin(Block block, long epoch, IntToLongFunction closedSince) {
        for (int i = 0; i < block.erased(); i++) {
            int id = block.erasedId(i);
            erased.set(id);
            sumsOf(id).put(epoch, closedSince.applyAsLong(id));
        }
    }

    void end(Block block, long epoch) {
        for (int i = 0; i < block.erased(); i++) {
            int id = block.erasedId(i);
            sumsOf(id).remove(epoch);
            if (sumsOf(id).isEmpty()) {
                sums.remove(id);
                erased.clear(id);
            }
        }
    }

    IntStream erased() {
        return erased.stream();
    }

    /** How much of all that the subscriber has closed in the window counts. */
    long counted(int id, long closed) {
        return erased.get(id) ? sumsOf(id).lastEntry().getValue() : closed;
    }

    /** The epoch from which it counts, or 0 if all of it does. */
    long restart(int id, long closed) {
        return counted(id, closed) < closed ? sumsOf(id).lastKey() : 0;
    }

    private NavigableMap<Long, Long> sumsOf(int id) {
        return sums.computeIfAbsent(id, _ -> new TreeMap<>());
    }
}
