package dev.tercet.graph;

import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.function.LongFunction;

/**
 * The subscribers whose rows are sliced, as one pass knows and changes them. Each group has the <em>slice</em> of a
 * hub's row that lists its own subscribers, under the hub's key, and credits the triangles whose third corner is one of
 * them. So a hub's work is spread evenly, and its row never travels.
 *
 * <p>Who is a hub follows from the records alone. A pass that meets a row beyond the limit lists it as due. The next
 * pass counts as before, and then <em>turns</em> it: its entries move to their new groups, and every group changes its
 * list of hubs. A hub that has shrunk turns back in the same way. Both lists are rows under numbers that no subscriber
 * can have, so all of this is logged, followed, rewritten and undone like any other change.
 */
final class Hubs {
    /** Every group has the whole list. */
    static final long LIST = Numbers.MAX + 1;
    /** Every group lists those of its own subscribers that are due to turn. */
    static final long DUE = Numbers.MAX + 2;
    /**
     * While a transfer sweeps the duty, every group lists the ranges of keys in which a subscriber has turned since the
     * last {@link Stretch}. It lists no numbers, because a transfer that is called off leaves the row as it is.
     */
    static final long TURNED = Numbers.MAX + 3;
    /** Such a range has millions of possible numbers, and the rows of few subscribers. */
    private static final int KEYS_A_RANGE_BITS = 26;
    /** For each group. A row that turns is on the heap meanwhile. */
    private static final int MAX_TURNS = 4;
    /** The gap between the two limits keeps a row from turning back and forth. */
    private static final int SHRUNK_TO_ONE_IN = 4;

    private final ShardGroup group;
    private final Sharding sharding;
    private final Rows rows;
    private final HubList hubs;
    private final long[] due;
    private final long hubRow;
    private final LongList noted = new LongList();

    /** The entries that move between groups because of turns. */
    final Parcel movedIn = new Parcel();

    final Parcel movedOut = new Parcel();

    /** The entries that the lists gain and lose. */
    final Entries gained = new Entries();

    final Entries lost = new Entries();

    Hubs(ShardGroup group, HalfEpoch half, Rows rows) {
        this.group = group;
        sharding = group.sharding;
        this.rows = rows;
        hubs = new HubList(group);
        due = read(DUE).toArray();
        hubRow = half.departures() ? Long.MAX_VALUE : group.grouping.hubRow();
    }

    boolean isEmpty() {
        return hubs.isEmpty();
    }

    boolean contains(long number) {
        return hubs.contains(number);
    }

    /** Each row that grows must be shown here. Only this and {@link #contains} may be called by several threads. */
    void note(long subscriber, long weight) {
        if (weight > hubRow && !contains(subscriber)) {
            synchronized (noted) {
                noted.add(subscriber);
            }
        }
    }

    /** For an edge between hubs, each group ships the shorter of its two slices to itself. Puts that one's key first. */
    Entries shorterFirst(Entries pairs) {
        Entries turned = new Entries(pairs.size());
        for (int pair = 0; pair < pairs.size(); pair++) {
            long key = pairs.key(pair);
            long otherKey = sharding.key(pairs.neighbour(pair));
            if (degree(key) <= degree(otherKey)) {
                turned.add(key, pairs.neighbour(pair));
            } else {
                turned.add(otherKey, sharding.number(key));
            }
        }
        return turned;
    }

    /** For sorted entries that arrive outside a pass. Returns what the list of those that are due gains. */
    Entries dueAfter(Entries arriving) {
        for (int start = 0, end; start < arriving.size(); start = end) {
            end = rows.take(group, arriving, start);
            rows.fetch();
            for (int row = 0; row < rows.size(); row++) {
                note(sharding.number(rows.key(row)), rows.degree(row) + rows.to(row) - rows.from(row));
            }
        }
        finish();
        return gained;
    }

    static long firstKeyOf(long range) {
        return (range - 1) << KEYS_A_RANGE_BITS;
    }

    /** A hub's own group judges it by its slice, which is a fair sample of the row. */
    void noteDepartures(LongFunction<Entries> departingByKey) {
        for (long hub : hubs.numbers) {
            long key = sharding.key(hub);
            if (group.owns(key)) {
                long left = degree(key) - departingByKey.apply(key).row(key).length;
                if (left * group.grouping.groups() * SHRUNK_TO_ONE_IN <= group.grouping.hubRow()) {
                    noted.add(hub);
                }
            }
        }
    }

    void announceTurns(Outbox outbox) {
        for (int i = 0; i < Math.min(due.length, MAX_TURNS); i++) {
            outbox.announce(sharding.key(due[i]), due[i], Message.TURN);
            lost.add(sharding.key(DUE), due[i]);
        }
    }

    /** Sends away the entries that will belong to other groups, as they stand after the half-epoch. */
    void turn(Entries turns, Entries changing, Valuation valuation, Renewals renewals, Outbox outbox) {
        for (int turn = 0; turn < turns.size(); turn++) {
            long key = turns.key(turn);
            long subscriber = turns.neighbour(turn);
            boolean wasHub = contains(subscriber);
            (wasHub ? lost : gained).add(sharding.key(LIST), subscriber);
            noteForSweep(key);
            // The only group's slice is the whole row, so nothing moves.
            LongList row = group.grouping.groups() == 1 ? new LongList() : read(subscriber);
            long[] changes = changing.row(key);
            row.flip(changes, 0, changes.length);
            Entries moving = new Entries();
            for (int i = 0; i < row.size; i++) {
                if (group.grouping.groupOf(wasHub ? subscriber : row.values[i]) != group.index) {
                    moving.add(key, row.values[i]);
                }
            }
            // A change that is still in the row is an arrival.
            long[] values = valuation.ofMoving(group, rows, moving, changes);
            renewals.update(moving, values);
            for (int i = 0; i < moving.size(); i++) {
                int holder = group.grouping.groupOf(wasHub ? subscriber : moving.neighbour(i));
                movedOut.add(key, moving.neighbour(i), values[i]);
                outbox.add(holder, key, moving.neighbour(i), Message.MOVE);
                if (values[i] != Value.NONE) {
                    outbox.add(holder, key, values[i], Message.VALUE);
                }
            }
        }
    }

    /** Completes {@link #gained} and {@link #lost}. */
    void finish() {
        for (int i = 0; i < noted.size; i++) {
            if (Arrays.binarySearch(due, noted.values[i]) < 0) {
                gained.add(sharding.key(DUE), noted.values[i]);
            }
        }
        gained.sort();
        lost.sort();
    }

    private void noteForSweep(long key) {
        long range = (key >>> KEYS_A_RANGE_BITS) + 1;
        if (group.duty.isSwept() && Arrays.binarySearch(read(TURNED).toArray(), range) < 0) {
            gained.add(sharding.key(TURNED), range);
        }
    }

    private LongList read(long number) {
        long key = sharding.key(number);
        return rows.take(group.shardOf(key), key).read(0, new LongList());
    }

    private long degree(long key) {
        return rows.take(group.shardOf(key), key).degree(0);
    }
}
