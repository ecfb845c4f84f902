package dev.tercet.graph;

import dev.tercet.model.Edges;
import dev.tercet.model.Sweep;
import java.util.List;

/**
 * Keeps the ages of one group's edges. An <i>age</i> is a byte that says roughly when the edge was last seen, as the
 * {@link Calendar} defines it. It lies beside the entry of the edge's smaller end, and moves with that entry.
 *
 * <p>A new age is a logged change like any other, so it is followed, undone and checksummed in the same way. A shard
 * has a second {@link Delta} for ages. Each of its cells is a neighbour, followed by the bits in which an age changed.
 */
final class Ages {
    static final int NONE = 0;
    static final int BITS = Byte.SIZE;
    static final int MASK = (1 << BITS) - 1;

    /** A sweep lists the keys of at most this many pages at a time. */
    private static final int KEY_PAGES = 64;

    /** A sweep judges about this many entries at a time, which bounds the heap. */
    private static final int SWEEP_ENTRIES = 1 << 14;

    interface Visitor {
        void edge(long key, long larger, int age);
    }

    /** @param uncertain the records whose edges may be new. The others had an age, and so were there. */
    record Renewal(List<Changes> changes, Edges uncertain) {}

    private final ShardGroup group;
    private final Sharding sharding;
    private final Calendar calendar;
    private final HalfEpoch half;
    private final HubList hubs;
    private final Rows rows = new Rows();

    Ages(ShardGroup group, Calendar calendar, HalfEpoch half) {
        this.group = group;
        this.sharding = group.sharding;
        this.calendar = calendar;
        this.half = half;
        this.hubs = new HubList(group);
    }

    boolean hasHubs() {
        return !hubs.isEmpty();
    }

    /** Sends the records whose smaller end is a hub to the groups that have those entries. */
    List<byte[]> forward(Edges records) {
        List<Parcel> parcels = Parcel.forEachOf(group.grouping);
        for (int i = 0; i < records.size(); i++) {
            if (hubs.contains(records.first(i)) && group.duty.holds(records.first(i), records.second(i))) {
                parcels.get(group.grouping.groupOf(records.second(i)))
                        .add(sharding.key(records.first(i)), records.second(i), NONE);
            }
        }
        return Parcel.encode(parcels);
    }

    /** Gives the edges of this group's records, and of those that were forwarded, the age of this epoch. */
    Renewal renew(Edges records, List<byte[]> forwarded) {
        Entries seen = Parcel.decode(forwarded).entries;
        Edges uncertain = new Edges(records.size() / 4);
        seen.reserve(records.size());
        for (int i = 0; i < records.size(); i++) {
            if (hubs.contains(records.first(i))) {
                uncertain.add(records.first(i), records.second(i));
            } else if (group.duty.holds(records.first(i), records.second(i))) {
                seen.add(sharding.key(records.first(i)), records.second(i));
            }
        }
        seen.sort();
        byte[] before = read(seen);
        byte[] after = new byte[seen.size()];
        for (int i = 0; i < seen.size(); i++) {
            after[i] = (byte) calendar.ageOf(seen.key(i), seen.neighbour(i), half.epoch());
            if (before[i] == NONE && !hubs.contains(sharding.number(seen.key(i)))) {
                uncertain.add(sharding.number(seen.key(i)), seen.neighbour(i));
            }
        }
        return new Renewal(
                new ChangeList(group, half).addAges(seen, before, after).toList(), uncertain);
    }

    /**
     * Drops the ages of the entries that a pass has taken away. The pass's changes must have been applied.
     *
     * @param moved gets those that have only moved, by their new group
     */
    List<Changes> release(List<Changes> ofPass, List<Parcel> moved) {
        ChangeList changes = new ChangeList(group, half);
        for (Changes ofShard : ofPass.stream().filter(some -> some.sign() < 0).toList()) {
            Entries lost = ofSmallerEnds(ofShard.entries());
            byte[] ages = read(lost);
            changes.addAges(lost, ages, new byte[ages.length]);
            for (int i = 0; i < lost.size() && ofShard.isMove(); i++) {
                long smaller = sharding.number(lost.key(i));
                moved.get(hubs.holder(smaller, lost.neighbour(i))).add(lost.key(i), lost.neighbour(i), ages[i] & MASK);
            }
        }
        return changes.toList();
    }

