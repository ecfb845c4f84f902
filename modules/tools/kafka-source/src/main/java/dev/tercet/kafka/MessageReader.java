package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads messages, and judges whether each topic is being read in the right way. A few bad messages are what dead
 * letters are for. If most are bad, the options or the format are more likely at fault than the messages.
 *
 * <p>A topic is in doubt while it has given only bad messages, or its bad ones lead its good ones. Nothing of it is sent
 * or committed meanwhile. A change of format begins as a run of bad messages, so the commit of such a run waits
 * while it may still be one. See journal/kafka-topics-as-they-come.md.
 */
final class MessageReader {
    private static final Logger LOG = LoggerFactory.getLogger(MessageReader.class);

    /** The good messages' lead is capped at this, so that a change of format is noticed. A doubt lasts no longer. */
    private static final int RECENT_MESSAGES = 1_000;

    /** A smaller lead of the bad messages may well be chance. */
    private static final int TELLING_LEAD = 5;

    /** A shorter run of bad messages is committed once no more follow, so that a quiet topic's lag reaches 0. */
    private static final int LONG_RUN = 100;

    /** Partitions are fetched in any order, so the good messages may be a moment behind. */
    private static final Duration DOUBT_FOR = Duration.ofSeconds(5);

    private final MessageFormat format;
    private final boolean allowsMostlyBad;
    private final LongSupplier nanos;
    private final Map<String, Tally> byTopic = new HashMap<>();

    MessageReader(MessageFormat format, boolean allowsMostlyBad, LongSupplier nanos) {
        this.format = format;
        this.allowsMostlyBad = allowsMostlyBad;
        this.nanos = nanos;
    }

    /**
     * Reads in several threads. It gives up early on a hopeless topic, each of whose messages may cost a request.
     *
     * @param readBefore an earlier consumer has trusted the messages before this offset
     */
    List<Message> read(List<ConsumerRecord<byte[], byte[]>> originals, long readBefore) {
        List<Message> messages = new ArrayList<>(originals.size());
        for (int from = 0; from < originals.size(); from += RECENT_MESSAGES) {
            originals.subList(from, Math.min(from + RECENT_MESSAGES, originals.size())).parallelStream()
                    .map(original -> Message.read(original, format))
                    .toList()
                    .forEach(message -> {
                        messages.add(message);
                        if (!allowsMostlyBad) {
                            byTopic.computeIfAbsent(message.original().topic(), Tally::new)
                                    .add(message, message.original().offset() < readBefore);
                        }
                    });
        }
        return messages;
    }

    boolean trusts(String topic) {
        Tally tally = byTopic.get(topic);
        return tally == null || !tally.isInDoubt();
    }

    /** Whether the partition's messages after its last good one may be the first of a new format. */
    boolean doubtsTheEndOf(TopicPartition partition) {
        Tally tally = byTopic.get(partition.topic());
        if (tally == null) {
            return false;
        }
        Run own = tally.badRuns.get(partition.partition());
        return tally.badRun >= (isOver(tally.lastBadNanos) ? LONG_RUN : TELLING_LEAD)
                || (own != null && own.length >= TELLING_LEAD && !isOver(own.lastNanos));
    }

    private boolean isOver(long lastBadNanos) {
        return nanos.getAsLong() - lastBadNanos >= DOUBT_FOR.toNanos();
    }

    /** An earlier consumer read the partition in the same way, so a restart does not stop where that one went on. */
    void inheritTrust(TopicPartition partition) {
        Tally tally = byTopic.get(partition.topic());
        if (tally != null) {
            long credit = Objects.requireNonNullElse(tally.repeatedBad.remove(partition.partition()), 0L)
                    + (tally.hasInherited ? 0 : RECENT_MESSAGES);
            tally.hasInherited = true;
            tally.hasGood = true;
            tally.goodLead = Math.min(tally.goodLead + credit, RECENT_MESSAGES);
        }
    }

