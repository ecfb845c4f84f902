package dev.tercet.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One partition's messages, from their reading until they are confirmed, for as long as this consumer has it. */
final class Partition {
    private static final Logger LOG = LoggerFactory.getLogger(Partition.class);

    /** About what a message takes on the heap beside its value. */
    private static final long MESSAGE_BYTES = 100;

    static final int LARGE_BYTES = 1 << 20;

    /** Kafka allows 4 kB beside an offset. This leaves room for one more slice, and for the cluster's name. */
    private static final int MOST_CHARACTERS = 3_700;

    /** A new leader may show less of its log for a moment than the old one did. */
    private static final Duration SHORT_FOR = Duration.ofSeconds(5);

    /** @param next the offset to commit once it is confirmed */
    record Cut(Partition partition, Slice slice, List<Message> messages, OffsetAndMetadata next, Repeats repeats) {
        /** Whether the site may have saved this slice, and yet not know it again. */
        boolean mayBeRenamedAt(long now) {
            return slice.isReadDifferently() || (slice.mayBeForgottenAt(now) && !slice.wasAcknowledged());
        }

        /** A replay may then leave out other records than before, and so get a new stamp for all the rest. */
        boolean hasRepeats() {
            return !messages.isEmpty() && messages.getFirst().original().offset() < repeats.before();
        }

        /** The erasures from this stamp on would be undone if the message were saved again. */
        long mayBeSavedSince(Message message, boolean mayBeRenamed) {
            return Math.min(
                    repeats.from(message.original().offset()).since(),
                    mayBeRenamed ? slice.earliestStamp() : Long.MAX_VALUE);
        }
    }

    private record Unconfirmed(Slice slice, OffsetAndMetadata next, Future<?> confirmed) {}

    final TopicPartition name;
    private final Deque<Message> waiting = new ArrayDeque<>();
    private final Deque<Slice> inFlight = new ArrayDeque<>();
    private final Deque<Cut> withheld = new ArrayDeque<>();
    private final Deque<Unconfirmed> unconfirmed = new ArrayDeque<>();

    /** The slices that an earlier consumer may have sent, or null until they are known. */
    private @Nullable Deque<Slice> inherited;

    /** Inherited slices whose messages have been read again, and are the same. They come before the others. */
    private final Deque<Slice> replays = new ArrayDeque<>();

    private Repeats repeats = Repeats.NONE;
    private final Supplier<OptionalLong> lag;

    /** Since when the log has been seen to end among the next inherited slices. */
    private @Nullable Long shortSinceNanos;

    /** Each of these offsets has its leader's epoch, by which the brokers tell that their log was cut before it. */
    private OffsetAndMetadata confirmed;

    private OffsetAndMetadata afterLastCut;
    private OffsetAndMetadata read;
    private long cutThrough;
    private List<Slice> named = List.of();
    private long waitingBytes;
    private boolean holdsBadEnd;

    /** @param lag how far its log goes beyond what has been read, if that is known */
    Partition(TopicPartition name, long firstOffset, Supplier<OptionalLong> lag) {
        this.lag = lag;
        this.name = name;
        confirmed = new OffsetAndMetadata(firstOffset);
        read = confirmed;
        afterLastCut = confirmed;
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
        return named.contains(slice);
    }

    void committed(GroupOffsets.Position position) {
        named = position.slices();
    }

    boolean knowsItsPast() {
        return inherited != null;
    }

    void inherit(GroupOffsets.Past past) {
        Optional<GroupOffsets.Position> committed = past.position();
        inherited =
                new ArrayDeque<>(committed.map(GroupOffsets.Position::slices).orElse(List.of()));
        repeats = past.repeats();
        inherited.removeIf(slice -> slice.end() <= confirmed.offset());
        confirmed = committed
                .map(GroupOffsets.Position::next)
                .filter(next -> next.offset() <= confirmed.offset())
                .orElse(confirmed);
        afterLastCut = confirmed;
    }

