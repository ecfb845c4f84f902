package dev.tercet.graph;

import java.util.stream.Stream;

/**
 * Sends rows to where they are intersected. For an edge between two long rows, the lighter one travels: a row's
 * <em>weight</em> is its length before the half-epoch, plus its changes as far as they are known. A row that does not
 * fit in this round's messages waits for the next, which bounds the heap.
 */
final class Shipper {
    private final ShardGroup group;
    private final Sharding sharding;
    private final HalfEpoch half;
    private final Hubs hubs;
    private final Rows rows;
    private final Outbox outbox;
    private final LongList steady = new LongList();

    /** By group: the steady and the changing neighbours of a row that is being scattered. */
    private final LongList[] steadyShares;

    private final LongList[] changingShares;
    /** The edges for which this group still owes a row, each under that row's key. */
    private Entries owed = new Entries();
    /** How many of those the last round left over. They are sorted. */
    private int leftOver;
    /** The same for edges between hubs. A slice goes in pieces, since it may be of any length. */
    private final Entries owedSlices = new Entries();

    private int slicesShipped;
    /** The neighbour through which the next of those slices has been shipped. */
    private long sliceShippedThrough;

    Shipper(ShardGroup group, HalfEpoch half, Hubs hubs, Rows rows, Outbox outbox) {
        this.group = group;
        sharding = group.sharding;
        this.half = half;
        this.hubs = hubs;
        this.rows = rows;
        this.outbox = outbox;
        steadyShares = shares();
        changingShares = shares();
    }

    private LongList[] shares() {
        return Stream.generate(LongList::new)
                .limit(hubs.isEmpty() ? 0 : group.grouping.groups())
                .toArray(LongList[]::new);
    }

    /** Tells the other ends of a batch of the edges that this group has found to change. Their rows have been taken. */
    void offer(Entries found) {
        rows.fetch();
        for (int row = 0; row < rows.size(); row++) {
            long subscriber = sharding.number(rows.key(row));
            if (hubs.contains(subscriber)) {
                announceHubPairs(found, row, subscriber);
            } else {
                offerRow(found, row, subscriber);
            }
        }
    }

    /** @param mayAskBack only the first ask of an edge may be answered by another */
    void answer(Inbox inbox, Entries changing, boolean mayAskBack) {
        Entries asks = inbox.asks;
        if (!mayAskBack) {
            owed.addAll(asks, 0, asks.size());
            return;
        }
        for (int start = 0, end, changesFrom = 0; start < asks.size(); start = end) {
            end = rows.take(group, asks, start);
            rows.fetch();
            for (int row = 0; row < rows.size(); row++) {
                long key = rows.key(row);
                changesFrom = changing.rowStart(changesFrom, key);
                long weight = rows.degree(row) + changing.rowEnd(changesFrom) - changesFrom;
                hubs.note(sharding.number(key), weight);
                for (int ask = rows.from(row); ask < rows.to(row); ask++) {
                    if (inbox.weight(ask) < weight) {
                        outbox.ask(sharding.key(asks.neighbour(ask)), sharding.number(key), weight);
                    } else {
                        owed.add(key, asks.neighbour(ask));
                    }
                }
            }
        }
    }

    /**
     * For edges to hubs that were found only after the offers.
     *
     * @param found sorted, under the keys of the other ends
     * @param changing has them too
     */
    void oweToHubs(Entries found, Entries changing) {
        for (int start = 0, end, changesFrom = 0; start < found.size(); start = end) {
            end = rows.take(group, found, start);
            rows.fetch();
            for (int row = 0; row < rows.size(); row++) {
                changesFrom = changing.rowStart(changesFrom, rows.key(row));
                hubs.note(
                        sharding.number(rows.key(row)), rows.degree(row) + changing.rowEnd(changesFrom) - changesFrom);
            }
        }
        owed.addAll(found, 0, found.size());
    }

    /** For an edge between hubs. All of them come in the round of the offers. */
    void oweSlice(long key, long otherHub) {
        owedSlices.add(key, otherHub);
    }

    boolean owesAny() {
        return owed.size() > 0 || slicesShipped < owedSlices.size();
    }

    /** @param changing all of the group's changing entries, in both directions */
    void shipOwed(Entries changing) {
        if (owed.size() > leftOver) {
            owed.sort();
        }
        if (slicesShipped == 0 && sliceShippedThrough == 0 && owedSlices.size() > 0) {
            owedSlices.sort();
        }
        int shipped = 0;
        for (int changesFrom = 0; shipped < owed.size() && !outbox.isFull(); ) {
            rows.take(group, owed, shipped);
            rows.fetch();
            for (int row = 0; row < rows.size() && !outbox.isFull(); row++) {
                changesFrom = changing.rowStart(changesFrom, rows.key(row));
                ship(row, changing, changesFrom, changing.rowStart(changesFrom, rows.key(row) + 1));
                shipped = rows.to(row);
            }
        }
        owed = owed.copy(shipped, owed.size());
        leftOver = owed.size();
        while (slicesShipped < owedSlices.size() && !outbox.isFull()) {
            shipPiece(changing);
        }
        if (leftOver > 0 || slicesShipped < owedSlices.size()) {
            outbox.needRound();
        }
    }

