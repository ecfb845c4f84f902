package dev.tercet.ingest;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Deduplicates resends. It is a ring of receipts in the order of their epochs, 48 bytes each with the index.
 *
 * <p>Receipts are numbered from 1. Each names the one before it in its hash bucket, so forgetting the oldest needs no
 * unlinking: a chain simply ends at a number that is too low.
 *
 * <p>A producer may hold at most eight times the room that is still free, as a port may in a switch's shared buffer.
 * So one alone can fill eight ninths of the table, and those that hold less than it does always find room.
 */
final class ReceiptTable {
    record Receipt(BatchId id, long contentHash, long epoch) {}

    private static final int PRODUCER = 0;
    private static final int BATCH = 1;
    private static final int CONTENT_HASH = 2;
    private static final int EPOCH = 3;
    private static final int PREVIOUS = 4;
    private static final int FIELDS = 5;

    private static final int SHARE_OF_FREE_ROOM = 8;

    /** Producers are counted by 16 bits of their hash, so that a new name for each batch costs no memory. */
    private final int[] sizeByProducer = new int[1 << Character.SIZE];

    private final int capacity;
    private long[] buckets = new long[64];
    private long[] ring = new long[FIELDS * buckets.length];
    private long oldest = 1;
    private long end = 1;

    ReceiptTable(int capacity) {
        this.capacity = capacity;
    }

    /** Whether the batch's producer may add a receipt. */
    boolean hasRoomFor(BatchId id) {
        return sizeOfProducer(id) < SHARE_OF_FREE_ROOM * (capacity - size());
    }

    int sizeOfProducer(BatchId id) {
        return sizeByProducer[slot(id.producer())];
    }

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
    @Nullable
    Receipt find(BatchId id) {
        for (long number = buckets[bucket(id.batch())]; number >= oldest; number = ring[cell(number) + PREVIOUS]) {
            if (ring[cell(number) + BATCH] == id.batch() && ring[cell(number) + PRODUCER] == id.producer()) {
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
        ring[cell + PRODUCER] = receipt.id().producer();
        ring[cell + BATCH] = receipt.id().batch();
        ring[cell + CONTENT_HASH] = receipt.contentHash();
        ring[cell + EPOCH] = receipt.epoch();
        link(end++);
        sizeByProducer[slot(receipt.id().producer())]++;
    }

    void forgetBelow(long epoch) {
        while (oldest < end && ring[cell(oldest) + EPOCH] < epoch) {
            sizeByProducer[slot(ring[cell(oldest++) + PRODUCER])]--;
        }
    }

    private Receipt receipt(long number) {
        int cell = cell(number);
        return new Receipt(
                new BatchId(ring[cell + PRODUCER], ring[cell + BATCH]), ring[cell + CONTENT_HASH], ring[cell + EPOCH]);
    }

    private void link(long number) {
        int bucket = bucket(ring[cell(number) + BATCH]);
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

    private static int slot(long producer) {
        return (int) (producer >>> (Long.SIZE - Character.SIZE));
    }

    private int bucket(long batch) {
        return (int) batch & (buckets.length - 1);
    }

    private int cell(long number) {
        return FIELDS * (int) (number & (buckets.length - 1));
    }
}
