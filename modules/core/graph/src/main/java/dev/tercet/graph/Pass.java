package dev.tercet.graph;

import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One group's way through one half-epoch. In each round, every group sends one message to every group,
 * itself included. Lists of messages are in the order of the groups. For an edge u-v with u &lt; v:
 *
 * <pre>
 * {@link #deduplicate}  u's shard finds that the edge changes, and offers it with u's row, unless that is long.
 * {@link #exchange}     v's shard notes the reverse entry, and intersects. If it got no row, it sends back
 *                       v's row, or asks for u's if that is the lighter one.
 * {@link #exchange}     u's shard intersects, or ships u's row after all.
 * {@link #exchange}     v's shard intersects what came last.
 * </pre>
 *
 * Each message says whether its sender needs another round, so all groups stop together, usually after the first.
 * Edges of hubs take the same rounds, as {@link HubSlices} describes.
 *
 * <p>If a step throws, as it does for a damaged page, drop the pass. After the repair, begin the same half-epoch again,
 * with the same records and messages. The other groups need repeat nothing. A pass never changes
 * the shards: the caller applies its {@link Outcome}.
 */
public final class Pass {
    static final int ROUNDS = 3;
    /** How many rows are looked up together. It bounds a batch of reads, and fills a fast disk's queue. */
    static final int BATCH = 128;

    private static final int OVER = -1;
    private static final int DONE = -2;

    /**
     * @param credits all negative or zero for departures
     * @param changes for the change log: one for each shard that changed
     */
    public record Outcome(Credits credits, List<Changes> changes) {}

    private final ShardGroup group;
    private final HalfEpoch half;
    private final Entries changing = new Entries();
    private final CreditSums sums;
    private final HubSlices hubs;
    private KeyIndex changingIndex = new KeyIndex(new long[0], 0);
    /** The round whose messages were sent last. While a step runs it is OVER, and so it stays if the step fails. */
    private int sent;

    Pass(ShardGroup group, HalfEpoch half) {
        this.group = group;
        this.half = half;
        hubs = new HubSlices(group, changing);
        sums = new CreditSums(group.grouping.sharding().seed(), half.departures() ? 0 : group.lastCredited);
    }

    /**
     * @param records this group's share ({@link Grouping#deal}), in any order. Repeats, departures of absent edges and
     *     classes that the shards do not hold are ignored.
     */
    public List<Message> deduplicate(Edges records) {
        startStep(sent == 0);
        Outbox outbox = new Outbox(group.grouping);
        new Deduplicator(group, half, changing, sums).run(records, outbox);
        return send(outbox, 1);
    }

    /** Returns the next round's messages, or an empty list if it is time to {@link #finish}, as it then is for all groups. */
    public List<Message> exchange(List<Message> inbox) {
        int round = startStep(sent >= 1);
        Map<Boolean, List<Offer>> byHubs =
                open(inbox, round).stream().collect(Collectors.partitioningBy(hubs::concerns));
        List<Offer> offers = byHubs.getOrDefault(false, List.of());
        List<Offer> ofHubs = byHubs.getOrDefault(true, List.of());
        Outbox outbox = new Outbox(group.grouping);
        if (round == 1) {
            hubs.addReverseEntries(ofHubs);
            addReverseEntries(offers);
            hubs.scatterRows(changingIndex, outbox);
        }
        Intersector intersector = new Intersector(group, changing, changingIndex, sums);
        intersector.addAll(offers);
        hubs.intersect(ofHubs, changingIndex, intersector);
        intersector.flush();
        if (inbox.stream().noneMatch(message -> message.needsRound)) {
            sent = DONE;
            return List.of();
        }
        new Responder(group, changing, changingIndex, offers).run(round + 1 < ROUNDS, outbox);
        return send(outbox, round + 1);
    }

    public Outcome finish() {
        startStep(sent == DONE);
        List<Changes> log = new ArrayList<>();
        for (int from = 0, to = 0; from < changing.size(); from = to) {
            Shard shard = group.shardOf(changing.key(from));
            while (to < changing.size() && group.shardOf(changing.key(to)) == shard) {
                to++;
            }
            log.add(shard.describe(half, changing.copy(from, to)));
        }
        Credits credits = sums.toCredits(half.sign());
        if (!half.departures()) {
            group.lastCredited = credits.size();
        }
        return new Outcome(credits, log);
    }

    private void addReverseEntries(List<Offer> offers) {
        for (Offer offer : offers) {
            for (long end : offer.others()) {
                changing.add(group.grouping.sharding().key(end), offer.subscriber());
            }
        }
        changing.sort();
        changingIndex = new KeyIndex(changing.keys.values, changing.size());
    }

    /** A missing, repeated or stale message would miscount, so each one must be exactly the one that is due. */
    private List<Offer> open(List<Message> inbox, int round) {
        if (inbox.size() != group.grouping.groups()) {
            throw new IllegalArgumentException("a round needs one message from each group");
        }
        List<Offer> offers = new ArrayList<>();
        for (int sender = 0; sender < inbox.size(); sender++) {
            Message message = inbox.get(sender);
            if (!message.half.equals(half)
                    || message.round != round
                    || message.sender != sender
                    || message.receiver != group.index) {
                throw new IllegalArgumentException(
                        "expected group " + sender + "'s message for round " + round + " of " + half);
            }
            offers.addAll(message.offers);
        }
        return offers;
    }

    private int startStep(boolean due) {
        if (!due) {
            throw new IllegalStateException("this step of " + half + " is not due");
        }
        int round = sent;
        sent = OVER;
        return round;
    }

    private List<Message> send(Outbox outbox, int round) {
        sent = round;
        return outbox.toMessages(half, round, group.index);
    }
}
