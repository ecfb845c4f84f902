package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the consumer's position in one partition, and makes sure that what it fetches follows on what was read before.
 * Kafka tells of a log that was cut, but not of brokers that were put back from a copy, nor of a replica that returns with
 * an end that had been given up. So the {@link Trail} is fetched again and compared. It awaits:
 *
 * <ul>
 *   <li>LAST at the start, after a silence, and when the leader's epoch changes;
 *   <li>FIRST if the log seems to be cut within the last epoch. It goes back to the cut if that message is the same;
 *   <li>ANCHOR if either is another. It reads on from there, or fails if that is another too;
 *   <li>ANY message before its place if it has no trail, as after a reset or a cut;
 *   <li>NOTHING once it has found what it awaited.
 * </ul>
 */
final class Fetcher {
    private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

    /** No broker is stopped, put back and started in less. */
    private static final Duration SILENCE = Duration.ofSeconds(3);

    /** A consumer that can find a leader which is late enough has fetched from it by then. */
    private static final Duration FALLEN_FOR = Duration.ofMinutes(1);

    /** Among so many offsets there is usually a message, beside the markers of transactions. */
    private static final long LOOK_BACK = 8;

    private enum Awaited {
        LAST,
        FIRST,
        ANCHOR,
        ANY,
        NOTHING
    }

    /** Is told what the partition's place must learn apart from new messages. */
    interface Notes {
        void add(Message message);
    }

    private final Consumer<?, ?> consumer;
    private final Logs logs;
    private final TopicPartition name;
    private final Notes notes;

    /** The offset from which messages are new. */
    private long end;

    private Trail trail;
    private Awaited awaited = Awaited.NOTHING;
    private long reportedCut;
    private int leaderEpoch;
    private long heardNanos;

    /** When the leader's epoch was first seen to have fallen, unless something has been fetched since. */
    private @Nullable Long fallenNanos;

    /** The epoch of the next message, once that has made it fetch the last again. A slow broker must get past that. */
    private @Nullable Integer askedFor;

    Fetcher(Consumer<?, ?> consumer, Logs logs, TopicPartition name, Place place, Notes notes, long nanos) {
        this.consumer = consumer;
        this.logs = logs;
        this.name = name;
        this.notes = notes;
        end = place.next();
        trail = place.trail();
        heardNanos = nanos;
        seek(0);
    }

    /** The greatest that the partition is known to have had. */
    int leaderEpoch() {
        return Math.max(leaderEpoch, trail.epoch().orElse(0));
    }

    /**
     * Fails with HISTORY_GONE if the leader's epoch has fallen, and nothing can be fetched. The consumer would wait for
     * ever for one that is as late. The epoch alone proves nothing, since a leader that is cut off goes on answering.
     *
     * @param known {@link #leaderEpoch()} from before the brokers were asked
     */
    void requireLeader(Logs.Extent extent, int known, long nanos) {
        if (extent.leaderEpoch() < 0
                || extent.leaderEpoch() >= known
                || trail.epoch().isEmpty()) {
            fallenNanos = null;
        } else if (fallenNanos == null) {
            fallenNanos = nanos;
            if (awaited == Awaited.NOTHING) {
                seek(extent.start());
            }
        } else if (nanos - fallenNanos >= FALLEN_FOR.toNanos()) {
            throw wentBack(
                    "its leader's epoch has fallen from " + known + " to " + extent.leaderEpoch()
                            + ", unless a broker that is cut off from the others has answered, in which case a restart will do");
        }
        leaderEpoch = Math.max(leaderEpoch, extent.leaderEpoch());
    }

    /**
     * Returns the new ones among a poll's messages, or nothing if that poll has got no further. Fails with HISTORY_GONE if
     * the log is another, and it is not known from where.
     *
     * @param next the consumer's position after them
     */
    Optional<List<ConsumerRecord<byte[], byte[]>>> admit(
            List<ConsumerRecord<byte[], byte[]>> polled, OffsetAndMetadata next, long nanos) {
        if (polled.isEmpty() && next.offset() <= end) {
            return Optional.empty();
        }
        int epoch = (polled.isEmpty() ? next.leaderEpoch() : polled.getFirst().leaderEpoch()).orElse(0);
        boolean mayBeAnother = nanos - heardNanos >= SILENCE.toNanos()
                || epoch != trail.epoch().orElse(0);
        heardNanos = nanos;
        fallenNanos = null;
        if (awaited == Awaited.NOTHING && mayBeAnother && trail.last() != null && !Objects.equals(askedFor, epoch)) {
            askedFor = epoch;
            seek(0);
            return Optional.empty();
        }
        int old = switch (awaited) {
            case LAST -> compareLast(Objects.requireNonNull(trail.last()), polled, epoch);
            case FIRST -> compareFirst(Objects.requireNonNull(trail.first()), polled);
            case ANCHOR -> compareAnchor(Objects.requireNonNull(trail.anchor()), polled);
            case ANY -> adopt(polled, next);
            case NOTHING -> 0;
        };
        if (old < 0) {
            return Optional.empty();
        }
        awaited = Awaited.NOTHING;
        List<ConsumerRecord<byte[], byte[]>> fresh = polled.subList(old, polled.size());
        if (!fresh.isEmpty() && fresh.getFirst().offset() < end) {
            // Only the markers after the last message were lost.
            rewind(fresh.getFirst().offset());
        }
        if (next.offset() <= end) {
            return Optional.empty();
        }
        for (int i = 0; i < fresh.size(); i++) {
            Optional<Integer> itsEpoch = fresh.get(i).leaderEpoch();
            if (i == 0
                    || i + 1 == fresh.size()
                    || !itsEpoch.equals(trail.epoch())
                    || !itsEpoch.equals(fresh.get(i + 1).leaderEpoch())) {
                trail = trail.to(itsEpoch, Witness.of(fresh.get(i)));
            }
        }
        trail = trail.to(next.leaderEpoch(), null);
        end = next.offset();
        askedFor = null;
        return Optional.of(fresh);
    }

