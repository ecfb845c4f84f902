package dev.tercet.graph;

import dev.tercet.model.Edges;

/**
 * One thread's share of a {@link Pass}: the rows in a range of the group's shards. Every step of a pass reads only the
 * row under an entry's key, so strands need nothing from each other. What they send goes into the same messages.
 */
final class Strand {
    final ShardGroup group;
    final HalfEpoch half;
    final Hubs hubs;
    final Outbox outbox;
    final Renewals renewals;
    final Shipper shipper;
    final Deduplicator deduplicator;
    final CreditSums sums;
    final ChangeList log;
    final ClueFinder clues = new ClueFinder();

    Inbox inbox = new Inbox();
    /** Those that it has found; after the offers, all of its entries that change. Sorted. */
    Entries changing = new Entries();

    /** The new edges among the records that were forwarded to it. */
    Edges forwarded = new Edges(0);

    /** All strands' such edges whose larger ends have their rows here. */
    final Entries toHubs = new Entries();

    private final Valuation valuation;
    private final Rows rows;

    /** @param strands how many share the pass's limits */
    Strand(
            ShardGroup group,
            HalfEpoch half,
            Hubs hubs,
            Valuation valuation,
            Pass.Route route,
            int roundBytes,
            int strands) {
        this.group = group;
        this.half = half;
        this.hubs = hubs;
        this.valuation = valuation;
        rows = half.departures() ? Rows.uncounted() : new Rows();
        renewals = new Renewals(group, valuation);
        outbox = new Outbox(group, roundBytes, strands);
        shipper = new Shipper(group, half, hubs, rows, outbox);
        deduplicator = new Deduplicator(this, route, rows);
        sums = new CreditSums(group.sharding.multiplier(), group.grouping.looseCredits() / strands);
        log = new ChangeList(group, half);
    }

    void offer() {
        deduplicator.takeForwarded(inbox.entries);
        changing = deduplicator.run();
    }

    /** @param hasOffers whether this is the round that first tells of the edges */
    void intersect(boolean hasOffers, boolean needsRound) {
        inbox.sort();
        if (hasOffers) {
            changing = Entries.merge(changing, Entries.merge(inbox.offers, Entries.merge(inbox.asks, inbox.entries)));
            toHubs.sort();
            changing = Entries.merge(changing, toHubs);
            shipper.oweToHubs(toHubs, changing);
            sums.expect(changing.size());
        }
        new Intersector(group, half, hubs, rows, changing, sums, clues).run(inbox);
        if (needsRound) {
            shipper.answer(inbox, changing, hasOffers);
        }
    }

    /** @param shipping how many strands have rows to ship */
    void ship(int shipping) {
        outbox.shareRoundAmong(shipping);
        shipper.shipOwed(changing);
    }

    void finish() {
        renewals.addTo(log);
        group.duty.creditEdges(changing, group.sharding, sums);
        log.add(
                Changes.Cause.EDGES,
                changing,
                half.departures()
                        ? valuation.ofStored(group, rows, changing)
                        : valuation.ofArriving(group.sharding, changing));
    }
}
