package dev.tercet.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One partition's messages, from their reading until they are confirmed, for as long as this consumer has it. */
final class Partition {
    /** About what a message takes on the heap beside its value. */
    private static final long MESSAGE_BYTES = 100;

    static final int LARGE_BYTES = 1 << 20;

    /** Kafka allows 4 kB beside an offset. This leaves room for one more slice, and for the cluster's name. */
    private static final int MOST_CHARACTERS = 3_500;

    /** @param next the offset to commit once it is confirmed */
    record Cut(Partition partition, Slice slice, List<Message> messages, OffsetAndMetadata next) {}

    private record Unconfirmed(Slice slice, OffsetAndMetadata next, Future<?> confirmed) {}

    final TopicPartition name;
    private final Deque<Message> waiting = new ArrayDeque<>();
    private final Deque<Slice> inFlight = new ArrayDeque<>();
    private final Deque<Unconfirmed> unconfirmed = new ArrayDeque<>();

    /** The slices that an earlier consumer may have sent, or null until they are known. */
    private @Nullable Deque<Slice> inherited;

    private OffsetAndMetadata confirmed;
    private OffsetAndMetadata read;
    private long cutThrough;
    private long namedThrough = -1;
    private long waitingBytes;

    Partition(TopicPartition name, long firstOffset) {
        this.name = name;
        confirmed = new OffsetAndMetadata(firstOffset);
        read = confirmed;
        // A transaction's marker moves the offset without a message. Left uncommitted, it would later pass for a loss.
        cutThrough = -1;
    }

    void add(List<Message> messages, OffsetAndMetadata next) {
        waiting.addAll(messages);
        waitingBytes += messages.stream().mapToLong(Partition::bytesOf).sum();
        read = next;
    }

    /** Whether the group's offset names this slice, so that it may be sent. */
    boolean hasNamed(Slice slice) {
        return slice.end() <= namedThrough;
    }

    void committed(GroupOffsets.Position position) {
        position.slices().forEach(slice -> namedThrough = Math.max(namedThrough, slice.end()));
    }

    boolean knowsItsPast() {
        return inherited != null;
    }

    void inherit(List<Slice> slices) {
        inherited = new ArrayDeque<>(slices);
        inherited.removeIf(slice -> slice.end() <= confirmed.offset());
    }

    /** The next slice of an earlier consumer, once all its messages have been read. */
    Optional<Slice> nextReplay() {
        return Optional.ofNullable(inherited == null ? null : inherited.peekFirst())
                .filter(slice -> read.offset() >= slice.end());
    }

    boolean hasNewSlice() {
        return inherited != null && inherited.isEmpty() && read.offset() > cutThrough && !isFull();
    }

    long waitingBytes() {
        return waitingBytes;
    }

    /** Whether it has as many slices as can be committed, so that no new one can be cut until some are confirmed. */
    boolean isFull() {
        return inherited != null
                && inherited.isEmpty()
                && Slice.encode(position().slices()).length() > MOST_CHARACTERS;
    }

    boolean isLarge() {
        return waitingBytes >= LARGE_BYTES;
    }

    /** Only if it has a {@link #nextReplay}. */
    Cut cutReplay() {
        return cut(Objects.requireNonNull(inherited).removeFirst());
    }

    /** @param newSlice makes a slice with the given end */
    Cut cutNew(LongFunction<Slice> newSlice) {
        return cut(newSlice.apply(read.offset()));
    }

    private Cut cut(Slice slice) {
        List<Message> messages = new ArrayList<>();
        while (!waiting.isEmpty() && waiting.getFirst().original().offset() < slice.end()) {
            messages.add(waiting.removeFirst());
            waitingBytes -= bytesOf(messages.getLast());
        }
        inFlight.add(slice);
        cutThrough = slice.end();
        Optional<Integer> leaderEpoch = messages.isEmpty()
                ? Optional.empty()
                : messages.getLast().original().leaderEpoch();
        return new Cut(
                this,
                slice,
                messages,
                slice.end() == read.offset() ? read : new OffsetAndMetadata(slice.end(), leaderEpoch, ""));
    }

    /** Takes the cuts in their order. */
    void acknowledge(Cut cut, Destination.Saved saved) {
        inFlight.removeFirst();
        Slice slice = cut.slice.acknowledged(Math.max(saved.stamp(), cut.slice.savedBy()));
        unconfirmed.add(new Unconfirmed(slice, cut.next, saved.confirmed()));
    }

    /** Moves the offset past the slices that are confirmed, and says whether there were any. Throws if one never can be. */
    boolean confirm() {
        int before = unconfirmed.size();
        while (!unconfirmed.isEmpty() && Delivery.hasSucceeded(unconfirmed.getFirst().confirmed)) {
            confirmed = unconfirmed.removeFirst().next;
        }
        return unconfirmed.size() < before;
    }

    boolean awaitsConfirmation() {
        return !unconfirmed.isEmpty();
    }

    GroupOffsets.Position position() {
        List<Slice> slices = new ArrayList<>();
        unconfirmed.forEach(saved -> slices.add(saved.slice));
        slices.addAll(inFlight);
        slices.addAll(Objects.requireNonNull(inherited));
        return new GroupOffsets.Position(confirmed, slices);
    }

    private static long bytesOf(Message message) {
        byte[] value = message.original().value();
        return MESSAGE_BYTES + (value == null ? 0 : value.length);
    }
}
