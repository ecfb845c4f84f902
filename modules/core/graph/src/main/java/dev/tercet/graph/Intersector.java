package dev.tercet.graph;

import org.jspecify.annotations.Nullable;

/**
 * Credits the triangles of the edges that came with a row.
 *
 * <p>A half-epoch counts as if its edges changed one at a time, in descending order of (smaller number, larger number).
 * In the row of x, the edges that change before x-y are exactly those to neighbours above y. So the edge x-y sees that
 * row as it was before the half-epoch, with the changes above y made. A new triangle is then credited by its least new
 * edge, and a lost one is debited by its greatest departing edge.
 */
final class Intersector {
    /** Searching a row for a number costs about as much as reading this many of its numbers into a set. */
    private static final int NUMBERS_PER_SEARCH = 8;
    /** A longer row is always searched where it lies, which bounds the heap. */
    private static final int MAX_SET = 1 << 18;

    /** Making a set of one row costs about as much as reading this many of its numbers again for another offer. */
    private static final int NUMBERS_PER_SET = 32;

    /** A longer far row is worth a set of its near row, by which it is sifted as it is unpacked. */
    private static final int SHORT_FAR_ROW = 32;

    private static final int OFFERS_AT_ONCE = 64;
    private static final int NUMBERS_AT_ONCE = 1024;

    private final ShardGroup group;
    private final HalfEpoch half;
    private final Hubs hubs;
    private final Rows rows;
    private final Entries changing;
    private final CreditSums sums;
    private final ClueFinder clues;
    private final RowSet nearRow;
    private final Sieve sieve;
    private final RowPairs pairs;
    private final int[] rowOfPair = new int[RowPairs.MOST_PAIRS];
    private final long[] farEndOfPair = new long[RowPairs.MOST_PAIRS];
    private final LongList scratch = new LongList();
    private final LongList farRow = new LongList();
    private final int[] farRowStarts = new int[OFFERS_AT_ONCE + 1];
    private int changesFrom;
    private int changesTo;

    /** @param changing all of the group's changing entries, in both directions, sorted */
    Intersector(
            ShardGroup group,
            HalfEpoch half,
            Hubs hubs,
            Rows rows,
            Entries changing,
            CreditSums sums,
            ClueFinder clues) {
        this.group = group;
        this.half = half;
        this.hubs = hubs;
        this.rows = rows;
        this.changing = changing;
        this.sums = sums;
        this.clues = clues;
        nearRow = new RowSet(group.sharding.multiplier());
        pairs = new RowPairs(nearRow);
        sieve = new Sieve(group.sharding.multiplier());
    }

    void run(Inbox inbox) {
        for (int start = 0, end; start < inbox.offers.size(); start = end) {
            end = rows.takeForSearch(group, inbox.offers, start, offer -> {
                inbox.readRow(offer, farRow, scratch);
                return farRow;
            });
            rows.fetch();
            inbox.prefetchRows(start, Math.min(end, start + 8 * Rows.BATCH));
            for (int row = 0; row < rows.size(); row++) {
                changesFrom = changing.rowStart(changesTo, rows.key(row));
                changesTo = changing.rowStart(changesFrom, rows.key(row) + 1);
                intersect(inbox, row);
            }
            creditPairs();
        }
    }

    private void intersect(Inbox inbox, int row) {
        long nearEnd = group.sharding.number(rows.key(row));
        long degree = rows.degree(row);
        long weight = degree + changesTo - changesFrom;
        hubs.note(nearEnd, weight);
        long searches = 0;
        // Each far row's size costs a cache miss, so it counts only as far as the choice needs.
        for (int offer = rows.from(row); offer < rows.to(row) && searches < weight && weight <= MAX_SET; offer++) {
            searches += inbox.steadySize(offer) + NUMBERS_PER_SEARCH;
        }
        if (weight > Math.min(MAX_SET, NUMBERS_PER_SEARCH * searches)) {
            searchInPlace(inbox, row, nearEnd);
        } else if (arePairs(inbox, row, weight)) {
            for (int offer = rows.from(row); offer < rows.to(row); offer++) {
                addPair(inbox, offer, row, nearEnd, degree);
            }
        } else {
            takeNearRow(inbox, row, degree, searches);
            matchInSet(inbox, row, nearEnd);
        }
    }

    private boolean arePairs(Inbox inbox, int row, long weight) {
        if (weight * (rows.to(row) - rows.from(row) - 1) > NUMBERS_PER_SET) {
            return false;
        }
        for (int offer = rows.from(row); offer < rows.to(row); offer++) {
            if (inbox.steadySize(offer) > SHORT_FAR_ROW) {
                return false;
            }
        }
        return true;
    }

    private void addPair(Inbox inbox, int offer, int row, long nearEnd, long degree) {
        long farEnd = inbox.offers.neighbour(offer);
        appendFarRow(inbox, offer, nearEnd, null, pairs.firsts);
        long endWithoutRepeats = pairs.seconds.size + degree;
        rows.appendLayers(row, pairs.seconds);
        for (int change = changesTo - 1; change >= changesFrom && changing.neighbour(change) > farEnd; change--) {
            pairs.seconds.add(changing.neighbour(change));
            endWithoutRepeats += half.sign();
        }
        rowOfPair[pairs.size()] = row;
        farEndOfPair[pairs.size()] = farEnd;
        pairs.endPair(pairs.seconds.size != endWithoutRepeats);
        if (pairs.isFull()) {
            creditPairs();
        }
    }

