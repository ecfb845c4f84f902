package dev.tercet.tally;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * How many triangles each subscriber of one shard closed in a window: two bytes by id, and a map for the few that need
 * more. Each page of ids has a ceiling, so that a ranking skips most pages unread.
 */
final class WindowShard {
    private static final char LARGE = Character.MAX_VALUE;
    private static final int PAGE_BITS = 7;

    private final Map<Integer, Long> large = new HashMap<>();
    private char[] small = {};
    private long[] ceilings = {};

    /** @param sign 1 as the block's epoch enters the window, -1 as it leaves */
    void add(Block block, int sign) {
        reserve(block.firstNewcomer() + block.newcomers());
        char[] counts = small;
        for (int row = 0; row < block.rows(); row++) {
            int id = block.id(row);
            long change = sign * block.closed(row);
            long closed = counts[id] + change;
            if (counts[id] == LARGE || closed >= LARGE) {
                closed = addLarge(id, change);
            } else {
                counts[id] = (char) closed;
            }
            if (closed > ceilings[id >>> PAGE_BITS]) {
                ceilings[id >>> PAGE_BITS] = closed;
            }
        }
    }

    /** @param best holds up to {@code limit} ranks, the worst at its head */
    void offer(Records records, PriorityQueue<Rank> best, int limit) {
        long needed = best.size() < limit ? 1 : best.peek().closed();
        for (int page = 0; page < ceilings.length; page++) {
            if (ceilings[page] < needed) {
                continue;
            }
            long highest = 0;
            for (int id = page << PAGE_BITS; id < (page + 1) << PAGE_BITS; id++) {
                long closed = small[id] == LARGE ? large.get(id) : small[id];
                highest = Math.max(highest, closed);
                if (closed >= needed) {
                    keep(new Rank(records.get(id, Records.NUMBER), closed), best, limit);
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

    private long addLarge(int id, long change) {
        long closed = change + (small[id] == LARGE ? large.get(id) : small[id]);
        small[id] = (char) Math.min(closed, LARGE);
        if (closed >= LARGE) {
            large.put(id, closed);
        } else {
            large.remove(id);
        }
        return closed;
    }

    private void reserve(int ids) {
        if (ids > small.length) {
            int pages = ((ids + ids / 8) >>> PAGE_BITS) + 1;
            small = Arrays.copyOf(small, pages << PAGE_BITS);
            ceilings = Arrays.copyOf(ceilings, pages);
        }
    }
}
