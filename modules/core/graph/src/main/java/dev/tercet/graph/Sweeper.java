package dev.tercet.graph;

import dev.tercet.model.Sweep;
import java.util.ArrayList;
import java.util.List;

/** Reads one cell of a {@link Sweep} in one group, and finds the edges that are due. */
final class Sweeper {
    /** It lists the keys of at most this many pages at a time. */
    private static final int KEY_PAGES = 64;

    /** One lap's visit to a cell. A step has one for each lap that is running. */
    record Visit(Sweep sweep, long epoch, int lap) {
        /** In the order in which their edges depart. */
        static List<Visit> at(long epoch, Calendar calendar) {
            List<Visit> visits = new ArrayList<>();
            for (Sweep sweep : calendar.sweepsAt(epoch)) {
                for (int lap = 0; lap < sweep.laps(); lap++) {
                    if (sweep.cellAt(epoch, lap) >= 0) {
                        visits.add(new Visit(sweep, epoch, lap));
                    }
                }
            }
            return visits;
        }

        /** The visit that comes to the same cell so many laps later. */
        Visit later(int laps) {
            return new Visit(sweep, epoch + laps * sweep.lapEpochs(), lap + laps);
        }
    }

    /** Takes what is due at a visit and at the next few to the same cell. */
    interface Sink {
        /** How many visits it still wants, which never grows. The reading ends at 0. */
        int visits();

        /** @param later 0 for the first visit. The edges of each come sorted. */
        void due(int later, long key, long larger);
    }

    private final ShardGroup group;
    private final Sharding sharding;
    private final Calendar calendar;
    private final HubList hubs;
    private final Rows rows = new Rows();

    Sweeper(ShardGroup group, Calendar calendar) {
        this.group = group;
        this.sharding = group.sharding;
        this.calendar = calendar;
        this.hubs = new HubList(group);
    }

    /** Returns how many edges it has read. */
    long read(Visit first, Sink sink) {
        long read = 0;
        Entries keys = keysOf(first.sweep, first.sweep.cellAt(first.epoch, first.lap));
        LongList larger = new LongList();
        LongList laps = new LongList();
        for (int start = 0, end; start < keys.size() && sink.visits() > 0; start = end) {
            end = rows.take(group, keys, start);
            for (int row = 0; row < rows.size(); row++) {
                for (long after = sharding.number(rows.key(row)); after != Rows.END && sink.visits() > 0; ) {
                    after = rows.readPiece(row, after, group.grouping.piece(), larger);
                    read += larger.size;
                    keepWanted(larger, first, sink.visits(), laps);
                    judge(row, larger, laps, first, sink);
                }
            }
        }
        return read;
    }

    /** Keeps the neighbours of so many visits, and notes each one's visit. */
    private void keepWanted(LongList larger, Visit first, int visits, LongList later) {
        later.size = 0;
        later.reserve(larger.size);
        int count = 0;
        for (int i = 0; i < larger.size; i++) {
            int laps = calendar.lapOf(first.sweep, larger.values[i]) - first.lap;
            larger.values[count] = larger.values[i];
            later.values[count] = laps;
            count += (~laps & laps - visits) >>> 31;
        }
        larger.size = later.size = count;
    }

    private void judge(int row, LongList larger, LongList later, Visit first, Sink sink) {
        long key = rows.key(row);
        long[] states = new long[larger.size];
        rows.readStates(row, larger.values, 0, larger.size, false, states);
        for (int i = 0; i < larger.size; i++) {
            long epoch = first.epoch + later.values[i] * first.sweep.lapEpochs();
            if (calendar.isDue(first.sweep, key, larger.values[i], Value.age(states[i]), epoch)) {
                sink.due((int) later.values[i], key, larger.values[i]);
            }
        }
    }

    /** Including every hub of which this group has a slice. Some rows may be empty. */
    private Entries keysOf(Sweep sweep, long cell) {
        LongList keys = new LongList();
        long end = calendar.firstKey(sweep, group.index, cell + 1);
        for (long first = calendar.firstKey(sweep, group.index, cell), last; first < end; first = last + 1) {
            last = Math.min(end, sharding.firstKey(sharding.shardOfKey(first) + 1)) - 1;
            appendKeys(group.shardOf(first), first, last, keys);
        }
        for (long hub : hubs.numbers) {
            if (calendar.cellOf(sweep, sharding.key(hub)) == cell) {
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
        shard.layer().appendKeys(first, last, Integer.MAX_VALUE, keys);
        shard.frozen().appendKeys(first, last, Integer.MAX_VALUE, keys);
        shard.active().appendKeys(first, last, Integer.MAX_VALUE, keys);
    }
}
