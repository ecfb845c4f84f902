package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the consumer's position in one partition, and makes sure that what it fetches follows on what was read before.
 * Kafka tells of a log that was cut, but not of brokers that were put back from a copy. So at the start, and after every
 * silence, the last message is fetched again and compared with its {@link Witness}.
 */
final class Fetcher {
    private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

    /** No broker is stopped, put back and started in less. */
    private static final Duration SILENCE = Duration.ofSeconds(3);

    private final Consumer<?, ?> consumer;
    private final Logs logs;
    private final TopicPartition name;
    private final LongConsumer onRewind;

    /** The offset from which messages are new. */
    private long end;

    private Optional<Integer> epoch;
    private @Nullable Witness last;
    private int leaderEpoch;
    private long heardNanos;
    private boolean awaitsLast;

    /** Once is enough for each message, or brokers that are slow to answer would never get past it. */
    private boolean hasAskedAgain;

    /** @param onRewind is told from which offset the brokers have lost messages */
    Fetcher(Consumer<?, ?> consumer, Logs logs, TopicPartition name, Place place, LongConsumer onRewind, long nanos) {
        this.consumer = consumer;
        this.logs = logs;
        this.name = name;
        this.onRewind = onRewind;
        end = place.next();
        epoch = place.epoch();
        last = place.witness();
        heardNanos = nanos;
        seek();
    }

    /** The greatest that the partition is known to have had. */
    int leaderEpoch() {
        return Math.max(leaderEpoch, epoch.orElse(0));
    }

    /**
     * Fails with HISTORY_GONE if the leader's epoch has fallen. The consumer would wait for ever for one that is as late.
     *
     * @param known {@link #leaderEpoch()} from before the brokers were asked
     */
    void requireLeader(Logs.Extent extent, int known) {
        if (extent.leaderEpoch() >= 0 && extent.leaderEpoch() < known) {
            throw wentBack("its leader's epoch has fallen from " + known + " to " + extent.leaderEpoch());
        }
        leaderEpoch = Math.max(leaderEpoch, extent.leaderEpoch());
    }

    /**
     * Returns the new ones among a poll's messages, or nothing if that poll has got no further. Fails with HISTORY_GONE if
     * the log is another, and the brokers cannot say from where.
     *
     * @param next the consumer's position after them
     */
    Optional<List<ConsumerRecord<byte[], byte[]>>> admit(
            List<ConsumerRecord<byte[], byte[]>> polled, OffsetAndMetadata next, long nanos) {
        if (polled.isEmpty() && next.offset() <= end) {
            return Optional.empty();
        }
        boolean wasSilent = nanos - heardNanos >= SILENCE.toNanos();
        heardNanos = nanos;
        if (wasSilent && last != null && !awaitsLast && !hasAskedAgain) {
            hasAskedAgain = true;
            seek();
            return Optional.empty();
        }
        List<ConsumerRecord<byte[], byte[]>> fresh = awaitsLast && last != null ? after(last, polled, next) : polled;
        awaitsLast = false;
        if (!fresh.isEmpty() && fresh.getFirst().offset() < end) {
            rewind(fresh.getFirst().offset());
        }
        if (next.offset() <= end) {
            return Optional.empty();
        }
        end = next.offset();
        epoch = next.leaderEpoch();
        last = fresh.isEmpty() ? last : Witness.of(fresh.getLast());
        hasAskedAgain = false;
        return Optional.of(fresh);
    }

    private List<ConsumerRecord<byte[], byte[]>> after(
            Witness witness, List<ConsumerRecord<byte[], byte[]>> polled, OffsetAndMetadata next) {
        ConsumerRecord<byte[], byte[]> first = polled.isEmpty() ? null : polled.getFirst();
        if (first != null && Witness.of(first).equals(witness)) {
            return first.offset() < end ? polled.subList(1, polled.size()) : polled;
        }
        boolean isReplaced = first != null && first.offset() == witness.offset();
        int found = (first == null ? next.leaderEpoch() : first.leaderEpoch()).orElse(0);
        if (found > epoch.orElse(Integer.MAX_VALUE)) {
            // The brokers have vouched for the log up to here, so it was cut just at this message.
            end = isReplaced ? witness.offset() + 1 : end;
        } else if (isReplaced || !logs.mayCompact(name.topic())) {
            throw wentBack("the message at offset " + witness.offset() + " is not the one that was read there");
        }
        return polled;
    }

    /** The brokers have lost their messages from this offset on. */
    void goBackTo(long offset) {
        rewind(offset);
        seek();
    }

    /** Goes on at the log's start, and returns true, if the brokers have dropped no message that is still to be read. */
    boolean passDropped(long start, long doneBefore) {
        if (start > Math.max(end, doneBefore)) {
            return false;
        }
        end = Math.max(end, start);
        epoch = Optional.empty();
        last = null;
        seek();
        return true;
    }

    private void rewind(long offset) {
        LOG.warn(
                "The brokers have lost the messages of {} from offset {} on. Going on with those in their place",
                name,
                offset);
        end = offset;
        epoch = Optional.empty();
        last = null;
        onRewind.accept(offset);
    }

    private void seek() {
        awaitsLast = last != null;
        consumer.seek(name, new OffsetAndMetadata(last == null ? end : last.offset(), epoch, ""));
    }

    private TercetException wentBack(String sign) {
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                "the brokers' log of " + name + " has gone back, as when they are restored from a copy: " + sign
                        + ". Newer messages may have offsets that the group has passed. Stop the group's sources, and"
                        + " run kafka-consumer-groups.sh --reset-offsets --execute --topic " + name.topic()
                        + " for the group, with a --to-datetime before the copy was made, or with --to-earliest");
    }
}
