package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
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
     * @param opening must be saved before them, if there is one
     */
    record Cut(
            Partition partition,
            @Nullable String stored,
            Place from,
            List<Message> messages,
            Offsets.@Nullable Advance opening) {}

    final TopicPartition name;
    final Fetcher fetcher;
    private final long sinceNanos;
    private final Deque<Message> waiting = new ArrayDeque<>();
    private Place place;
    private @Nullable String stored;
    private Offsets.@Nullable Advance opening;
    private Repeats seenElsewhere = Repeats.NONE;
    private Repeats behindOthers = Repeats.NONE;
    private long seenStamp;
    private boolean isPlaceStored;
    private boolean isSending;
    private long waitingRecords;
    private long bytes;

    /** @param fetchers makes its fetcher */
    Partition(
            TopicPartition name,
            Place place,
            Optional<Offsets.Entry> entry,
            Offsets.@Nullable Advance opening,
            Function<Fetcher.Notes, Fetcher> fetchers,
            long nowNanos) {
        this.name = name;
        this.place = place;
        this.stored = entry.map(Offsets.Entry::offset).orElse(null);
        this.seenStamp = entry.map(Offsets.Entry::stamp).orElse(0L);
        this.opening = opening;
        this.sinceNanos = nowNanos;
        isPlaceStored = opening == null
                && entry.filter(one -> one.owner() != null)
                        .flatMap(one -> Place.parse(one.offset()))
                        .equals(Optional.of(place));
        fetcher = fetchers.apply(this::add);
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
        if (message instanceof Message.Skip next && waiting.peekLast() instanceof Message.Skip last) {
            waiting.removeLast();
            waiting.add(last.and(next));
        } else {
            waiting.add(message);
        }
        waitingRecords += recordsOf(message);
        bytes += bytesOf(message);
    }

    /**
     * Groups that both keep up overtake each other all the time. So only the messages that another had saved at the last
     * look, and that are still unsaved here, become repeats.
     *
     * @param reached see {@link Starts#reached}
     * @param ownStamp of this group's offset
     */
    void compareWithOthers(long reached, long ownStamp) {
        behindOthers = behindOthers.from(place.read()).and(seenElsewhere.from(place.read()));
        seenElsewhere = reached > place.reached() ? new Repeats(reached, seenStamp) : Repeats.NONE;
        seenStamp = ownStamp;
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
        return new Cut(this, stored, place.repeating(behindOthers), taken, opening);
    }

    void acknowledge(Cut cut, String reached) {
        place = Place.parse(reached).orElseThrow();
        stored = reached;
        opening = null;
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
