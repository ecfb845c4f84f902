package dev.tercet.graph;

import java.util.List;

/**
 * Credits the triangles of the edges that came with a row.
 *
 * <p>A half-epoch counts as if its edges changed one at a time, in descending order of (smaller number, larger number).
 * In the row of x, the edges that change before x-y are exactly those to neighbours above y. So the edge x-y sees that
 * row as it was before the half-epoch, with the changes above y made. A new triangle is then credited by its least new
 * edge, and a lost one is debited by its greatest departing edge.
 */
final class Intersector {
    private final ShardGroup group;
    private final Entries changing;
    private final KeyIndex changingIndex;
    private final Prefetcher prefetcher;
    private final CreditSums sums;
    private final Probe probe = new Probe();
    private final long[] farEnds = new long[Pass.BATCH];
    private final Offer.Row[] farRows = new Offer.Row[Pass.BATCH];
    private final long[] nearEnds = new long[Pass.BATCH];
    private final long[] keys = new long[Pass.BATCH];
    private final int[] firstChanges = new int[Pass.BATCH];
    private int size;

    /** @param changing all of the group's changing entries, in both directions, sorted */
    Intersector(ShardGroup group, Entries changing, KeyIndex changingIndex, CreditSums sums) {
        this.group = group;
        this.changing = changing;
        this.changingIndex = changingIndex;
        prefetcher = new Prefetcher(group);
        this.sums = sums;
    }

    /** Takes the offers that have a row. */
    void addAll(List<Offer> received) {
        for (Offer offer : received) {
            Offer.Row row = offer.row();
            if (row != null) {
                for (long end : offer.others()) {
                    add(offer.subscriber(), row, end, group.grouping.sharding().key(end));
                }
            }
        }
    }

    /** Queues one edge, given the far end's row and the key of the near end's row or slice. */
    void add(long farEnd, Offer.Row farRow, long nearEnd, long nearKey) {
        group.shardOf(nearKey).stored().want(nearKey, farRow.before(), 0, farRow.before().length);
        farEnds[size] = farEnd;
        farRows[size] = farRow;
        nearEnds[size] = nearEnd;
        keys[size++] = nearKey;
        if (size == Pass.BATCH) {
            flush();
        }
    }

    void flush() {
        prefetcher.rows(keys, 0, size);
        // A loop of its own, so that its cache misses overlap.
        for (int i = 0; i < size; i++) {
            firstChanges[i] = changingIndex.lowerBound(keys[i]);
        }
        for (int i = 0; i < size; i++) {
            intersect(farEnds[i], farRows[i], nearEnds[i], keys[i], firstChanges[i]);
        }
        size = 0;
    }

    private void intersect(long farEnd, Offer.Row farRow, long nearEnd, long nearKey, int firstChange) {
        long[] farChanges = farRow.changing();
        int above = LongList.lowerBound(farChanges, 0, farChanges.length, nearEnd + 1);
        probe.numbers.setToDifference(farRow.before(), farRow.before().length, farChanges, above, farChanges.length);

        group.shardOf(nearKey).mark(nearKey, probe);
        long[] nearChanges = changing.neighbours.values;
        int to = changing.rowEnd(firstChange, nearKey);
        probe.flipListed(nearChanges, LongList.lowerBound(nearChanges, firstChange, to, farEnd + 1), to);

        probe.keepMarked();
        group.duty.creditTriangles(farEnd, nearEnd, probe.numbers, sums);
    }
}
