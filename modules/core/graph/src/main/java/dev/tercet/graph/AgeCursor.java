package dev.tercet.graph;

import org.jspecify.annotations.Nullable;

/** Walks through a delta of {@link Ages}, for a caller that visits entries in order. */
final class AgeCursor {
    private final Delta delta;
    private final LongList cells = new LongList();
    private final LongList scratch = new LongList();
    private long key = -1;
    private int next;
    private byte[] ages = {};

    AgeCursor(Delta delta) {
        this.delta = delta;
    }

    /**
     * The ages of a range of a row's neighbours, in the same places. Null if none of them can have one.
     *
     * @param stored the file's ages, as {@link ShardFile.RowVisitor} gets them
     */
    byte @Nullable [] of(long rowKey, long[] neighbours, int from, int to, LongList stored) {
        if (stored.size == 0 && delta.isEmpty()) {
            return null;
        }
        if (ages.length < to) {
            ages = new byte[2 * to];
        }
        for (int i = from, place = 0; i < to; i++) {
            while (place < stored.size && stored.values[place] >>> Ages.BITS < neighbours[i]) {
                place++;
            }
            boolean isStored = place < stored.size && stored.values[place] >>> Ages.BITS == neighbours[i];
            ages[i] = (byte) ((isStored ? stored.values[place] : Ages.NONE) ^ differenceAt(rowKey, neighbours[i]));
        }
        return ages;
    }

    /** The bits in which the entry's age differs from the layers below. */
    private int differenceAt(long nextKey, long neighbour) {
        if (nextKey != key) {
            key = nextKey;
            next = cells.size = 0;
            delta.overlay(delta.find(key), cells, scratch);
        }
        int difference = 0;
        for (; next < cells.size && cells.values[next] >>> Ages.BITS <= neighbour; next++) {
            difference ^= cells.values[next] >>> Ages.BITS == neighbour ? (int) cells.values[next] & Ages.MASK : 0;
        }
        return difference;
    }
}
