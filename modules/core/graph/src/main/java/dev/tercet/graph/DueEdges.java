package dev.tercet.graph;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The edges that one group has found to depart in an epoch. They wait as packed {@link Parcel}s, and leave in rounds,
 * so that no group gets more in a round than a pass may take.
 */
final class DueEdges {
    private final Grouping grouping;
    private final int parcelEdges;
    private final List<Parcel> filling;
    private final List<Deque<byte[]>> full = new ArrayList<>();

    DueEdges(Grouping grouping) {
        this.grouping = grouping;
        parcelEdges = Math.ceilDiv(grouping.passRecords(), grouping.groups());
        filling = new ArrayList<>(Parcel.forEachOf(grouping));
        filling.forEach(_ -> full.add(new ArrayDeque<>()));
    }

    /** A pass takes each edge at its smaller end's group, which need not be the one that finds it due. */
    void add(long key, long larger, int cause) {
        int receiver = grouping.groupOfKey(key);
        if (filling.get(receiver).entries.size() == parcelEdges) {
            full.get(receiver).add(filling.set(receiver, new Parcel()).encode(0));
        }
        filling.get(receiver).add(key, larger, cause);
    }

    /** Until the first round. */
    boolean isEmpty() {
        return filling.stream().allMatch(parcel -> parcel.entries.size() == 0);
    }

    /** One message for each group. The first ones say how many rounds this group needs. */
    List<byte[]> nextRound() {
        boolean isFirst = !isEmpty();
        int rounds = isFirst ? 1 + full.stream().mapToInt(Deque::size).max().orElseThrow() : 0;
        return IntStream.range(0, filling.size())
                .mapToObj(receiver -> isFirst || full.get(receiver).isEmpty()
                        ? filling.set(receiver, new Parcel()).encode(rounds)
                        : full.get(receiver).removeFirst())
                .toList();
    }
}
