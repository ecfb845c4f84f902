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
 * meanwhile. Partitions are fetched in any order, and a key may put all bad messages into one. So the source stops only if
 * the partitions in which they lead hold at least half of the topic, and otherwise the doubt passes. See journal/kafka-topics-as-they-come.md.
 */
final class MessageReader {
    private static final Logger LOG = LoggerFactory.getLogger(MessageReader.class);

    /** The partitions' leads are capped at this together, so that a change of format is noticed. A doubt lasts no longer. */
    private static final int RECENT_MESSAGES = 1_000;

    /** However many partitions share that cap, each may have this lead. */
    private static final int LEAST_CAP = 50;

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
        if (message instanceof Message.Good(var original, var _, var _, var _)) {
            byTopic.computeIfAbsent(original.topic(), Tally::new).addGood(original.partition());
        } else if (message instanceof Message.Bad(var original, var problem) && original.offset() >= readBefore) {
            byTopic.computeIfAbsent(original.topic(), Tally::new).addBad(original.partition(), problem.reason());
        }
    }

    boolean trusts(String topic) {
        Tally tally = byTopic.get(topic);
        return tally == null || !tally.isInDoubt() || (tally.hasWaited() && !tally.isMostlyBad());
    }

    boolean awaitsFirstGood(String topic) {
        Tally tally = byTopic.get(topic);
        return tally != null && !tally.hasGood && tally.goodLead < 0;
    }

    /** Learns how many messages the partitions hold, also those that other sources read. */
    void weigh(Map<TopicPartition, Logs.Extent> extents) {
        extents.forEach((partition, log) -> byTopic.computeIfAbsent(partition.topic(), Tally::new)
                .sizes
                .put(partition.partition(), log.end() - log.start() + 1));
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

        private final Map<Integer, Integer> leads = new HashMap<>();
        private final Map<Integer, Long> sizes = new HashMap<>();

        /** The sum of the leads. */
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
            count(partition, 1);
            if (goodLead >= (long) cap() * leads.size() && !reasons.isEmpty()) {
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
            count(partition, -1);
            reasons.merge(reason, 1L, Long::sum);
            if (badRuns.merge(partition, 1, Integer::sum) > 2 * RECENT_MESSAGES) {
                throw mostlyBad();
            }
            countIfInDoubt();
        }

        private int cap() {
            return Math.max(LEAST_CAP, RECENT_MESSAGES / Math.max(1, leads.size()));
        }

        private void count(int partition, int step) {
            int before = leads.computeIfAbsent(partition, _ -> 0);
            int after = Math.clamp(before + step, -cap(), cap());
            if (after != before) {
                leads.put(partition, after);
                goodLead += after - before;
            }
        }

        private void countIfInDoubt() {
            if (isInDoubt() && ++readInDoubt % RECENT_MESSAGES == 0 && isMostlyBad()) {
                throw mostlyBad();
            }
        }

        boolean isMostlyBad() {
            long all = sizes.values().stream().mapToLong(size -> size).sum();
            long bad = leads.entrySet().stream()
                    .filter(lead -> lead.getValue() < 0)
                    .mapToLong(lead -> sizes.getOrDefault(lead.getKey(), 0L))
                    .sum();
            return !hasGood || 2 * bad >= all;
        }

        boolean hasWaited() {
            return nanos.getAsLong() - doubtedSinceNanos >= DOUBT_FOR.toNanos();
        }

        boolean isInDoubt() {
            return goodLead <= (hasGood ? -TELLING_LEAD : -1);
        }

        void requirePatience() {
            if (goodLead <= -TELLING_LEAD && hasWaited() && isMostlyBad()) {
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