    /** The next slice of an earlier consumer, once its messages have been read again and found to be the same. */
    Optional<Slice> nextReplay() {
        if (replays.isEmpty() && inherited != null && !inherited.isEmpty()) {
            compareNext(inherited);
        }
        return Optional.ofNullable(replays.peekFirst());
    }

    /** Compares the slices that share the next content. A list that was committed without contents can only be trusted. */
    private void compareNext(Deque<Slice> slices) {
        Slice last = slices.stream()
                .filter(slice -> slice.content() != null)
                .findFirst()
                .orElse(slices.getFirst());
        Content expected = last.content();
        if (read.offset() < last.end() && (expected == null || waiting.size() <= expected.messages())) {
            return;
        }
        Deque<Message> messages = waiting.stream()
                .takeWhile(message -> message.original().offset() < last.end())
                .collect(Collectors.toCollection(ArrayDeque::new));
        List<Slice> same = new ArrayList<>();
        Content found = Content.NONE;
        for (Slice slice :
                slices.stream().takeWhile(each -> each.end() <= last.end()).toList()) {
            Content content = Content.of(takeBefore(slice.end(), messages));
            same.add(slice.holding(content));
            found = found.plus(content);
        }
        if (expected == null || expected.hasMessagesOf(found)) {
            if (expected == null) {
                // An earlier release may have read these messages differently, or cut other batches from them.
                repeats = repeats.and(Repeats.of(slices));
            } else if (!expected.equals(found)) {
                same.replaceAll(slice ->
                        slice.holding(Objects.requireNonNull(slice.content()).withoutReading()));
            }
            slices.removeIf(slice -> slice.end() <= last.end());
            replays.addAll(same);
            shortSinceNanos = null;
        } else {
            disown(slices);
        }
    }

    /** Whether it waits for more of the messages that an earlier consumer has read. */
    boolean lacksInheritedMessages() {
        return nextReplay().isEmpty() && inherited != null && !inherited.isEmpty();
    }

    /** Only if it {@link #lacksInheritedMessages}, although the whole log has been read. */
    void logHasEnded(long nowNanos) {
        if (shortSinceNanos == null) {
            shortSinceNanos = nowNanos;
        } else if (nowNanos - shortSinceNanos >= SHORT_FOR.toNanos()) {
            disown(Objects.requireNonNull(inherited));
        }
    }

    /** What is saved under these slices' names says nothing about the messages that now have their offsets. */
    private void disown(Deque<Slice> slices) {
        LOG.warn(
                "From offset {} on, {} no longer holds the messages that were sent from it, as after a broker's loss of"
                        + " data, a compaction or a move to a mirror. What it holds now is sent as new, but"
                        + " the calls of numbers that have been erased go to the dead letters",
                afterLastCut.offset(),
                name);
        // A mirror may have them anywhere in its log.
        repeats = repeats.and(Repeats.atAnyTime(
                read.offset() + lag.get().orElse(slices.getLast().end())));
        slices.clear();
    }

    /**
     * Whether the messages after the last good one get slices of their own, which stay unacknowledged once they are dead
     * letters. A later consumer with other options then saves them.
     */
    void holdBadEnd(boolean isHeld) {
        holdsBadEnd = isHeld;
        // If they alone fill the offset's metadata, no later message could be sent.
        if (!isHeld || (!withheld.isEmpty() && unconfirmed.isEmpty() && inFlight.isEmpty() && isFull())) {
            releaseWithheld();
        }
    }

    boolean holdsBadEnd() {
        return holdsBadEnd;
    }

    boolean hasNewSlice() {
        return hasReplayedAll() && endOfNewSlice() > cutThrough && !isFull();
    }

    private long endOfNewSlice() {
        return !holdsBadEnd
                ? read.offset()
                : waiting.reversed().stream()
                        .filter(Message.Good.class::isInstance)
                        .mapToLong(good -> good.original().offset() + 1)
                        .findFirst()
                        .orElse(read.offset());
    }

    private boolean hasReplayedAll() {
        return inherited != null && inherited.isEmpty() && replays.isEmpty();
    }

