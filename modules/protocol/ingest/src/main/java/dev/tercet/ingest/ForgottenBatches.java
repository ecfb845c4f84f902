package dev.tercet.ingest;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * Each producer's highest sequence among the forgotten receipts that {@link ForgottenRuns} has no room for. A batch with a higher one and no
 * receipt was never saved. About any other, the lane cannot tell.
 *
 * <p>Producers that fall into one slot are no longer told apart. That keeps it bounded, and only adds doubt.
 *
 * <pre>
 * record = kind (1 byte) | (slot (2) | producer (8) | sequence (8))*
 * </pre>
 */
final class ForgottenBatches {
    /** Begins its record in the receipts' log, where a list of receipts begins with a low version. */
    static final byte KIND = 0x40;

    private static final long SEVERAL_PRODUCERS = 0;
    private static final int MARK_BYTES = 18;

    private record Mark(long producer, long sequence) {
        Mark and(Mark other) {
            return new Mark(
                    producer == other.producer ? producer : SEVERAL_PRODUCERS, Math.max(sequence, other.sequence));
        }
    }

    private final Map<Character, Mark> marks = new TreeMap<>();

    void add(long producer, long sequence) {
        if (sequence != BatchId.NO_SEQUENCE) {
            marks.merge((char) producer, new Mark(producer, sequence), Mark::and);
        }
    }

    boolean mayInclude(long producer, long sequence) {
        Mark mark = marks.get((char) producer);
        return mark != null
                && (mark.producer == producer || mark.producer == SEVERAL_PRODUCERS)
                && sequence <= mark.sequence;
    }

    void listIn(BatchRuns list) {
        marks.forEach((slot, mark) -> {
            if (mark.producer == SEVERAL_PRODUCERS) {
                list.add(slot, BatchRuns.WHOLE_SLOT, mark.sequence);
            } else {
                list.add(mark.producer, 0, mark.sequence);
            }
        });
    }

    boolean isEmpty() {
        return marks.isEmpty();
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(1 + MARK_BYTES * marks.size()).put(KIND);
        marks.forEach((slot, mark) -> out.putChar(slot).putLong(mark.producer).putLong(mark.sequence));
        return out.array();
    }

    void addAll(byte[] record) {
        for (ByteBuffer in = ByteBuffer.wrap(record).position(1); in.hasRemaining(); ) {
            marks.merge(in.getChar(), new Mark(in.getLong(), in.getLong()), Mark::and);
        }
    }
}
