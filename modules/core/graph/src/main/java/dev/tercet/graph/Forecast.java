package dev.tercet.graph;

import dev.tercet.model.Edges;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds edges that will probably change in a later epoch, and so the rows that its passes will read, here and at the other
 * groups. It leaves out what only the rows themselves can tell: the pages in which a long row or a hub is searched.
 */
public abstract sealed class Forecast implements Errand {
    private final Entries own = new Entries();

    /** The keys for each of the other groups. */
    private final LongList[] others;

    private Forecast(Grouping grouping) {
        others = Stream.generate(() -> new LongList(0)).limit(grouping.groups()).toArray(LongList[]::new);
    }

    /**
     * Also makes the step's {@link DueLists}, which is worth while even if no page has to be read.
     *
     * @param position the shards have every record through this epoch
     */
    public static Forecast ofSweep(Calendar calendar, long position, long step) {
        return new Departing(calendar, position, step);
    }

    /** @param records some of this group's share, which are unpacked by the first piece */
    public static Forecast ofRecords(Grouping grouping, Supplier<Edges> records) {
        return new Arriving(grouping, records);
    }

    /** What this group has to read for the edges that were found. */
    public RowFetch ownRows() {
        return new RowFetch(own);
    }

    /** The same for another group, for {@link RowFetch#of}. */
    public long[] rowsOf(int group) {
        return others[group].toArray();
    }

    /** @param key of the smaller end */
    void expect(ShardGroup group, HubList hubs, long key, long larger) {
        own.add(key, larger);
        if (!hubs.contains(group.sharding.number(key))) {
            own.add(key, RowFetch.START);
        }
        if (!hubs.contains(larger)) {
            long farKey = group.sharding.key(larger);
            if (group.owns(farKey)) {
                own.add(farKey, RowFetch.START);
            } else {
                others[group.grouping.groupOfKey(farKey)].add(farKey);
            }
        }
    }

    private static final class Departing extends Forecast {
        private final Calendar calendar;
        private final long position;
        private final long step;
        private int next;

        Departing(Calendar calendar, long position, long step) {
            super(calendar.grouping());
            this.calendar = calendar;
            this.position = position;
            this.step = step;
        }

        @Override
        public boolean advance(ShardGroup group) {
            var visits = Sweeper.Visit.at(step, calendar);
            if (next < visits.size()) {
                Entries due = group.dueLists.listAhead(calendar, position, visits.get(next++));
                HubList hubs = new HubList(group);
                for (int i = 0; i < due.size(); i++) {
                    expect(group, hubs, due.key(i), due.neighbour(i));
                }
            }
            return next < visits.size();
        }
    }

    /** A record whose smaller end is a hub is looked up at another group, and is left out. */
    private static final class Arriving extends Forecast {
        private static final int PIECE_RECORDS = 512;

        private final Supplier<Edges> records;
        private final Entries asked = new Entries();
        private final Rows rows = Rows.uncounted();
        private @Nullable HubList hubs;
        private int next;

        Arriving(Grouping grouping, Supplier<Edges> records) {
            super(grouping);
            this.records = records;
        }

        @Override
        public boolean advance(ShardGroup group) {
            if (hubs == null) {
                hubs = new HubList(group);
                unpack(group, hubs);
            } else {
                lookUpNext(group, hubs);
            }
            return next < asked.size();
        }

        private void unpack(ShardGroup group, HubList known) {
            Edges edges = records.get();
            asked.reserve(edges.size());
            for (int i = 0; i < edges.size(); i++) {
                asked.addIf(
                        known.contains(edges.first(i)) ? 0 : 1, group.sharding.key(edges.first(i)), edges.second(i));
            }
            asked.sort();
        }

        private void lookUpNext(ShardGroup group, HubList known) {
            Entries piece = asked.copy(next, group.endInCache(asked, next, PIECE_RECORDS));
            next += piece.size();
            group.shardOf(piece.key(0)).cache().readEarly(() -> {
                long[] states = rows.states(group, piece, false);
                for (int i = 0; i < states.length; i++) {
                    if (!Value.isPresent(states[i])) {
                        expect(group, known, piece.key(i), piece.neighbour(i));
                    }
                }
            });
        }
    }
}
