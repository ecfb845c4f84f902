package dev.tercet.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects one round's offers, by the group that they go to. */
final class Outbox {
    private final Grouping grouping;
    private final List<List<Offer>> offers = new ArrayList<>();
    private final LongList sorting = new LongList();
    private boolean needsRound;

    Outbox(Grouping grouping) {
        this.grouping = grouping;
        for (int group = 0; group < grouping.groups(); group++) {
            offers.add(new ArrayList<>());
        }
    }

    /** Sends one offer to each group that has some of the other ends, so a row travels there once for all of them. */
    void offer(long subscriber, long[] others, long weight, Offer.@Nullable Row row) {
        needsRound |= row == null;
        if (others.length == 1) {
            offers.get(grouping.groupOf(others[0])).add(new Offer(subscriber, others, weight, row));
            return;
        }
        sorting.size = 0;
        for (int i = 0; i < others.length; i++) {
            sorting.add((long) grouping.groupOf(others[i]) << Integer.SIZE | i);
        }
        long[] order = sorting.values;
        Arrays.sort(order, 0, others.length);
        for (int from = 0, to; from < others.length; from = to) {
            long group = order[from] >>> Integer.SIZE;
            to = LongList.lowerBound(order, from, others.length, group + 1 << Integer.SIZE);
            long[] share = new long[to - from];
            for (int i = from; i < to; i++) {
                share[i - from] = others[(int) order[i]];
            }
            offers.get((int) group).add(new Offer(subscriber, share, weight, row));
        }
    }

    void needRound() {
        needsRound = true;
    }

    void to(int group, Offer offer) {
        offers.get(group).add(offer);
    }

    void toAll(Offer offer) {
        offers.forEach(ofGroup -> ofGroup.add(offer));
    }

    List<Message> toMessages(HalfEpoch half, int round, int sender) {
        return IntStream.range(0, offers.size())
                .mapToObj(receiver -> new Message(half, round, sender, receiver, needsRound, offers.get(receiver)))
                .toList();
    }
}
