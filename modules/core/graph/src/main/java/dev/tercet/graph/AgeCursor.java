package dev.tercet.graph;

/** Walks through a delta of {@link Ages}, for a caller that visits entries in order. */
final class AgeCursor {
    private final Delta delta;
    private final LongList cells = new LongList();
    private final LongList scratch = new LongList();
    private long key = -1;
    private int next;

    AgeCursor(Delta delta) {
        this.delta = delta;
    }

    /** The bits in which the entry's age differs from the layers below. */
    int differenceAt(long nextKey, long neighbour) {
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
