package dev.tercet.tally;

import dev.tercet.model.offheap.Cells;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * How many triangles each subscriber of one shard closed in a window: two bytes by id, and a map for the few that need
 * more. Each page of ids keeps an upper bound of its counts, so that a ranking skips most pages unread.
 */
final class WindowShard {
    private static final char LARGE = Character.MAX_VALUE;
    private static final int PAGE_BITS = 7;

    /** They never exceed the triangles closed. */
    interface Points {
        long of(int id, long closed);
    }

    private final Map<Integer, Long> large = new HashMap<>();
    private final Restarts restarts = new Restarts();
    private final Pool memory;
    private Cells small = Cells.EMPTY;
    private long[] ceilings = {};

    WindowShard(Pool memory) {
        this.memory = memory;
    }

    /** For an epoch that is later than all in the window. */
    void append(Block block, long epoch) {
        add(block, epoch, 1);
        restarts.begin(block, epoch, id -> block.closed(block.find(id)));
    }

    /** For an epoch that is earlier than all in the window. */
    void prepend(Block block, long epoch) {
        add(block, epoch, 1);
        restarts.begin(block, epoch, this::closed);
    }

    void remove(Block block, long epoch) {
        add(block, epoch, -1);
        restarts.end(block, epoch);
    }

    private void add(Block block, long epoch, int sign) {
        restarts.add(block, epoch, sign);
        reserve(block.idsAfter());
        // No branch here depends on a count, except for the rare large ones. So the cache misses overlap.
        for (int row = 0; row < block.rows(); row++) {
            int id = block.id(row);
            long change = sign * block.closed(row);
            char before = small.getChar(id);
            long closed = before + change;
            if (before == LARGE || closed >= LARGE) {
                closed = addLarge(id, change);
            } else {
                small.setChar(id, (char) closed);
            }
            if (sign > 0) {
                long excess = closed - ceilings[id >>> PAGE_BITS];
                ceilings[id >>> PAGE_BITS] += excess & ~(excess >> 63);
            }
        }
    }

    /** @param index of this shard */
    void offer(int index, Points score, Leaders leaders) {
        for (int page = 0; page < ceilings.length; page++) {
            if (ceilings[page] >= leaders.needed()) {
                ceilings[page] = offerPage(page, index, score, leaders);
            }
        }
    }

    /** Returns the page's highest count. */
    private long offerPage(int page, int index, Points score, Leaders leaders) {
        int highest = 0;
        long highestLarge = 0;
        int bar = (int) Math.min(leaders.needed(), LARGE);
        for (int id = page << PAGE_BITS; id < (page + 1) << PAGE_BITS; id++) {
            int count = small.getChar(id);
            highest = Math.max(highest, count);
            if (count >= bar) {
                long closed = closed(id);
                highestLarge = Math.max(highestLarge, closed);
                long points = score.of(id, restarts.counted(id, closed));
                if (points >= leaders.needed()) {
                    leaders.offer(index, id, points);
                }
            }
        }
        return Math.max(highest, highestLarge);
    }

    /** No later id has closed anything. */
    int ids() {
        return ceilings.length << PAGE_BITS;
    }

    /** What the subscriber has closed since its last erasure. */
    long counted(int id) {
        return id < ids() ? restarts.counted(id, closed(id)) : 0;
    }

    /** The ids of those whose erasure was done in the window. */
    IntStream erased() {
        return restarts.erased();
    }

    /** For one whose pool lasts longer than it does. */
    void free() {
        if (small.byteSize() > 0) {
            memory.free(small);
        }
    }

    /** As in a {@link Rank}. */
    long restart(int id) {
        return restarts.restart(id, closed(id));
    }

    private long closed(int id) {
        char closed = small.getChar(id);
        return closed == LARGE ? Objects.requireNonNull(large.get(id)) : closed;
    }

    private long addLarge(int id, long change) {
        long closed = change + closed(id);
        small.setChar(id, (char) Math.min(closed, LARGE));
        if (closed >= LARGE) {
            large.put(id, closed);
        } else {
            large.remove(id);
        }
        return closed;
    }

    private void reserve(int ids) {
        if (ids > (long) ceilings.length << PAGE_BITS) {
            int pages = ((ids + ids / 8) >>> PAGE_BITS) + 1;
            Cells larger =
                    memory.allocate((long) Character.BYTES * pages << PAGE_BITS).copyFrom(small);
            free();
            small = larger;
            ceilings = Arrays.copyOf(ceilings, pages);
        }
    }
}
