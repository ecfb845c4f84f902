package dev.tercet.graph;

import dev.tercet.model.Credits;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.util.List;
import java.util.Optional;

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
 * not fit in a round take further ones. The records of {@link Hubs} are looked up at other groups, by a {@link Route}.
 *
 * <p>A large pass is split into {@link Strand}s, which may run on several threads.
 *
 * <p>A pass never changes the shards: the caller applies its {@link Outcome}. If a step throws, as it does for a damaged
 * page, drop the pass. After the repair, begin the same half-epoch again, with the same records and messages.
 */
public final class Pass {
    /**
     * @param credits all negative or zero for departures
     * @param changes to be logged and applied in this order
     * @param backlog the most that any group's share had
     */
    public record Outcome(Credits credits, List<Changes> changes, Backlog backlog) {
        public Outcome(Credits credits, List<Changes> changes) {
            this(credits, changes, Backlog.NONE);
        }
    }

    /** How the records whose smaller end is a hub reach the group that holds their edges. All groups take the same. */
    public enum Route {
        /** In a round before the offers. The group of the smaller end has them, as in the next two. */
        FORWARDED_FIRST,
        /**
         * Beside the offers, for arrivals. No offered row needs them, since an edge sees only the changes above its
         * other end, and such a hub is below. Their own rows wait for the next round in any case.
         */
        FORWARDED_BESIDE,
        /** The same, and the edges that are there already get this epoch's age. */
        RENEWING,
        /** They are there already ({@link HubList#holder}), since the sweep has found them there. */
        HELD
    }

    /** The edges that the sweep has found due. The pass tells all groups of it, which spares them a round. */
    public enum Backlog {
        NONE,
        TAKEN,
        MORE
    }

    /**
     * One group's records, in any order. Repeats, departures of absent edges and classes that the duty does not count are
     * ignored.
     */
    public record Share(Edges records, Route route, Backlog backlog) {
        Share(Edges records, Route route) {
            this(records, route, Backlog.NONE);
        }
    }

    /** What the pass waits for. While a step runs it is OVER, and so it stays if the step fails. */
    private enum Due {
        RECORDS,
        FORWARDED,
        OFFERS,
        ROWS,
        FINISH,
        OVER
    }

    /** A record's age costs as much again as its lookup, with its share of the new edges. */
    private static final long RENEWING_COST = 2;

    private final ShardGroup group;
    private final HalfEpoch half;
    private final Valuation valuation;
    private final Hubs hubs;

    private final Strands strands;

    private Due due = Due.RECORDS;
    private Backlog backlog = Backlog.NONE;
    private int round;
    private int roundBytes;
    private int looks;
    private Optional<CreditOverflow> overflow = Optional.empty();
    private int earliestDate = Dates.NONE;

    Pass(ShardGroup group, HalfEpoch half, Valuation valuation) {
        this.valuation = valuation;
        this.group = group;
        this.half = half;
        hubs = new Hubs(group, half, new Rows());
        strands = new Strands(group);
        roundBytes = group.grouping.roundBytes();
    }

    /** @param records this group's share ({@link Grouping#deal}) */
    public List<Message> deduplicate(Edges records) {
        return deduplicate(new Share(records, Route.FORWARDED_FIRST));
    }

    public List<Message> deduplicate(Share share) {
        start(due == Due.RECORDS);
        strands.begin(half, hubs, valuation, share.route, roundBytes, strandsFor(share));
        strands.all()
                .forEach(strand -> strand.clues.begin(
                        half.epoch(),
                        valuation.usualDate(),
                        earliestDate,
                        looks / strands.all().size()));
        overflow.ifPresent(target -> strands.all()
                .forEach(
                        strand -> strand.sums.overflowInto(target, strands.all().size())));
        deal(share);
        if (share.backlog != Backlog.NONE) {
            strands.all().getFirst().outbox.tellAll(0, share.backlog == Backlog.MORE ? 1 : 0, Message.DUE);
        }
        return hubs.isEmpty() || share.route != Route.FORWARDED_FIRST ? offer() : send(Due.FORWARDED);
    }

    /** Returns the next round's messages, or an empty list if it is time to {@link #finish}, as it then is for all groups. */
    public List<Message> exchange(List<Message> messages) {
        Due step = start(due == Due.FORWARDED || due == Due.OFFERS || due == Due.ROWS);
        Delivery delivery = new Delivery(group, half, round, messages, strands, hubs.movedIn);
        if (step == Due.FORWARDED) {
            return offer();
        }
        if (step == Due.OFFERS) {
            backlog = delivery.backlog;
            lookUpForwarded();
        }
        Entries pairs = hubs.shorterFirst(delivery.hubPairs);
        for (int pair = 0; pair < pairs.size(); pair++) {
            strands.of(pairs.key(pair)).shipper.oweSlice(pairs.key(pair), pairs.neighbour(pair));
        }
        strands.run(strand -> strand.intersect(step == Due.OFFERS, delivery.needsRound));
        if (!delivery.needsRound) {
            strands.dropInboxes();
            due = Due.FINISH;
            return List.of();
        }
        int shipping = (int) strands.all().stream()
                .filter(strand -> strand.shipper.owesAny())
                .count();
        if (shipping > 0) {
            strands.run(strand -> strand.ship(shipping));
        }
        for (Strand strand : strands.all()) {
            hubs.turn(strand.inbox.turns, strand.changing, valuation, strand.renewals, strand.outbox);
        }
        return send(Due.ROWS);
    }

