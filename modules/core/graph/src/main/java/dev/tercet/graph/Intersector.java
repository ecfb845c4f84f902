package dev.tercet.graph;

import java.util.List;
import java.util.Objects;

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
    private final Offer[] offers = new Offer[Pass.BATCH];
    private final long[] ends = new long[Pass.BATCH];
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

    void run(List<Offer> received) {
        for (Offer offer : received) {
            Offer.Row row = offer.row();
            if (row != null) {
                for (long end : offer.others()) {
                    enqueue(offer, row, end);
                }
            }
        }
        flush();
    }

    private void enqueue(Offer offer, Offer.Row row, long end) {
        long key = group.grouping.sharding().key(end);
        group.shardOf(key).stored().want(key, row.before(), 0, row.before().length);
        offers[size] = offer;
        ends[size] = end;
        keys[size++] = key;
        if (size == Pass.BATCH) {
            flush();
        }
    }

    private void flush() {
        prefetcher.rows(keys, 0, size);
        // A loop of its own, so that its cache misses overlap.
        for (int i = 0; i < size; i++) {
            firstChanges[i] = changingIndex.lowerBound(keys[i]);
        }
        for (int i = 0; i < size; i++) {
            intersect(offers[i].subscriber(), Objects.requireNonNull(offers[i].row()), ends[i], keys[i], firstChanges[i]);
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