    private void creditPairs() {
        pairs.intersect((pair, shared) -> {
            int row = rowOfPair[pair];
            credit(row, group.sharding.number(rows.key(row)), farEndOfPair[pair], shared);
        });
    }

    /** @param farNumbers about how many all its far rows have, or any count beyond its degree */
    private void takeNearRow(Inbox inbox, int row, long degree, long farNumbers) {
        LongList near = nearRow.begin();
        int first = near.size;
        rows.appendLayers(row, near);
        if (near.size - first != degree) {
            // Some layer removes neighbours. Otherwise no merge is needed, since a set has no order.
            rows.read(row, scratch);
            near.size = first;
            near.addAll(scratch.values, 0, scratch.size);
        }
        // The set of a shorter row stays in the processor's first cache, so sifting would not pay.
        if (degree > Math.max(2 * farNumbers, group.grouping.longRow() / 4)) {
            fillSieve(inbox, row, (int) farNumbers);
            sieve.sift(near, first);
        }
        nearRow.fill(changesTo - changesFrom);
    }

    /** With all the far rows. Few other neighbours of the near row then pass it. */
    private void fillSieve(Inbox inbox, int row, int farNumbers) {
        sieve.clear(farNumbers);
        for (int offer = rows.from(row); offer < rows.to(row); offer++) {
            inbox.readRow(offer, farRow, scratch);
            sieve.addAll(farRow);
            sieve.addAll(scratch);
        }
    }

    /** Takes the edges from the greatest far end down, and makes the near row's changes as it passes them. */
    private void matchInSet(Inbox inbox, int row, long nearEnd) {
        int unchanged = changesTo;
        for (int offer = rows.to(row) - 1; offer >= rows.from(row); offer--) {
            if ((offer - rows.from(row)) % OFFERS_AT_ONCE == OFFERS_AT_ONCE - 1) {
                inbox.prefetchRows(offer + 1 - OFFERS_AT_ONCE, offer + 1);
            }
            long farEnd = inbox.offers.neighbour(offer);
            while (unchanged > changesFrom && changing.neighbour(unchanged - 1) > farEnd) {
                nearRow.flip(changing.neighbour(--unchanged));
            }
            farRow.size = 0;
            Sought sought = group.duty.soughtIn(nearRow, farEnd, nearEnd, !clues.isLooking());
            appendFarRow(inbox, offer, nearEnd, sought, farRow);
            nearRow.keepPresent(farRow);
            credit(row, nearEnd, farEnd, farRow);
        }
    }

    /** A hub gets many short rows, so they are searched for together, and their cache misses overlap. */
    private void searchInPlace(Inbox inbox, int row, long nearEnd) {
        Probe probe = rows.probe;
        for (int first = rows.from(row), end; first < rows.to(row); first = end) {
            inbox.prefetchRows(first, Math.min(rows.to(row), first + OFFERS_AT_ONCE));
            probe.numbers.size = 0;
            end = first;
            do {
                readFarRow(inbox, end++, nearEnd);
                probe.numbers.addAll(farRow.values, 0, farRow.size);
                farRowStarts[end - first] = probe.numbers.size;
            } while (end < rows.to(row) && end - first < OFFERS_AT_ONCE && probe.numbers.size < NUMBERS_AT_ONCE);
            rows.markPresent(row, farRowStarts, end - first);
            for (int offer = first; offer < end; offer++) {
                takeMarked(inbox.offers.neighbour(offer), farRowStarts[offer - first], farRowStarts[offer - first + 1]);
                credit(row, nearEnd, inbox.offers.neighbour(offer), farRow);
            }
        }
    }

    /** For the range of the probe's numbers that is the far end's row. */
    private void takeMarked(long farEnd, int from, int to) {
        long[] changes = changing.neighbours.values;
        int above = LongList.lowerBound(changes, changesFrom, changesTo, farEnd + 1);
        rows.probe.flipListed(from, to, changes, above, changesTo);
        rows.probe.copyMarked(from, to, farRow);
    }

    private void credit(int row, long nearEnd, long farEnd, LongList shared) {
        clues.look(rows, row, nearEnd, farEnd, shared);
        group.duty.creditTriangles(farEnd, nearEnd, shared, sums);
    }

    /** As the edge sees it, in any order. Numbers that are not sought may be left out. */
    private void appendFarRow(Inbox inbox, int offer, long nearEnd, @Nullable Sought sought, LongList list) {
        inbox.appendRow(offer, sought, list, scratch);
        if (scratch.size > 0) {
            keepSeen(scratch, nearEnd);
            if (sought != null) {
                sought.nearRow().keepLikely(scratch, 0);
            }
            list.addAll(scratch.values, 0, scratch.size);
        }
    }

    /** As the edge sees it, ascending. */
    private void readFarRow(Inbox inbox, int offer, long nearEnd) {
        inbox.readRow(offer, farRow, scratch);
        if (scratch.size > 0) {
            keepSeen(scratch, nearEnd);
            farRow.flip(scratch.values, 0, scratch.size);
        }
    }

    /** Of a far row's changing neighbours, the edge sees those that have arrived already, or have not departed yet. */
    private void keepSeen(LongList farChanges, long nearEnd) {
        farChanges.keepBetween(half.departures() ? 0 : nearEnd, half.departures() ? nearEnd : Rows.END);
    }
}
