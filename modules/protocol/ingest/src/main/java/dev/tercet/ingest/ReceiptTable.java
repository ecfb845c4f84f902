package dev.tercet.ingest;

import dev.tercet.model.Numbers;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Deduplicates resends. It is a ring of receipts in the order of their epochs, 58 bytes each with the index.
 *
 * <p>Receipts are numbered from 1. Each names the one before it in its hash bucket, so forgetting the oldest needs no
 * unlinking: a chain simply ends at a number that is too low.
 *
 * <p>A producer may hold at most eight times the room that is still free, as a port may in a switch's shared buffer.
 * So one alone can fill eight ninths of the table, and those that hold less than it does always find room. Since
 * the sender chooses a producer's name, its token has such a share too. That is twice as large, so that a producer that
 * runs wild leaves room for the others on its token. The last part of it is only for names that are in regular use, so a
 * client that takes a new name for each batch leaves room for those.
 */
final class ReceiptTable {
    /** @param sender see {@link BatchId#senderOf} */
    record Receipt(BatchId id, long contentHash, long epoch, char sender, long sequence) {}

    private static final int PRODUCER = 0;
    private static final int BATCH = 1;
    private static final int CONTENT_HASH = 2;
    private static final int EPOCH = 3;
    private static final int PREVIOUS = 4;
    private static final int SEQUENCE = 5;
    private static final int FIELDS = 6;

    private static final int SHARE_OF_FREE_ROOM = 8;
    private static final int SENDERS_SHARE_OF_FREE_ROOM = 2 * SHARE_OF_FREE_ROOM;
    private static final int NEW_NAMES_SHARE_OF_FREE_ROOM = 3 * SHARE_OF_FREE_ROOM / 2;

    /** Producers are counted by 16 bits of their hash, so that a new name for each batch costs no memory. */
    private final int[] sizeByProducer = new int[1 << Character.SIZE];

    private final int[] sizeBySender = new int[1 << Character.SIZE];

    private final int capacity;
    private final long salt;
    private long[] buckets = new long[64];
    private long[] ring = new long[FIELDS * buckets.length];
    private char[] senders = new char[buckets.length];
    private long oldest = 1;
    private long end = 1;

    /** @param salt unknown to producers, who could otherwise choose sequences that all fall into one bucket */
    ReceiptTable(int capacity, long salt) {
        this.salt = salt;
        this.capacity = capacity;
    }

    /** Whether the batch's producer may add a receipt. */
    boolean hasRoomFor(BatchId id, char sender) {
        int free = capacity - size();
        int own = sizeOfProducer(id, sender);
        // Names that are used only once fill all slots evenly.
        boolean isRegular = own > 2 * size() / sizeByProducer.length;
        return own < SHARE_OF_FREE_ROOM * free
                && sizeOfSender(sender)
                        < (isRegular ? SENDERS_SHARE_OF_FREE_ROOM : NEW_NAMES_SHARE_OF_FREE_ROOM) * free;
    }

    int sizeOfProducer(BatchId id, char sender) {
        return sizeByProducer[slot(id.producer(), sender)];
    }

    int sizeOfSender(char sender) {
        return sizeBySender[sender];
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
        return between(number, end);
    }

    long oldest() {
        return oldest;
    }

    List<Receipt> between(long from, long below) {
        return LongStream.range(Math.max(from, oldest), Math.min(below, end))
                .mapToObj(this::receipt)
                .toList();
    }

    /** The newest receipt with that id, or null. */
    @Nullable
    Receipt find(BatchId id) {
        for (long number = buckets[bucket(id.producer(), id.batch())];
                number >= oldest;
                number = ring[cell(number) + PREVIOUS]) {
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
        ring[cell + SEQUENCE] = receipt.sequence();
        senders[cell / FIELDS] = receipt.sender();
        count(end, 1);
        link(end++);
    }

    void forgetBelow(long epoch, ForgottenRuns forgotten) {
        while (oldest < end && ring[cell(oldest) + EPOCH] < epoch) {
            forgotten.add(ring[cell(oldest) + PRODUCER], ring[cell(oldest) + SEQUENCE]);
            count(oldest++, -1);
        }
    }

    private void count(long number, int change) {
        char sender = senders[cell(number) / FIELDS];
        sizeByProducer[slot(ring[cell(number) + PRODUCER], sender)] += change;
        sizeBySender[sender] += change;
    }

    private Receipt receipt(long number) {
        int cell = cell(number);
        return new Receipt(
                new BatchId(ring[cell + PRODUCER], ring[cell + BATCH]),
                ring[cell + CONTENT_HASH],
                ring[cell + EPOCH],
                senders[cell / FIELDS],
                ring[cell + SEQUENCE]);
    }

    private void link(long number) {
        int bucket = bucket(ring[cell(number) + PRODUCER], ring[cell(number) + BATCH]);
        ring[cell(number) + PREVIOUS] = buckets[bucket];
        buckets[bucket] = number;
    }

    private void grow() {
        long[] old = ring;
        char[] oldSenders = senders;
        int oldMask = buckets.length - 1;
        buckets = new long[2 * buckets.length];
        ring = new long[FIELDS * buckets.length];
        senders = new char[buckets.length];
        for (long number = oldest; number < end; number++) {
            senders[cell(number) / FIELDS] = oldSenders[(int) (number & oldMask)];
            System.arraycopy(old, FIELDS * (int) (number & oldMask), ring, cell(number), FIELDS);
            link(number);
        }
    }

    /** A token that uses another's producer name does not use up that one's share. */
    private int slot(long producer, char sender) {
        return (int) (Numbers.hash(producer + sender, salt) >>> (Long.SIZE - Character.SIZE));
    }

    private int bucket(long producer, long batch) {
        return (int) Numbers.hash(Numbers.hash(batch, salt) + producer, ~salt) & (buckets.length - 1);
    }

    /** For tests: how many receipts a search for the id may have to pass. */
    int chainOf(BatchId id) {
        int length = 0;
        for (long number = buckets[bucket(id.producer(), id.batch())]; number >= oldest; length++) {
            number = ring[cell(number) + PREVIOUS];
        }
        return length;
    }

    private int cell(long number) {
        return FIELDS * (int) (number & (buckets.length - 1));
    }
}
