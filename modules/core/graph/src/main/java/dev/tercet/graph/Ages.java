package dev.tercet.graph;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import dev.tercet.model.Sweep;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the ages of one group's edges. An <i>age</i> is a byte that says roughly when the edge was last seen, as the
 * {@link Calendar} defines it. It is part of the {@link Value} of the entry at the edge's smaller end.
 *
 * <p>An edge arrives and departs with its age. In between, a new age is a logged change like any other, so it is followed,
 * undone and checksummed in the same way.
 */
final class Ages {
    static final int NONE = 0;
    static final int BITS = Byte.SIZE;
    static final int MASK = (1 << BITS) - 1;

    /** A sweep lists the keys of at most this many pages at a time. */
    private static final int KEY_PAGES = 64;

    /** A look ahead ends with the step in which it has read this many, so that it does not hold T back. */
    private static final int EDGES_AHEAD = 1 << 18;

    interface Visitor {
        void edge(long key, long larger, int age);
    }

    /** @param uncertain the records whose edges may be new. The others were found, and have their ages. */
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

    /**
     * Gives the age of this epoch to the edges that it has, among those of its own records and the forwarded ones. On a
     * settled graph that is most of an epoch's work, so it is split as a pass is into {@link Strand}s.
     */
    Renewal renew(Edges records, List<byte[]> forwarded) {
        Entries received = Parcel.decode(forwarded).entries;
        int strands = group.grouping.strandsFor(records.size() + received.size());
        List<Entries> seen = Stream.generate(() -> new Entries(records.size() / strands * 9 / 8))
                .limit(strands)
                .toList();
        Edges uncertain = new Edges(records.size() / 4);
        for (int i = 0; i < received.size(); i++) {
            seen.get(strandOf(received.key(i), strands)).add(received.key(i), received.neighbour(i));
        }
        for (int i = 0; i < records.size(); i++) {
            if (hubs.contains(records.first(i))) {
                uncertain.add(records.first(i), records.second(i));
            } else if (group.duty.holds(records.first(i), records.second(i))) {
                long key = sharding.key(records.first(i));
                seen.get(strandOf(key, strands)).add(key, records.second(i));
            }
        }
        List<ChangeList> logs =
                seen.stream().map(_ -> new ChangeList(group, half)).toList();
        Edges[] absent = new Edges[strands];
        group.inStrands(strands, strand -> absent[strand] = renew(seen.get(strand), logs.get(strand)));
        Arrays.stream(absent).forEach(uncertain::addAll);
        return new Renewal(new ChangeList(group, half).join(logs).toList(), uncertain);
    }

    /** Returns the edges that are not there, except those of hubs. */
    private Edges renew(Entries seen, ChangeList log) {
        seen.sort();
        long[] before = new Rows().states(group, seen, false);
        byte[] after = new byte[seen.size()];
        Edges absent = new Edges(0);
        for (int i = 0; i < seen.size(); i++) {
            if (Value.isPresent(before[i])) {
                after[i] = (byte) calendar.ageOf(seen.key(i), seen.neighbour(i), half.epoch());
            } else if (!hubs.contains(sharding.number(seen.key(i)))) {
                absent.add(sharding.number(seen.key(i)), seen.neighbour(i));
            }
        }
        log.addAges(seen, before, after);
        return absent;
    }

    private int strandOf(long key, int strands) {
        return group.grouping.strandOf(sharding.shardOfKey(key), strands);
    }

    /** Visits the edges of this group that are due at this epoch's step of the sweep. {@link HalfPages} do for that. */
    void forEachDue(Visitor visitor) {
        sweep(half.epoch(), visitor);
    }

    /** Takes their ages from the edges that are due. */
    List<Changes> clear() {
        Entries aged = new Entries();
        forEachDue((key, larger, _) -> aged.add(key, larger));
        aged.sort();
        return new ChangeList(group, half)
                .addAges(aged, new Rows().states(group, aged, false), new byte[aged.size()])
                .toList();
    }

    /**
     * Tries the steps after this epoch's. Returns an epoch, at most the given one, through which none of this group's edges
     * falls due. It follows from the edges alone, and so is the same on every replica.
     */
    long lullThrough(long reach) {
        long stride = calendar.sweep().stride();
        boolean[] isDue = {false};
        long read = 0;
        for (long epoch = half.epoch() + stride; epoch <= reach; epoch += stride) {
            read += sweep(epoch, (_, _, _) -> isDue[0] = true);
            if (isDue[0] || read >= EDGES_AHEAD) {
                return isDue[0] ? epoch - 1 : epoch;
            }
        }
        return reach;
    }

    /** Returns how many edges it has read. */
    private long sweep(long epoch, Visitor visitor) {
        long read = 0;
        Entries keys = keysOf(calendar.sweep().stepAt(epoch));
        Arrays.fill(keys.neighbours.values, Numbers.MAX);
        LongList larger = new LongList();
        for (int start = 0, end; start < keys.size(); start = end) {
            end = rows.takeForLookup(group, keys, start);
            for (int row = 0; row < rows.size(); row++) {
                for (long after = sharding.number(rows.key(row)); after != Rows.END; ) {
                    after = rows.readPiece(row, after, group.grouping.piece(), larger);
                    read += larger.size;
                    judge(row, larger, epoch, visitor);
                }
            }
        }
        return read;
    }

    /** Takes some of a row's larger neighbours, of which it keeps those of this lap. */
    private void judge(int row, LongList larger, long epoch, Visitor visitor) {
        Sweep sweep = calendar.sweep();
        int lap = sweep.lapAt(epoch);
        long[] visited = larger.values;
        int count = 0;
        for (int i = 0; i < larger.size; i++) {
            visited[count] = visited[i];
            count += (calendar.lapOf(sweep, visited[i]) ^ lap) - 1 >>> 31;
        }
        long[] states = new long[count];
        rows.readStates(row, visited, 0, count, false, states);
        for (int i = 0; i < count; i++) {
            if (calendar.isDue(rows.key(row), visited[i], Value.age(states[i]), epoch)) {
                visitor.edge(rows.key(row), visited[i], Value.age(states[i]));
            }
        }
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
        FileRows stored = shard.storedLarger();
        for (long next = first; next <= last; ) {
            int pages = Math.clamp(stored.pageBefore(last + 1) - stored.pageBefore(next) + 1, 2, KEY_PAGES);
            int had = keys.size;
            next = Math.min(last, stored.appendKeys(next, pages, keys)) + 1;
            keys.size = LongList.lowerBound(keys.values, had, keys.size, next);
        }
        shard.layer().appendKeys(first, last, Integer.MAX_VALUE, keys);
        shard.frozen().appendKeys(first, last, Integer.MAX_VALUE, keys);
        shard.active().appendKeys(first, last, Integer.MAX_VALUE, keys);
    }
}
