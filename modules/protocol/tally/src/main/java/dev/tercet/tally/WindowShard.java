package dev.tercet.tally;

import dev.tercet.model.offheap.Cells;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/**
 * How many triangles each subscriber of one shard closed in a window: two bytes by id, and a map for the few that need
 * more. Each page of ids keeps an upper bound of its counts, so that a ranking skips most pages unread.
 */
final class WindowShard {
    private static final char LARGE = Character.MAX_VALUE;
    private static final int PAGE_BITS = 7;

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

    /** @param best holds up to {@code limit} ranks, the worst at its head */
    void offer(Shard shard, long since, Score score, PriorityQueue<Rank> best, int limit) {
        long needed = best.size() < limit ? 1 : best.peek().closed();
        for (int page = 0; page < ceilings.length; page++) {
            if (ceilings[page] < needed) {
                continue;
            }
            long highest = 0;
            for (int id = page << PAGE_BITS; id < (page + 1) << PAGE_BITS; id++) {
                long closed = closed(id);
                highest = Math.max(highest, closed);
                long points = closed >= needed ? score.of(restarts.counted(id, closed), shard.records(), id) : 0;
                if (points >= needed) {
                    keep(new Rank(shard.owner(id, since), points, restarts.restart(id, closed)), best, limit);
                    needed = best.size() < limit ? 1 : best.peek().closed();
                }
            }
            ceilings[page] = highest;
        }
    }

    private static void keep(Rank rank, PriorityQueue<Rank> best, int limit) {
        if (best.size() < limit) {
            best.add(rank);
        } else if (rank.compareTo(best.peek()) < 0) {
            best.poll();
            best.add(rank);
        }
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
            Cells old = small;
            small = memory.allocate((long) Character.BYTES * pages << PAGE_BITS).copyFrom(old);
            if (old.byteSize() > 0) {
                memory.free(old);
            }
            ceilings = Arrays.copyOf(ceilings, pages);
        }
    }
}
