package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * meanwhile. See journal/kafka-topics-as-they-come.md.
 */
final class MessageReader {
    private static final Logger LOG = LoggerFactory.getLogger(MessageReader.class);

    /** The good messages' lead is capped at this, so that a change of format is noticed. A doubt lasts no longer. */
    private static final int RECENT_MESSAGES = 1_000;

    /** A smaller lead of the bad messages may well be chance. */
    private static final int TELLING_LEAD = 5;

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
     * @param readBefore the bad messages before this offset are dead letters already, and were judged then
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
                            judge(message, readBefore);
                        }
                    });
        }
        return messages;
    }

    private void judge(Message message, long readBefore) {
        if (message instanceof Message.Good(var original, var _, var _)) {
            byTopic.computeIfAbsent(original.topic(), Tally::new).addGood(original.partition());
        } else if (message instanceof Message.Bad(var original, var problem) && original.offset() >= readBefore) {
            byTopic.computeIfAbsent(original.topic(), Tally::new).addBad(original.partition(), problem.reason());
        }
    }

    boolean trusts(String topic) {
        Tally tally = byTopic.get(topic);
        return tally == null || !tally.isInDoubt();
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

    private final class Tally {
        private final String topic;

        /** Of the bad messages since the good ones last had their full lead. */
        private final Map<String, Long> reasons = new HashMap<>();

        /** The bad messages since the last good one of each partition. */
        private final Map<Integer, Integer> badRuns = new HashMap<>();

        private long goodLead;
        private boolean hasGood;
        private long readInDoubt;
        private long doubtedSinceNanos;

        Tally(String topic) {
            this.topic = topic;
        }

        void addGood(int partition) {
            if (!badRuns.isEmpty()) {
                badRuns.remove(partition);
            }
            hasGood = true;
            goodLead = Math.min(goodLead + 1, RECENT_MESSAGES);
            if (goodLead == RECENT_MESSAGES && !reasons.isEmpty()) {
                reasons.clear();
            }
            countIfInDoubt();
        }

        void addBad(int partition, String reason) {
            if (!hasGood && goodLead == 0) {
                LOG.warn("Nothing of {} is committed until it has a good message: {}", topic, reason);
            }
            if (!isInDoubt()) {
                readInDoubt = 0;
                doubtedSinceNanos = nanos.getAsLong();
            }
            goodLead--;
            reasons.merge(reason, 1L, Long::sum);
            if (badRuns.merge(partition, 1, Integer::sum) > 2 * RECENT_MESSAGES) {
                throw mostlyBad();
            }
            countIfInDoubt();
        }

        private void countIfInDoubt() {
            if (isInDoubt() && ++readInDoubt >= RECENT_MESSAGES) {
                throw mostlyBad();
            }
        }

        boolean isInDoubt() {
            return goodLead <= (hasGood ? -TELLING_LEAD : -1);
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
