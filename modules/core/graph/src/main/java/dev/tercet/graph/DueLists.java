package dev.tercet.graph;

import dev.tercet.graph.Sweeper.Visit;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Sweep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The edges that one group expects to be due at the next visits of the sweep. One reading of a cell lists them for
 * several laps, and may be done between epochs. It is only a cache: with or without it, a step finds the same edges in
 * the same order.
 *
 * <p>A list has too many edges, but never too few. A record can only put a departure off, and no list reaches further
 * than the window, so an edge that arrives meanwhile is not due yet. Each edge is therefore checked again at its visit.
 * Entries that move in bring their ages along, so they end all lists, and so do other rules.
 */
final class DueLists {
    /** No cell is listed further ahead. It covers the laps of a window's own timetable. */
    private static final long REACH_MILLIS = 10 * 60_000;

    /** The lists hold at most the edges of so many passes, which is usually 16 MB, and half of that if cells are alike. */
    private static final int MOST_PASSES = 8;

    /** A look for a {@link Lull} ends with the step in which it has read this many edges, so that it does not hold T back. */
    private static final int EDGES_AHEAD = 1 << 18;

    interface Visitor {
        void edge(long key, long larger);
    }

    private final ShardGroup group;
    private final NavigableMap<Long, Map<Visit, Entries>> byEpoch = new TreeMap<>();
    private @Nullable RetentionPolicy policy;
    private long upheavals;

    /** How many edges have been read from cells. */
    long edgesRead;

    DueLists(ShardGroup group) {
        this.group = group;
    }

    /**
     * Visits the edges that are due at a step, by the ages that they have now.
     *
     * @param position the shards have every record through this epoch, which is before the step's
     */
    void forEachDue(Calendar calendar, long position, long epoch, Visitor visitor) {
        dropOutdated(calendar, position);
        Sweeper sweeper = null;
        Rows rows = Rows.uncounted();
        for (Visit visit : Visit.at(epoch, calendar)) {
            Entries listed = listOf(visit);
            if (listed == null) {
                sweeper = sweeper == null ? new Sweeper(group, calendar) : sweeper;
                new Listing(calendar, position, visit, visitor).fill(sweeper);
            } else if (listed.size() > 0) {
                recheck(calendar, visit, listed, rows.states(group, listed, false), visitor);
            }
        }
    }

    /** Reads what the visit would have to read. Returns its list, which is empty if it would be too long. */
    Entries listAhead(Calendar calendar, long position, Visit visit) {
        dropOutdated(calendar, position);
        if (listOf(visit) == null) {
            new Listing(calendar, position, visit, null).fill(new Sweeper(group, calendar));
        }
        return Objects.requireNonNullElseGet(listOf(visit), Entries::new);
    }

    /**
     * Tries the steps after an epoch's. Returns an epoch, at most the given one, through which none of this group's edges
     * falls due. It follows from the edges alone, and so is the same on every replica.
     */
    long lullThrough(Calendar calendar, long now, long reach) {
        long stride = calendar.sweep().stride();
        boolean[] isDue = {false};
        long read = 0;
        for (long epoch = now + stride; epoch <= reach; epoch += stride) {
            read += tryStep(calendar, now - 1, epoch, (_, _) -> isDue[0] = true);
            if (isDue[0] || read >= EDGES_AHEAD) {
                return isDue[0] ? epoch - 1 : epoch;
            }
        }
        return reach;
    }

    /** Returns the edges that the step counts for. What is really read depends on the lists, in which replicas differ. */
    private long tryStep(Calendar calendar, long position, long epoch, Visitor visitor) {
        if (!calendar.sweep().isStaggered()) {
            DueLists none = new DueLists(group);
            none.forEachDue(calendar, position, epoch, visitor);
            edgesRead += none.edgesRead;
            return none.edgesRead;
        }
        forEachDue(calendar, position, epoch, visitor);
        long edges = group.sumOverShards(shard -> shard.digest().entries()) / 2;
        return calendar.sweepsAt(epoch).stream()
                .mapToLong(sweep -> edges / sweep.cells())
                .sum();
    }

    private static void recheck(Calendar calendar, Visit visit, Entries listed, long[] states, Visitor visitor) {
        for (int i = 0; i < listed.size(); i++) {
            long key = listed.key(i);
            if (Value.isPresent(states[i])
                    && calendar.isDue(visit.sweep(), key, listed.neighbour(i), Value.age(states[i]), visit.epoch())) {
                visitor.edge(key, listed.neighbour(i));
            }
        }
    }

    private @Nullable Entries listOf(Visit visit) {
        return byEpoch.getOrDefault(visit.epoch(), Map.of()).get(visit);
    }

    private void dropOutdated(Calendar calendar, long position) {
        long upheavalsNow = group.sumOverShards(Shard::upheavals);
        if (upheavalsNow != upheavals || !calendar.policy().equals(policy)) {
            byEpoch.clear();
        }
        upheavals = upheavalsNow;
        policy = calendar.policy();
        byEpoch.headMap(position, true).clear();
    }

    /** One reading of a cell. If it finds more than its share of the memory, it gives up its latest visits. */
    private final class Listing implements Sweeper.Sink {
        private final Visit first;

        /** If there is one, it gets the first visit's edges, however many they are. */
        private final @Nullable Visitor visitor;

        private final List<Entries> lists = new ArrayList<>();
        private long room;

        Listing(Calendar calendar, long position, Visit first, @Nullable Visitor visitor) {
            this.first = first;
            this.visitor = visitor;
            Sweep sweep = first.sweep();
            long reach =
                    sweep.lapEpochs() * Math.min(calendar.epochsIn(REACH_MILLIS) / sweep.lapEpochs(), sweep.laps() - 1);
            long through = Math.min(first.epoch() + reach, position + sweep.window());
            long visits = Math.floorDiv(through - first.epoch(), sweep.lapEpochs()) + 1;
            while (lists.size() < Math.clamp(visits, visitor == null ? 0 : 1, sweep.laps() - first.lap())) {
                lists.add(new Entries());
            }
            long cellsListed = 1 + reach / sweep.stride();
            room = group.grouping.passRecords() * (long) MOST_PASSES / Math.max(MOST_PASSES, cellsListed);
        }

        void fill(Sweeper sweeper) {
            edgesRead += sweeper.read(first, this);
            for (int later = visitor == null ? 0 : 1; later < lists.size(); later++) {
                Visit visit = first.later(later);
                Entries list = lists.get(later);
                byEpoch.computeIfAbsent(visit.epoch(), _ -> new HashMap<>()).put(visit, list.copy(0, list.size()));
            }
        }

        @Override
        public int visits() {
            return lists.size();
        }

        @Override
        public void due(int later, long key, long larger) {
            if (later == 0 && visitor != null) {
                visitor.edge(key, larger);
            } else if (later < lists.size()) {
                lists.get(later).add(key, larger);
                for (room--; room < 0; ) {
                    room += lists.removeLast().size();
                }
            }
        }
    }
}
