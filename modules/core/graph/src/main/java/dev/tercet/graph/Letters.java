package dev.tercet.graph;

import dev.tercet.model.TercetException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Compares what two replicas of a group have sent in the same round. Stored dates are left out, as they are from the
 * shards' checksums, since a file that is ahead of its rewound shard has let some of them fade.
 */
public final class Letters {
    private Letters() {}

    /** For the rounds of a {@link Pass}. */
    public static boolean areSameMessages(byte[] one, byte[] other) {
        return areSame(one, other, Letters::ofMessage);
    }

    /** For the rounds of {@link Forgetting.Team#swap}. */
    public static boolean areSameParcels(byte[] one, byte[] other) {
        return areSame(one, other, Letters::ofParcel);
    }

    private static boolean areSame(byte[] one, byte[] other, Function<byte[], Object[]> content) {
        try {
            return Arrays.equals(one, other) || Arrays.deepEquals(content.apply(one), content.apply(other));
        } catch (TercetException malformed) {
            return false;
        }
    }

    private static Object[] ofMessage(byte[] bytes) {
        Message message = Message.decode(bytes);
        LongList items = new LongList();
        for (int item = 0; item < message.items; item++) {
            boolean isValue = message.kind(item) == Message.VALUE;
            long far = isValue ? Value.age(message.farEnd(item)) : message.farEnd(item);
            // An entry without an age has a value only while its date lasts.
            if (!isValue || far != Ages.NONE) {
                items.add(message.nearKey(item));
                items.add(far);
                items.add(message.kind(item));
            }
        }
        List<?> head = List.of(message.half, message.round, message.sender, message.receiver, message.needsRound);
        return new Object[] {head, items.toArray(), message.rows()};
    }

    private static Object[] ofParcel(byte[] bytes) {
        Parcel parcel = Parcel.decode(List.of(bytes));
        int[] ages = IntStream.range(0, parcel.entries.size())
                .map(entry -> Value.age(parcel.value(entry)))
                .toArray();
        return new Object[] {parcel.rounds(), parcel.entries.keys.toArray(), parcel.entries.neighbours.toArray(), ages};
    }
}