    /** Takes over the ages that other groups have {@link #release}d. */
    List<Changes> adopt(List<byte[]> messages) {
        Parcel moved = Parcel.decode(messages);
        byte[] ages = moved.sort();
        return new ChangeList(group, half)
                .addAges(moved.entries, new byte[ages.length], ages)
                .toList();
    }

    /** Visits the edges of this group that are due at this epoch's step of the sweep. */
    void forEachDue(Visitor visitor) {
        Sweep sweep = calendar.sweep();
        int lap = sweep.lapAt(half.epoch());
        Entries visited = new Entries();
        Runnable judge = () -> {
            byte[] ages = read(visited);
            for (int i = 0; i < visited.size(); i++) {
                if (calendar.isDue(visited.key(i), visited.neighbour(i), ages[i] & MASK, half.epoch())) {
                    visitor.edge(visited.key(i), visited.neighbour(i), ages[i] & MASK);
                }
            }
            visited.keys.size = visited.neighbours.size = 0;
        };
        new Rows().forEachEntry(group, keysOf(sweep.stepAt(half.epoch())), (key, subscriber, neighbour) -> {
            if (subscriber < neighbour && calendar.lapOf(sweep, neighbour) == lap) {
                visited.add(key, neighbour);
                if (visited.size() == SWEEP_ENTRIES) {
                    judge.run();
                }
            }
        });
        judge.run();
    }

    /** Of sorted entries. It is {@link #NONE} for those that are absent. */
    byte[] read(Entries entries) {
        byte[] ages = new byte[entries.size()];
        for (int start = 0, end; start < entries.size(); start = end) {
            end = rows.takeForLookup(group, entries, start);
            rows.readAges(entries, ages);
        }
        return ages;
    }

    /** Including every hub of which this group has a slice. Some rows may be empty. */
    private Entries keysOf(int step) {
        LongList keys = new LongList();
        long end = calendar.firstKey(group.index, step + 1);
        for (long first = calendar.firstKey(group.index, step), last; first < end; first = last + 1) {
            last = Math.min(end, sharding.firstKey(sharding.shardOfKey(first) + 1)) - 1;
            appendKeys(group.shardOf(first), first, last, keys);
        }
        for (long hub : hubs.numbers) {
            if (calendar.stepOf(calendar.sweep(), sharding.key(hub)) == step) {
                keys.add(sharding.key(hub));
            }
        }
        return Entries.oneFor(keys);
    }

    static void appendKeys(Shard shard, long first, long last, LongList keys) {
        FileRows stored = shard.stored();
        for (long next = first; next <= last; ) {
            int pages = Math.clamp(stored.pageBefore(last + 1) - stored.pageBefore(next) + 1, 2, KEY_PAGES);
            int had = keys.size;
            next = Math.min(last, stored.appendKeys(next, pages, keys)) + 1;
            keys.size = LongList.lowerBound(keys.values, had, keys.size, next);
        }
        shard.frozen().appendKeys(first, last, Integer.MAX_VALUE, keys);
        shard.active().appendKeys(first, last, Integer.MAX_VALUE, keys);
    }

    private Entries ofSmallerEnds(Entries entries) {
        Entries kept = new Entries(entries.size());
        for (int i = 0; i < entries.size(); i++) {
            kept.addIf(
                    sharding.number(entries.key(i)) < entries.neighbour(i) ? 1 : 0,
                    entries.key(i),
                    entries.neighbour(i));
        }
        return kept;
    }
}
