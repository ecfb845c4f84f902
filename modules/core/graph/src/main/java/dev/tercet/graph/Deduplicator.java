package dev.tercet.graph;

/** Finds the records that change the graph, and tells each such edge's other end. */
final class Deduplicator {
    private final ShardGroup group;
    private final HalfEpoch half;
    private final Hubs hubs;
    private final Rows rows;
    private final Outbox outbox;
    private final Shipper shipper;
    private Entries asked = new Entries();

    Deduplicator(ShardGroup group, HalfEpoch half, Hubs hubs, Rows rows, Outbox outbox, Shipper shipper) {
        this.group = group;
        this.half = half;
        this.hubs = hubs;
        this.rows = rows;
        this.outbox = outbox;
        this.shipper = shipper;
    }

    /**
     * An edge is looked up in the row of its smaller end, unless that is a hub. Then it is looked up in the larger end's
     * row, to whose group it is forwarded; or, if that end is a hub too, in this group's slice of it.
     */
    void take(long smallerKey, long smaller, long larger) {
        if (!hubs.contains(smaller)) {
            asked.add(smallerKey, larger);
        } else if (hubs.contains(larger)) {
            asked.add(group.sharding.key(larger), smaller);
        } else {
            outbox.add(group.sharding.key(larger), smaller, Message.ENTRY);
        }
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
        asked = new Entries();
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
