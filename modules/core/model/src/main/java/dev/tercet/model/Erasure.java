package dev.tercet.model;

import java.util.ArrayList;
import java.util.List;

/**
 * An order to remove a subscriber's edges, as a lane carries it. They leave in one step, or for a hub in several, which
 * are {@link Settings#stepEpochs} apart and begin in the order's own epoch.
 *
 * <pre>
 * body = version | count | (number | steps)*        all varints, in one of the {@link Sections}
 * </pre>
 *
 * @param endsSurges whether the tallies are told of its last step. Orders of version 1 did not do so, and an epoch that
 *     is computed again must give the same credits.
 */
public record Erasure(long number, int steps, boolean endsSurges) {
    /** Of the section. No class of edges has it. */
    public static final int TAG = 62;

    public static final int MAX_STEPS = 7_200;

    private static final int OLD_VERSION = 1;
    private static final int VERSION = 2;
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    public Erasure(long number, int steps) {
        this(number, steps, true);
    }

    /** The step, from 0, in which the edge to this contact leaves. */
    public int stepOf(long contact) {
        return (int) ((contact * GOLDEN_RATIO >>> Integer.SIZE) * steps >>> Integer.SIZE);
    }

    /** Empty if the list is. */
    public static byte[] encode(List<Erasure> erasures) {
        int version = erasures.stream().allMatch(Erasure::endsSurges) ? VERSION : OLD_VERSION;
        PackedWriter out =
                new PackedWriter(8 + 12 * erasures.size()).varint(version).varint(erasures.size());
        erasures.forEach(erasure -> out.varint(erasure.number).varint(erasure.steps));
        return erasures.isEmpty() ? new byte[0] : Sections.of(TAG, out.toArray(), out.size());
    }

    /** Those among a payload's sections. */
    public static List<Erasure> decode(byte[] payload) {
        List<Erasure> erasures = new ArrayList<>();
        Sections.forEach(payload, 1L << TAG, (_, bytes, offset, length) -> {
            PackedReader in = new PackedReader(bytes, offset, length);
            long version = in.varint();
            require(version == VERSION || version == OLD_VERSION);
            for (long left = in.varint(); left > 0; left--) {
                long number = in.varint();
                long steps = in.varint();
                require(Numbers.isValid(number) && steps >= 1 && steps <= MAX_STEPS);
                erasures.add(new Erasure(number, (int) steps, version == VERSION));
            }
        });
        return erasures;
    }

    private static void require(boolean isValid) {
        if (!isValid) {
            throw new TercetException(ErrorCode.CORRUPT, "an erasure is out of range, or in an unknown format");
        }
    }
}
