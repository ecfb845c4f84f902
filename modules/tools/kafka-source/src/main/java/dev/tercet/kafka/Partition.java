package dev.tercet.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One partition's messages, from their reading until they are saved. Only one batch at a time can move its offset. */
final class Partition {
    /** About what a message takes on the heap beside its value. */
    private static final long MESSAGE_BYTES = 100;

    /**
     * Messages that are on their way.
     *
     * @param stored the partition's offset at the site, or null if it has none
     * @param from the place before the first message
     */
    record Cut(Partition partition, @Nullable String stored, Place from, List<Message> messages) {}

    final TopicPartition name;
    private final long sinceNanos;
    private final Deque<Message> waiting = new ArrayDeque<>();
    private Place place;
    private @Nullable String stored;
    private boolean isPlaceStored;
    private boolean isSending;
    private long waitingRecords;
    private long bytes;

    Partition(TopicPartition name, Place place, @Nullable String stored, long nowNanos) {
        this.name = name;
        this.place = place;
        this.stored = stored;
        this.sinceNanos = nowNanos;
        isPlaceStored = place.text().equals(stored);
    }

    Place place() {
        return place;
    }

    @Nullable
    String stored() {
        return stored;
    }

    /** False after a start that the site's own offset did not decide, until a batch has been saved. */
    boolean isPlaceStored() {
        return isPlaceStored;
    }

    long sinceNanos() {
        return sinceNanos;
    }

    boolean isSending() {
        return isSending;
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    long waitingRecords() {
        return waitingRecords;
    }

    /** Of the messages that wait, or are on their way. */
    long bytes() {
        return bytes;
    }

    void add(Message message) {
        if (message instanceof Message.Skip && waiting.peekLast() instanceof Message.Skip) {
            waiting.removeLast();
        }
        waiting.add(message);
        waitingRecords += recordsOf(message);
        bytes += bytesOf(message);
    }

    /** Takes messages until they have so many records. A rewind comes only first, lest a cut end where it began. */
    Cut cut(long records) {
        List<Message> taken = new ArrayList<>();
        long leftAtMost = waitingRecords - records;
        while (hasWaiting()
                && waitingRecords > leftAtMost
                && (taken.isEmpty() || !(waiting.getFirst() instanceof Message.Rewind))) {
            taken.add(waiting.removeFirst());
            waitingRecords -= recordsOf(taken.getLast());
        }
        isSending = true;
        return new Cut(this, stored, place, taken);
    }

    void acknowledge(Cut cut, Place reached) {
        place = reached;
        stored = reached.text();
        isPlaceStored = true;
        isSending = false;
        bytes -= cut.messages.stream().mapToLong(Partition::bytesOf).sum();
    }

    private static int recordsOf(Message message) {
        return message instanceof Message.Good good ? good.records().size() : 0;
    }

    private static long bytesOf(Message message) {
        return switch (message) {
            case Message.Good good -> bytesOf(good.original());
            case Message.Bad bad -> bytesOf(bad.original());
            case Message.Skip _, Message.Rewind _ -> 0;
        };
    }

    private static long bytesOf(ConsumerRecord<byte[], byte[]> original) {
        return MESSAGE_BYTES + original.value().length;
    }
}