    /** Each third corner lies in one piece, so the pieces' triangles add up to those of the slice. */
    private void shipPiece(Entries changing) {
        long key = owedSlices.key(slicesShipped);
        int end = owedSlices.rowEnd(slicesShipped);
        long after = sliceShippedThrough;
        long through = rows.take(group.shardOf(key), key).readExactPiece(0, after, group.grouping.piece(), steady);
        long[] changes = changing.neighbours.values;
        int rowEnd = changing.rowStart(0, key + 1);
        int from = LongList.firstAfter(changes, changing.rowStart(0, key), rowEnd, after);
        int to = LongList.firstAfter(changes, from, rowEnd, through);
        if (half.departures()) {
            steady.flip(changes, from, to);
        }
        outbox.pack(steady, changes, from, to);
        for (int i = slicesShipped; i < end; i++) {
            outbox.ship(group.index, sharding.key(owedSlices.neighbour(i)), sharding.number(key));
        }
        slicesShipped = through == Rows.END ? end : slicesShipped;
        sliceShippedThrough = through == Rows.END ? 0 : through;
    }

    private void announceHubPairs(Entries found, int row, long hub) {
        for (int i = rows.from(row); i < rows.to(row); i++) {
            long otherKey = sharding.key(found.neighbour(i));
            outbox.add(group.grouping.groupOf(hub), otherKey, hub, Message.ENTRY);
            outbox.announce(otherKey, hub, Message.HUB_PAIR);
        }
    }

    private void offerRow(Entries found, int row, long subscriber) {
        int from = rows.from(row);
        int to = rows.to(row);
        long weight = rows.degree(row) + to - from;
        hubs.note(subscriber, weight);
        boolean isLong = weight > group.grouping.longRow();
        boolean packed = !isLong && !outbox.isFull();
        if (packed) {
            readSteady(row, found, from, to);
            // An edge never sees itself, so a row's only change need not travel.
            outbox.pack(steady, found.neighbours.values, from, to - from > 1 ? to : from);
        }
        for (int i = from; i < to; i++) {
            long other = found.neighbour(i);
            long otherKey = sharding.key(other);
            if (hubs.contains(other)) {
                // The hub may be the smaller end, and then the edge sees changes that are not known here yet.
                postpone(group.index, rows.key(row), subscriber, other);
            } else if (packed) {
                outbox.ship(group.grouping.groupOfKey(otherKey), otherKey, subscriber);
            } else if (isLong) {
                outbox.ask(otherKey, subscriber, weight);
            } else {
                postpone(group.grouping.groupOfKey(otherKey), rows.key(row), subscriber, other);
            }
        }
    }

    private void postpone(int holder, long key, long subscriber, long other) {
        outbox.add(holder, sharding.key(other), subscriber, Message.ENTRY);
        outbox.needRound();
        owed.add(key, other);
    }

    private void ship(int row, Entries changing, int changesFrom, int changesTo) {
        long subscriber = sharding.number(rows.key(row));
        readSteady(row, changing, changesFrom, changesTo);
        boolean packed = false;
        boolean toHubs = false;
        for (int i = rows.from(row); i < rows.to(row); i++) {
            long otherKey = sharding.key(owed.neighbour(i));
            if (hubs.contains(owed.neighbour(i))) {
                toHubs = true;
                continue;
            }
            if (!packed) {
                outbox.pack(steady, changing.neighbours.values, changesFrom, changesTo);
                packed = true;
            }
            outbox.ship(group.grouping.groupOfKey(otherKey), otherKey, subscriber);
        }
        if (toHubs) {
            scatter(row, subscriber, changing, changesFrom, changesTo);
        }
    }

    /** Sends each group those of the row's neighbours that its slices of the hubs could have. */
    private void scatter(int row, long subscriber, Entries changing, int changesFrom, int changesTo) {
        for (int i = 0; i < steady.size; i++) {
            steadyShares[group.grouping.groupOf(steady.values[i])].add(steady.values[i]);
        }
        for (int i = changesFrom; i < changesTo; i++) {
            changingShares[group.grouping.groupOf(changing.neighbour(i))].add(changing.neighbour(i));
        }
        for (int receiver = 0; receiver < steadyShares.length; receiver++) {
            LongList stays = steadyShares[receiver];
            LongList changes = changingShares[receiver];
            if (stays.size + changes.size == 0) {
                continue;
            }
            outbox.pack(stays, changes.values, 0, changes.size);
            stays.size = changes.size = 0;
            for (int i = rows.from(row); i < rows.to(row); i++) {
                if (hubs.contains(owed.neighbour(i))) {
                    outbox.ship(receiver, sharding.key(owed.neighbour(i)), subscriber);
                }
            }
        }
    }

    private void readSteady(int row, Entries changes, int from, int to) {
        rows.read(row, steady);
        if (half.departures()) {
            steady.flip(changes.neighbours.values, from, to);
        }
    }
}