    /** Its next slice then goes as a bundle even if it is alone, since a bundle's batches are sent side by side. */
    boolean hasSeveralMinutes() {
        LongSummaryStatistics minutes = waiting.stream()
                .filter(Message.Good.class::isInstance)
                .mapToLong(message -> ((Message.Good) message).calledAt())
                .summaryStatistics();
        return minutes.getMin() < minutes.getMax();
    }

    long waitingBytes() {
        return waitingBytes;
    }

    /** Whether it has as many slices as can be committed, so that no new one can be cut until some are confirmed. */
    boolean isFull() {
        return hasReplayedAll() && Slice.encode(position().slices()).length() > MOST_CHARACTERS;
    }

    boolean isLarge() {
        return waitingBytes >= LARGE_BYTES;
    }

    /** Only if it has a {@link #nextReplay}. */
    Cut cutReplay() {
        Slice slice = replays.removeFirst();
        return cut(slice, takeBefore(slice.end(), waiting));
    }

    /** @param newSlice makes a slice with the given end */
    Cut cutNew(LongFunction<Slice> newSlice) {
        long end = endOfNewSlice();
        List<Message> messages = takeBefore(end, waiting);
        return cut(newSlice.apply(end).holding(Content.of(messages)), messages);
    }

    private static List<Message> takeBefore(long end, Deque<Message> messages) {
        List<Message> taken = new ArrayList<>();
        while (!messages.isEmpty() && messages.getFirst().original().offset() < end) {
            taken.add(messages.removeFirst());
        }
        return taken;
    }

    private Cut cut(Slice slice, List<Message> messages) {
        waitingBytes -= messages.stream().mapToLong(Partition::bytesOf).sum();
        inFlight.add(slice);
        cutThrough = slice.end();
        if (slice.end() == read.offset()) {
            afterLastCut = read;
        } else if (!messages.isEmpty()) {
            afterLastCut = after(messages.getLast().original());
        }
        return new Cut(this, slice, messages, afterLastCut, repeats);
    }

    static OffsetAndMetadata after(ConsumerRecord<?, ?> message) {
        return new OffsetAndMetadata(message.offset() + 1, message.leaderEpoch(), "");
    }

    /** Takes the cuts in their order. */
    void acknowledge(Cut cut, Destination.Saved saved) {
        inFlight.removeFirst();
        if (holdsBadEnd
                && !cut.slice.wasAcknowledged()
                && cut.messages.stream().noneMatch(Message.Good.class::isInstance)) {
            withheld.add(cut);
        } else {
            releaseWithheld();
            awaitConfirmation(cut, saved);
        }
    }

    private void releaseWithheld() {
        while (!withheld.isEmpty()) {
            awaitConfirmation(withheld.removeFirst(), Destination.Saved.nothing());
        }
    }

    private void awaitConfirmation(Cut cut, Destination.Saved saved) {
        Slice slice = cut.slice.acknowledged(Math.max(saved.stamp(), cut.slice.savedBy()));
        unconfirmed.add(new Unconfirmed(slice, cut.next, saved.confirmed()));
    }

    /** Moves the offset past the slices that are confirmed, and says whether there were any. Throws if one never can be. */
    boolean confirm() {
        int before = unconfirmed.size();
        while (!unconfirmed.isEmpty() && Delivery.hasSucceeded(unconfirmed.getFirst().confirmed)) {
            confirmed = unconfirmed.removeFirst().next;
        }
        repeats = repeats.from(confirmed.offset());
        return unconfirmed.size() < before;
    }

    boolean awaitsConfirmation() {
        return !unconfirmed.isEmpty();
    }

    GroupOffsets.Position position() {
        List<Slice> slices = new ArrayList<>();
        unconfirmed.forEach(saved -> slices.add(saved.slice));
        withheld.forEach(cut -> slices.add(cut.slice));
        slices.addAll(inFlight);
        slices.addAll(replays);
        slices.addAll(Objects.requireNonNull(inherited));
        return new GroupOffsets.Position(confirmed, slices, repeats);
    }

    private static long bytesOf(Message message) {
        byte[] value = message.original().value();
        return MESSAGE_BYTES + (value == null ? 0 : value.length);
    }
}