    public Outcome finish() {
        start(due == Due.FINISH);
        strands.run(Strand::finish);
        if (half.departures()) {
            hubs.noteDepartures(key -> strands.of(key).changing);
        }
        hubs.finish();
        ChangeList log = new ChangeList(group, half)
                .join(strands.map(strand -> strand.log))
                .add(Changes.Cause.MOVE_OUT, hubs.movedOut.entries, hubs.movedOut.sort())
                .add(Changes.Cause.MOVE_IN, hubs.movedIn.entries, hubs.movedIn.sort())
                .add(Changes.Cause.MOVE_OUT, hubs.lost)
                .add(Changes.Cause.MOVE_IN, hubs.gained);
        return new Outcome(
                Credits.join(strands.map(strand -> strand.sums.toCredits(half.sign()))), log.toList(), backlog);
    }

    /** The outcome then lacks the credits that went there. Call it before the first step. */
    public void overflowInto(CreditOverflow target) {
        overflow = Optional.of(target);
    }

    /** The group's replicas must agree on this, and the groups need not. Call it before the first step. */
    public void allowLargeRounds() {
        roundBytes = group.grouping.largeRoundBytes();
    }

    /** Lets it look for {@link Clue}s at so many edges. Call it before the first step. */
    public void allowLooks(int edges) {
        looks = edges;
    }

    /**
     * Lets those looks find clues to slow rings too. Such a clue is the only proof that an edge of some days ago came
     * live, so the epoch must have no backfill.
     *
     * @param earliest the least date of the epoch's records
     */
    public void allowSlowClues(int earliest) {
        earliestDate = earliest;
    }

    public int looksTaken() {
        return looks
                - strands.all().stream()
                        .mapToInt(strand -> strand.clues.looksLeft)
                        .sum();
    }

    /** Those among the edges that this group has intersected so far. */
    public List<Clue> clues() {
        return strands.all().stream()
                .flatMap(strand -> strand.clues.found.stream())
                .toList();
    }

    /** Under retention, the repeats of a pass that does not renew them have been taken out before. */
    private int strandsFor(Share share) {
        int records = share.records.size();
        if (share.route == Route.RENEWING) {
            return group.grouping.strandsFor(RENEWING_COST * records);
        }
        return half.departures() || valuation.hasAges()
                ? group.grouping.strandsForChanges(records)
                : group.grouping.strandsFor(records);
    }

    /** Each record goes to the strand in whose rows the {@link Deduplicator} looks it up. */
    private void deal(Share share) {
        Edges records = share.records;
        int count = strands.all().size();
        strands.all().forEach(strand -> strand.deduplicator.expect(records.size() / count * 9 / 8));
        for (int i = 0; i < records.size(); i++) {
            long smaller = records.first(i);
            long larger = records.second(i);
            long key = group.sharding.key(smaller);
            boolean isOfHub = hubs.contains(smaller);
            boolean isHeld = isOfHub && share.route == Route.HELD;
            if (smaller < 1
                    || smaller >= larger
                    || larger > Numbers.MAX
                    || !group.owns(isHeld ? group.sharding.key(larger) : key)) {
                throw new IllegalArgumentException(
                        "a record must be two valid numbers, first the smaller, of this group");
            }
            if (isOfHub) {
                Strand strand = strands.of(isHeld && hubs.contains(larger) ? key : group.sharding.key(larger));
                strand.deduplicator.takeOfHub(key, smaller, larger);
            } else {
                strands.of(key).deduplicator.take(key, smaller, larger);
            }
        }
    }

    /** Both entries of each new edge must be known before anything is intersected, and they may lie in two strands. */
    private void lookUpForwarded() {
        if (strands.all().stream().allMatch(strand -> strand.inbox.records.size() == 0)) {
            return;
        }
        strands.run(strand -> strand.forwarded = strand.deduplicator.lookUp(strand.inbox.records));
        for (Edges edges : strands.map(strand -> strand.forwarded)) {
            for (int i = 0; i < edges.size(); i++) {
                long hubKey = group.sharding.key(edges.first(i));
                long otherKey = group.sharding.key(edges.second(i));
                strands.of(hubKey).inbox.entries.add(hubKey, edges.second(i));
                strands.of(otherKey).toHubs.add(otherKey, edges.first(i));
            }
        }
    }

    private List<Message> offer() {
        strands.run(Strand::offer);
        hubs.announceTurns(strands.all().getFirst().outbox);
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
        strands.dropInboxes();
        return Outbox.send(group, half, ++round, strands.map(strand -> strand.outbox));
    }
}
