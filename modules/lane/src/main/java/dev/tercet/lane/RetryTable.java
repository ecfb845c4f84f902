package dev.tercet.lane;

import java.util.List;
import java.util.stream.LongStream;

/**
 * What became of recent batches: a ring of receipts in the order of their epochs, 48 bytes each with the index.
 *
 * <p>Receipts are numbered from 1. Each names the one before it in its hash bucket, so forgetting the oldest needs no
 * unlinking: a chain simply ends at a number that is too low.
 */
final class RetryTable {
    record Receipt(BatchId id, long contentHash, long epoch) {}

    private static final int ID_HIGH = 0;
    private static final int ID_LOW = 1;
    private static final int CONTENT_HASH = 2;
    private static final int EPOCH = 3;
    private static final int PREVIOUS = 4;
    private static final int FIELDS = 5;

    private long[] buckets = new long[64];
    private long[] ring = new long[FIELDS * buckets.length];
    private long oldest = 1;
    private long end = 1;

    int size() {
        return (int) (end - oldest);
    }

    /** The number that the next receipt will get. */
    long end() {
        return end;
    }

    /** The receipts from the given number on, as far as they are not forgotten. */
    List<Receipt> since(long number) {
        return LongStream.range(Math.max(number, oldest), end)
                .mapToObj(this::receipt)
                .toList();
    }

    /** The newest receipt with that id, or null. */
    Receipt find(BatchId id) {
        for (long number = buckets[bucket(id.low())]; number >= oldest; number = ring[cell(number) + PREVIOUS]) {
            if (ring[cell(number) + ID_LOW] == id.low() && ring[cell(number) + ID_HIGH] == id.high()) {
                return receipt(number);
            }
        }
        return null;
    }

    void add(Receipt receipt) {
        if (size() == buckets.length) {
            grow();
        }
        int cell = cell(end);
        ring[cell + ID_HIGH] = receipt.id().high();
        ring[cell + ID_LOW] = receipt.id().low();
        ring[cell + CONTENT_HASH] = receipt.contentHash();
        ring[cell + EPOCH] = receipt.epoch();
        link(end++);
    }

    void forgetBelow(long epoch) {
        while (oldest < end && ring[cell(oldest) + EPOCH] < epoch) {
            oldest++;
        }
    }

    private Receipt receipt(long number) {
        int cell = cell(number);
        return new Receipt(
                new BatchId(ring[cell + ID_HIGH], ring[cell + ID_LOW]), ring[cell + CONTENT_HASH], ring[cell + EPOCH]);
    }

    private void link(long number) {
        int bucket = bucket(ring[cell(number) + ID_LOW]);
        ring[cell(number) + PREVIOUS] = buckets[bucket];
        buckets[bucket] = number;
    }

    private void grow() {
        long[] old = ring;
        int oldMask = buckets.length - 1;
        buckets = new long[2 * buckets.length];
        ring = new long[FIELDS * buckets.length];
        for (long number = oldest; number < end; number++) {
            System.arraycopy(old, FIELDS * (int) (number & oldMask), ring, cell(number), FIELDS);
            link(number);
        }
    }

    private int bucket(long idLow) {
        return (int) idLow & (buckets.length - 1);
    }

    private int cell(long number) {
        return FIELDS * (int) (number & (buckets.length - 1));
    }
}
