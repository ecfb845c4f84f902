package dev.tercet.graph;

/** Brings the pages of some rows into the caches, as far as those have room for pages that nobody has used yet. */
public final class RowFetch implements Errand {
    /** As a neighbour, it stands for the first pages of its row. Any other stands for its own page. */
    static final long START = 1;

    private static final int PIECE_ROWS = 128;

    private final Entries wanted;
    private int next;

    RowFetch(Entries wanted) {
        this.wanted = wanted;
    }

    /** @param keys from {@link Forecast#rowsOf}, at any group. Wrong ones only cost reads. */
    public static RowFetch of(long[] keys) {
        Entries wanted = new Entries(keys.length);
        for (long key : keys) {
            wanted.add(key & Sharding.KEY_MASK, START);
        }
        return new RowFetch(wanted);
    }

    @Override
    public boolean advance(ShardGroup group) {
        if (next == 0) {
            wanted.sort();
        }
        int from = next;
        next = group.endInCache(wanted, from, PIECE_ROWS);
        if (next > from) {
            group.shardOf(wanted.key(from)).cache().readEarly(() -> {
                for (int i = from; i < next; i++) {
                    want(group.shardOf(wanted.key(i)).stored(), wanted.key(i), wanted.neighbour(i));
                }
            });
        }
        return next < wanted.size();
    }

    private static void want(FileRows file, long key, long neighbour) {
        if (neighbour == START) {
            file.wantAhead(key, Rows.SHORT_ROW_PAGES);
        } else {
            file.want(file.fences.pageOf(key, file.pageBefore(key), neighbour));
        }
    }
}
