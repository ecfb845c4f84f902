package dev.tercet.kernel;

import java.util.Arrays;
import java.util.List;

/** One thread's edges between long rows: those it has set aside, and then its share of everyone's, by probed row. */
final class Heavy {
    static final int MAX_SHARE_EDGES = 1 << 16;

    private static final int CELLS_UNIT = 8;

    /** Pairs of the probed end's key, and the walked row's cells above its end's key. */
    final Bins aside = new Bins();
    /** The share in hand, as the keys of the probed and the walked end. */
    final Pairs ends = new Pairs();

    private final Pairs gathered = new Pairs();
    private long[] order = {};

    /** Some of the edges whose probed end is in one shard. */
    record Share(int shard, int from, int count) {}

    void setAside(long probedKey, long walkedKey, int cells) {
        aside.add(probedKey, (long) (cells / CELLS_UNIT) << Keys.BITS | walkedKey);
    }

    void take(List<Heavy> all, Share share) {
        gathered.clear();
        for (Heavy heavy : all) {
            heavy.aside.copyTo(gathered, share.shard());
        }
        if (order.length < share.count()) {
            order = new long[2 * share.count()];
        }
        for (int i = 0; i < share.count(); i++) {
            order[i] = (gathered.longs[2 * (share.from() + i)] & Keys.REST_MASK) * MAX_SHARE_EDGES + i;
        }
        Arrays.sort(order, 0, share.count());
        ends.clear();
        for (int edge = 0; edge < share.count(); edge++) {
            int at = gatheredAt(share, edge);
            ends.add(gathered.longs[at], gathered.longs[at + 1] & Keys.MASK);
        }
    }

    /**
     * How many cells will be walked against this edge's probed row, if the edge is the first to probe it, or else 0.
     */
    long probesFrom(Share share, int edge) {
        long key = ends.longs[2 * edge];
        if (edge > 0 && ends.longs[2 * edge - 2] == key) {
            return 0;
        }
        long units = 0;
        for (; edge < share.count() && ends.longs[2 * edge] == key; edge++) {
            units += gathered.longs[gatheredAt(share, edge) + 1] >>> Keys.BITS;
        }
        return units * CELLS_UNIT;
    }

    private int gatheredAt(Share share, int edge) {
        return 2 * (share.from() + (int) (order[edge] % MAX_SHARE_EDGES));
    }
}
