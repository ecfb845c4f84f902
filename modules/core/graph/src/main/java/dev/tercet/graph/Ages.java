package dev.tercet.graph;

import dev.tercet.model.Edges;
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
     * Gives the age of this epoch to the edges that it has, among those of its own records and the forwarded ones. From
     * format 11 on, the {@link Pass} does that itself.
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
        Renewals renewals = new Renewals(group, new Valuation(calendar, half.epoch()));
        Entries lacking = renewals.sift(seen, new Rows());
        renewals.addTo(log);
        Edges absent = new Edges(lacking.size());
        for (int i = 0; i < lacking.size(); i++) {
            if (!hubs.contains(sharding.number(lacking.key(i)))) {
                absent.add(sharding.number(lacking.key(i)), lacking.neighbour(i));
            }
        }
        return absent;
    }

    private int strandOf(long key, int strands) {
        return group.grouping.strandOf(sharding.shardOfKey(key), strands);
    }

    /** Takes their ages from the edges that are due. */
    List<Changes> clear() {
        Entries aged = new Entries();
        group.dueLists.forEachDue(calendar, half.epoch() - 1, half.epoch(), aged::add);
        aged.sort();
        return new ChangeList(group, half)
                .addAges(aged, new Rows().states(group, aged, false), new byte[aged.size()])
                .toList();
    }
}
