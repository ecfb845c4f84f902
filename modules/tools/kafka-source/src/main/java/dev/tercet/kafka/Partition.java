package dev.tercet.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One partition's messages, from their reading until their acknowledgement, for as long as this consumer has it. */
final class Partition {
    /** About what a message takes on the heap beside its value. */
    private static final long MESSAGE_BYTES = 100;

    private static final int LARGE_BYTES = 1 << 20;

    /** @param next the offset to commit once it is acknowledged */
    record Cut(Partition partition, Slice slice, List<Message> messages, OffsetAndMetadata next) {}

    final TopicPartition name;
    private final Deque<Message> waiting = new ArrayDeque<>();
    private final Deque<Slice> inFlight = new ArrayDeque<>();

    /** The slices that an earlier consumer may have sent, or null until they are known. */
    private @Nullable Deque<Slice> inherited;

    private OffsetAndMetadata acknowledged;
    private OffsetAndMetadata read;
    private long cutThrough;
    private long waitingBytes;

    Partition(TopicPartition name, long firstOffset) {
        this.name = name;
        acknowledged = new OffsetAndMetadata(firstOffset);
        read = acknowledged;
        // A transaction's marker moves the offset without a message. Left uncommitted, it would later pass for a loss.
        cutThrough = -1;
    }

    void add(List<Message> messages, OffsetAndMetadata next) {
        waiting.addAll(messages);
        waitingBytes += messages.stream().mapToLong(Partition::bytesOf).sum();
        read = next;
    }

    boolean knowsItsPast() {
        return inherited != null;
    }

    void inherit(List<Slice> slices) {
        inherited = new ArrayDeque<>(slices);
        inherited.removeIf(slice -> slice.end() <= acknowledged.offset());
    }

    boolean canBeCut() {
        return inherited != null
                && (inherited.isEmpty()
                        ? read.offset() > cutThrough
                        : read.offset() >= inherited.getFirst().end());
    }

    boolean isLarge() {
        return waitingBytes >= LARGE_BYTES;
    }

    /** @param newSlice makes a slice with the given end, unless an inherited one comes first */
    Cut cut(LongFunction<Slice> newSlice) {
        Deque<Slice> earlier = Objects.requireNonNull(inherited);
        Slice slice = earlier.isEmpty() ? newSlice.apply(read.offset()) : earlier.removeFirst();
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
    void acknowledge(Cut cut) {
        inFlight.removeFirst();
        acknowledged = cut.next;
    }

    GroupOffsets.Position position() {
        return new GroupOffsets.Position(
                acknowledged,
                Stream.concat(inFlight.stream(), Objects.requireNonNull(inherited).stream())
                        .toList());
    }

    private static long bytesOf(Message message) {
        byte[] value = message.original().value();
        return MESSAGE_BYTES + (value == null ? 0 : value.length);
    }
}