    /** Its messages will be read again, here or elsewhere. */
    void forget(TopicPartition partition) {
        Tally tally = byTopic.get(partition.topic());
        if (tally != null) {
            tally.badRuns.remove(partition.partition());
        }
    }

    /** Fails with BAD_RECORD if a doubt has lasted too long. */
    void requireMostlyGood() {
        byTopic.values().forEach(Tally::requirePatience);
    }

    private record Run(long length, long lastNanos) {}

    private final class Tally {
        private final String topic;

        /** Of the bad messages since the good ones last had their full lead. */
        private final Map<String, Long> reasons = new HashMap<>();

        /** The bad messages since the last good one of each partition. */
        private final Map<Integer, Run> badRuns = new HashMap<>();

        /** How many of each partition's bad messages an earlier consumer may have found bad too, and gone on. */
        private final Map<Integer, Long> repeatedBad = new HashMap<>();

        /** How many bad messages have come since the topic's last good one. */
        private long badRun;

        private long lastBadNanos;
        private long goodLead;
        private boolean hasGood;
        private boolean hasInherited;
        private long readInDoubt;
        private long doubtedSinceNanos;

        Tally(String topic) {
            this.topic = topic;
        }

        void add(Message message, boolean isRepeated) {
            boolean wasInDoubt = isInDoubt();
            if (message instanceof Message.Bad(var original, var problem)) {
                // A tombstone is right in any format.
                if (original.value() != null) {
                    if (!hasGood && goodLead == 0) {
                        LOG.warn("Nothing of {} is committed until it has a good message: {}", topic, problem.reason());
                    }
                    goodLead--;
                    reasons.merge(problem.reason(), 1L, Long::sum);
                    badRun++;
                    lastBadNanos = nanos.getAsLong();
                    if (isRepeated) {
                        repeatedBad.merge(original.partition(), 1L, Long::sum);
                    }
                    Run run = badRuns.merge(
                            original.partition(),
                            new Run(1, lastBadNanos),
                            (before, one) -> new Run(before.length + 1, one.lastNanos));
                    if (run.length > 2 * RECENT_MESSAGES) {
                        throw mostlyBad();
                    }
                }
            } else {
                hasGood = true;
                badRun = 0;
                if (!badRuns.isEmpty()) {
                    badRuns.remove(message.original().partition());
                }
                goodLead = Math.min(goodLead + 1, RECENT_MESSAGES);
                if (goodLead == RECENT_MESSAGES && !reasons.isEmpty()) {
                    reasons.clear();
                    repeatedBad.clear();
                }
            }
            if (!isInDoubt()) {
                return;
            } else if (!wasInDoubt) {
                readInDoubt = 0;
                doubtedSinceNanos = nanos.getAsLong();
            }
            long mayBeExcused =
                    repeatedBad.values().stream().mapToLong(Long::longValue).sum();
            if (isDoubtful(goodLead + mayBeExcused) && ++readInDoubt >= RECENT_MESSAGES) {
                throw mostlyBad();
            }
        }

        boolean isInDoubt() {
            return isDoubtful(goodLead);
        }

        private boolean isDoubtful(long lead) {
            return lead <= (hasGood ? -TELLING_LEAD : -1);
        }

        void requirePatience() {
            if (goodLead <= -TELLING_LEAD && nanos.getAsLong() - doubtedSinceNanos >= DOUBT_FOR.toNanos()) {
                throw mostlyBad();
            }
        }

        private TercetException mostlyBad() {
            String reason = Collections.max(reasons.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            String earlier = hasGood ? " Earlier ones may already be among the dead letters." : "";
            return new TercetException(
                    ErrorCode.BAD_RECORD,
                    "most of the latest messages in " + topic + " cannot be read, most often because: " + reason
                            + ". The source stops without committing them." + earlier
                            + " Check --format and --fields, or add"
                            + " --allow-mostly-bad if they do belong with the dead letters");
        }
    }
}
