package dev.tercet.graph;

import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import java.util.List;

/**
 * One group's way through one half-epoch. In each round, every group sends one message to every group, itself included.
 * Lists of messages are in the order of the groups. For an edge u-v with u &lt; v:
 *
 * <pre>
 * {@link #deduplicate}  u's group finds that the edge changes, and offers it with u's row, unless that is long.
 * {@link #exchange}     v's group notes the reverse entry, and intersects. If it got no row, it sends back
 *                       v's row, or asks for u's if that is the lighter one.
 * {@link #exchange}     u's group intersects, or ships u's row after all.
 * {@link #exchange}     v's group intersects what came last.
 * </pre>
 *
 * Each message says whether another round is needed, so all groups stop together, often after the first. Rows that do
 * not fit in a round take further ones. While there are {@link Hubs}, a round before all these forwards their records.
 *
 * <p>A pass never changes the shards: the caller applies its {@link Outcome}. If a step throws, as it does for a damaged
 * page, drop the pass. After the repair, begin the same half-epoch again, with the same records and messages.
 */
public final class Pass {
    /**
     * @param credits all negative or zero for departures
     * @param changes to be logged and applied in this order
     */
    public record Outcome(Credits credits, List<Changes> changes) {}

    /** What the pass waits for. While a step runs it is OVER, and so it stays if the step fails. */
    private enum Due {
        RECORDS,
        FORWARDED,
        OFFERS,
        ROWS,
        FINISH,
        OVER
    }

    private final ShardGroup group;
    private final HalfEpoch half;
    private final Rows rows = new Rows();
    private final Outbox outbox;
    private final Hubs hubs;
    private final Shipper shipper;
    private final Deduplicator deduplicator;
    private final CreditSums sums;
    /** Those that this group has found; after the offers, all of its entries that change. Sorted. */
    private Entries changing = new Entries();

    private Due due = Due.RECORDS;
    private int round;

    Pass(ShardGroup group, HalfEpoch half) {
        this.group = group;
        this.half = half;
        outbox = new Outbox(group);
        hubs = new Hubs(group, half, rows);
        shipper = new Shipper(group, half, hubs, rows, outbox);
        deduplicator = new Deduplicator(group, half, hubs, rows, outbox, shipper);
        sums = new CreditSums(group.sharding.multiplier(), group.grouping.creditedSubscribers());
    }

    /**
     * @param records this group's share ({@link Grouping#deal}), in any order. Repeats, departures of absent edges and
     *     classes that the duty does not count are ignored.
     */
    public List<Message> deduplicate(Edges records) {
        start(due == Due.RECORDS);
        deduplicator.take(records);
        return hubs.isEmpty() ? offer() : send(Due.FORWARDED);
    }

    /** Returns the next round's messages, or an empty list if it is time to {@link #finish}, as it then is for all groups. */
    public List<Message> exchange(List<Message> messages) {
        Due step = start(due == Due.FORWARDED || due == Due.OFFERS || due == Due.ROWS);
        Inbox inbox = new Inbox(group, half, round, messages);
        if (step == Due.FORWARDED) {
            deduplicator.takeForwarded(inbox.entries);
            return offer();
        }
        if (step == Due.OFFERS) {
            changing = Entries.merge(changing, Entries.merge(inbox.offers, Entries.merge(inbox.asks, inbox.entries)));
            sums.reserve((int) Math.min(group.lastCredited, 64L * changing.size()));
        }
        new Intersector(group, half, hubs, rows, changing, sums).run(inbox);
        hubs.gained.addAll(inbox.moves, 0, inbox.moves.size());
        if (!inbox.needsRound) {
            due = Due.FINISH;
            return List.of();
        }
        shipper.answer(inbox, changing, step == Due.OFFERS);
        shipper.takeHubPairs(inbox.hubPairs);
        shipper.shipOwed(changing);
        hubs.turn(inbox.turns, changing, outbox);
        return send(Due.ROWS);
    }

    public Outcome finish() {
        start(due == Due.FINISH);
        group.duty.creditEdges(changing, group.sharding, sums);
        Credits credits = sums.toCredits(half.sign());
        if (half.departures()) {
            hubs.noteDepartures(changing);
        } else {
            group.lastCredited = credits.size();
        }
        hubs.finish();
        ChangeList log = new ChangeList(group, half)
                .add(Changes.Cause.EDGES, changing)
                .add(Changes.Cause.MOVE_OUT, hubs.lost)
                .add(Changes.Cause.MOVE_IN, hubs.gained);
        return new Outcome(credits, log.toList());
    }

    private List<Message> offer() {
        changing = deduplicator.run();
        hubs.announceTurns(outbox);
        return send(Due.OFFERS);
    }

    private Due start(boolean allowed) {
        if (!allowed) {
            throw new IllegalStateException("this step of " + half + " is not due");
        }
        Due step = due;
        due = Due.OVER;
        return step;
    }

    private List<Message> send(Due next) {
        due = next;
        return outbox.send(half, ++round);
    }
}
