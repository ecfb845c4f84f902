package dev.tercet.graph;

import dev.tercet.model.Numbers;
import java.util.ArrayList;
import java.util.List;

/**
 * What one group of shards tells another in one round of a half-epoch. It follows from the records and the grouping
 * alone, so replicas send the same bytes, and a receiver may take them from either. Immutable.
 *
 * <pre>
 * {@link Wire} fields = position of the half-epoch | round | sender | receiver | 1 if it needs another round, or else 0 | offer*
 * offer       = subscriber | list of other ends | weight | 0, or else 1 | list before | list changing
 * </pre>
 */
public final class Message {
    final HalfEpoch half;
    final int round;
    final int sender;
    final int receiver;
    /** Whether the sender, or any group that it wrote to, has more to send after this round. */
    final boolean needsRound;

    final List<Offer> offers;

    Message(HalfEpoch half, int round, int sender, int receiver, boolean needsRound, List<Offer> offers) {
        this.half = half;
        this.round = round;
        this.sender = sender;
        this.receiver = receiver;
        this.needsRound = needsRound;
        this.offers = offers;
    }

    public byte[] encode() {
        Wire.Writer out = new Wire.Writer();
        out.field(half.position()).field(round).field(sender).field(receiver).field(needsRound ? 1 : 0);
        for (Offer offer : offers) {
            Offer.Row row = offer.row();
            out.field(offer.subscriber()).list(offer.others()).field(offer.weight());
            if (row == null) {
                out.field(0);
            } else {
                out.field(1).list(row.before()).list(row.changing());
            }
        }
        return out.toArray();
    }

    public static Message decode(byte[] bytes) {
        Wire.Reader in = new Wire.Reader(bytes);
        HalfEpoch half = HalfEpoch.at(in.field(Long.MAX_VALUE));
        int round = (int) in.field(Pass.ROUNDS);
        int sender = (int) in.field(Integer.MAX_VALUE);
        int receiver = (int) in.field(Integer.MAX_VALUE);
        boolean needsRound = in.field(1) == 1;
        List<Offer> offers = new ArrayList<>();
        while (in.hasMore()) {
            long subscriber = in.field(Numbers.MAX);
            Corrupt.unless(subscriber > 0, "an offer has no subscriber");
            long[] others = in.list();
            Corrupt.unless(others.length > 0, "an offer has no edges");
            long weight = in.field(Long.MAX_VALUE);
            Offer.Row row = in.field(1) == 0 ? null : new Offer.Row(in.list(), in.list());
            offers.add(new Offer(subscriber, others, weight, row));
        }
        return new Message(half, round, sender, receiver, needsRound, offers);
    }
}
