package dev.tercet.graph;

import dev.tercet.model.Edges;

/** Finds the records that change the graph, and tells each such edge's other end. */
final class Deduplicator {
    private final ShardGroup group;
    private final HalfEpoch half;
    private final Hubs hubs;
    private final Rows rows;
    private final Outbox outbox;
    private final Shipper shipper;
    private final Renewals renewals;
    private final Pass.Route route;
    private Entries asked = new Entries();

    Deduplicator(Strand strand, Pass.Route route, Rows rows) {
        this.group = strand.group;
        this.half = strand.half;
        this.hubs = strand.hubs;
        this.outbox = strand.outbox;
        this.shipper = strand.shipper;
        this.renewals = strand.renewals;
        this.route = route;
        this.rows = rows;
    }

    /** An edge is looked up in the row of its smaller end, unless that is a hub. */
    void take(long key, long subscriber, long neighbour) {
        if (route != Pass.Route.RENEWING || group.duty.holds(subscriber, neighbour)) {
            asked.add(key, neighbour);
        }
    }

    /**
     * Such an edge is looked up at the group of its larger end, which has both its entries. But if that end is a hub too,
     * each end's group has one, and this group's will do.
     */
    void takeOfHub(long hubKey, long hub, long larger) {
        long largerKey = group.sharding.key(larger);
        boolean isPair = hubs.contains(larger);
        if (isPair && route == Pass.Route.HELD) {
            asked.add(hubKey, larger);
        } else if (isPair || route == Pass.Route.HELD) {
            take(largerKey, larger, hub);
        } else if (route == Pass.Route.FORWARDED_FIRST) {
            outbox.add(largerKey, hub, Message.ENTRY);
        } else if (route == Pass.Route.FORWARDED_BESIDE) {
            outbox.add(largerKey, hub, Message.RECORD);
            outbox.needRound();
        }
        if (route == Pass.Route.RENEWING && group.duty.holds(hub, larger)) {
            // The age is in the hub's slice.
            outbox.add(group.grouping.groupOfKey(largerKey), hubKey, larger, Message.RECORD);
            outbox.needRound();
        }
    }

    /** Returns the new edges among the records that came with the offers, but for those between hubs. */
    Edges lookUp(Entries forwarded) {
        forwarded.sort();
        Entries absent =
                route == Pass.Route.RENEWING ? renewals.sift(forwarded, rows) : rows.select(group, forwarded, false);
        Edges found = new Edges(absent.size());
        for (int i = 0; i < absent.size(); i++) {
            long own = group.sharding.number(absent.key(i));
            long larger = Math.max(own, absent.neighbour(i));
            if (!hubs.contains(larger) && group.duty.holds(own, absent.neighbour(i))) {
                found.add(Math.min(own, absent.neighbour(i)), larger);
            }
        }
        return found;
    }

    void expect(int records) {
        asked.reserve(records);
    }

    void takeForwarded(Entries forwarded) {
        asked.addAll(forwarded, 0, forwarded.size());
    }

    /** Returns one entry for each edge that changes, sorted. */
    Entries run() {
        asked.sort();
        Entries found = route == Pass.Route.RENEWING ? renewAndOffer() : findAndOffer();
        asked = new Entries();
        return found;
    }

    private Entries renewAndOffer() {
        Entries found = renewals.sift(asked, rows);
        for (int offered = 0; offered < found.size(); ) {
            offered = rows.take(group, found, offered);
            shipper.offer(found);
        }
        return found;
    }

    private Entries findAndOffer() {
        Entries found = new Entries(asked.size());
        for (int start = 0, end, offered = 0; start < asked.size(); start = end) {
            end = rows.takeForLookup(group, asked, start);
            rows.markPresent(asked);
            boolean canOfferAtOnce = rows.areWhole() && offered == found.size();
            addChanging(start, end, found);
            if (canOfferAtOnce) {
                rows.keep(found, offered);
                shipper.offer(found);
                offered = found.size();
            }
            while (offered < found.size() && (end == asked.size() || isTimeToOffer(found, offered))) {
                offered = rows.take(group, found, offered);
                shipper.offer(found);
            }
        }
        return found;
    }

    /** Of a range that has been looked up. Only these have their class checked, since the others are ignored anyway. */
    private void addChanging(int start, int end, Entries found) {
        int absent = half.departures() ? 0 : 1;
        int first = found.size();
        for (int i = start; i < end; i++) {
            found.addIf(rows.probe.mark(i - start) ^ absent, asked.key(i), asked.neighbour(i));
        }
        long classes = group.duty.classesIn(half);
        int last = found.size();
        found.keys.size = found.neighbours.size = first;
        for (int i = first; i < last; i++) {
            int held = group.duty.oneIfAmong(classes, group.sharding.number(found.key(i)), found.neighbour(i));
            found.addIf(held, found.key(i), found.neighbour(i));
        }
    }

    /**
     * Offering at once finds the rows' pages still in the cache. But after lookups in half pages, most whole ones have yet
     * to be read, which is best done for a full batch.
     */
    private boolean isTimeToOffer(Entries found, int offered) {
        return found.size() - offered >= Rows.BATCH
                || !group.shardOf(found.key(offered)).hasHalfPages();
    }
}