    /** Like the next three, it returns how many of the messages are old, or -1 if it awaits another poll. */
    private int compareLast(Witness last, List<ConsumerRecord<byte[], byte[]>> polled, int epoch) {
        if (beginsWith(polled, last)) {
            return last.offset() < end ? 1 : 0;
        }
        boolean isReplaced = !polled.isEmpty() && polled.getFirst().offset() == last.offset();
        if (epoch > trail.epoch().orElse(Integer.MAX_VALUE)) {
            // The brokers have reported no cut before this message.
            if (!isReplaced && (polled.isEmpty() || polled.getFirst().offset() >= end)) {
                return 0;
            }
            goBackTo(last.offset(), 0);
            return -1;
        } else if (!isReplaced && epoch == trail.epoch().orElse(0) && logs.mayCompact(name.topic())) {
            return 0;
        }
        seekAnchor();
        return -1;
    }

    private int compareFirst(Witness first, List<ConsumerRecord<byte[], byte[]>> polled) {
        boolean isMissing = polled.isEmpty() || polled.getFirst().offset() != first.offset();
        if (beginsWith(polled, first) || (isMissing && logs.mayCompact(name.topic()))) {
            rewind(reportedCut);
            seek(first.offset());
        } else {
            seekAnchor();
        }
        return -1;
    }

    private int compareAnchor(Witness anchor, List<ConsumerRecord<byte[], byte[]>> polled) {
        if (!beginsWith(polled, anchor)) {
            throw differs();
        }
        rewind(anchor.offset() + 1);
        note(polled.getFirst());
        return 1;
    }

    private int adopt(List<ConsumerRecord<byte[], byte[]>> polled, OffsetAndMetadata next) {
        int old = (int)
                polled.stream().takeWhile(message -> message.offset() < end).count();
        if (next.offset() < end) {
            return -1;
        } else if (old > 0) {
            note(polled.get(old - 1));
        }
        return old;
    }

    private void note(ConsumerRecord<byte[], byte[]> last) {
        trail = trail.to(last.leaderEpoch(), Witness.of(last));
        notes.add(new Message.Skip(new OffsetAndMetadata(end, last.leaderEpoch(), ""), 0, trail.last()));
    }

    private static boolean beginsWith(List<ConsumerRecord<byte[], byte[]>> polled, Witness witness) {
        return !polled.isEmpty() && Witness.of(polled.getFirst()).equals(witness);
    }

    /** The brokers' log differs from this offset on at the latest. */
    void goBackTo(long cut, long logStart) {
        Witness first = trail.first();
        if (first != null && first.offset() < cut && first.offset() >= logStart) {
            reportedCut = cut;
            awaited = Awaited.FIRST;
            consumer.seek(name, first.offset());
        } else {
            rewind(cut);
            seek(logStart);
        }
    }

    /** Goes on, and returns true, if the brokers have dropped no message that is still to be read. */
    boolean passDropped(long logStart, long doneBefore) {
        if (awaited == Awaited.ANCHOR) {
            throw differs();
        } else if (awaited == Awaited.FIRST) {
            rewind(reportedCut);
        }
        if (logStart > Math.max(end, awaited == Awaited.FIRST ? 0 : doneBefore)) {
            return false;
        }
        end = Math.max(end, logStart);
        trail = Trail.of(Optional.empty());
        seek(logStart);
        return true;
    }

    private void rewind(long offset) {
        LOG.warn(
                "The brokers have lost the messages of {} from offset {} on. Going on with those in their place",
                name,
                offset);
        end = offset;
        trail = trail.cutAt(offset);
        notes.add(new Message.Rewind(offset));
    }

    private void seek(long logStart) {
        Witness last = trail.last();
        if (last == null && trail.epoch().isEmpty()) {
            awaited = Awaited.ANY;
            consumer.seek(name, Math.max(Math.min(logStart, end), end - LOOK_BACK));
        } else {
            awaited = last == null ? Awaited.NOTHING : Awaited.LAST;
            consumer.seek(name, new OffsetAndMetadata(last == null ? end : last.offset(), trail.epoch(), ""));
        }
    }

    private void seekAnchor() {
        Witness anchor = trail.anchor();
        if (anchor == null) {
            throw differs();
        }
        awaited = Awaited.ANCHOR;
        consumer.seek(name, anchor.offset());
    }

    private TercetException differs() {
        return wentBack("the message before offset " + end + " is not the one that was read there");
    }

    private TercetException wentBack(String sign) {
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                "the brokers' log of " + name + " has gone back, as when they are restored from a copy: " + sign
                        + ". Newer messages may have offsets that the group has passed. Stop the group's sources, and"
                        + " run kafka-consumer-groups.sh --reset-offsets --execute --topic " + name.topic()
                        + " for the group, with a --to-datetime before the copy or the fault, or with --to-earliest");
    }
}
