package dev.tercet.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls Kafka, delivers the messages of several polls at once, and commits their offsets in order. While Tercet refuses
 * a batch, it pauses its partitions. One thread runs it.
 */
final class PollLoop implements ConsumerRebalanceListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PollLoop.class);
    private static final int POLLS_IN_FLIGHT = 16;
    private static final Duration POLL = Duration.ofMillis(20);

    private final Consumer<byte[], byte[]> consumer;
    private final GroupOffsets group;
    private final MessageFormat format;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final Deque<Delivery> deliveries = new ArrayDeque<>();
    private final Map<String, Long> reasons = new HashMap<>();
    private long acknowledgedRecords;
    private boolean paused;

    PollLoop(
            Consumer<byte[], byte[]> consumer,
            GroupOffsets group,
            MessageFormat format,
            Destination destination,
            DeadLetters deadLetters) {
        this.consumer = consumer;
        this.group = group;
        this.format = format;
        this.destination = destination;
        this.deadLetters = deadLetters;
    }

    /** One round. Throws if a delivery has failed for good. */
    KafkaSource.Progress step() {
        // A paused consumer still polls, so it keeps its partitions however long Tercet refuses.
        var messages = poll();
        // A transaction's marker moves the offset without a message. Left uncommitted, it would later pass for a loss.
        if (!messages.isEmpty() || !messages.nextOffsets().isEmpty()) {
            deliveries.add(new Delivery(messages, format, destination, deadLetters));
        }
        if (group.areOurs()) {
            commitAcknowledged();
        }
        applyBackpressure();
        long rejected = reasons.values().stream().mapToLong(Long::longValue).sum();
        return new KafkaSource.Progress(acknowledgedRecords, rejected, Map.copyOf(reasons), paused);
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        LOG.info("Reading {}", partitions);
        group.checkSoon();
        applyBackpressure();
    }

    /** The next consumer of these partitions starts from the last commit, and a late commit of ours must not move it. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        deliveries.forEach(delivery -> delivery.nextOffsets().keySet().removeAll(partitions));
        group.giveUp(partitions);
    }

    /** What is still in flight is not committed, and is read again at the next start. */
    @Override
    public void close() {
        deliveries.forEach(Delivery::cancel);
    }

    /** The consumer is set never to choose an offset by itself, since it would skip messages without a word. */
    private ConsumerRecords<byte[], byte[]> poll() {
        try {
            return consumer.poll(POLL);
        } catch (NoOffsetForPartitionException e) {
            group.begin(e.partitions());
            return ConsumerRecords.empty();
        } catch (OffsetOutOfRangeException e) {
            throw GroupOffsets.lost(
                    "the topic no longer has the group's next messages, at " + e.offsetOutOfRangePartitions());
        }
    }

    private void commitAcknowledged() {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        while (!deliveries.isEmpty() && deliveries.getFirst().isAcknowledged()) {
            Delivery delivery = deliveries.removeFirst();
            offsets.putAll(delivery.nextOffsets());
            acknowledgedRecords += delivery.records();
            delivery.reasons().forEach((reason, count) -> reasons.merge(reason, count, Long::sum));
        }
        if (!offsets.isEmpty()) {
            group.commit(offsets);
        }
    }

    private void applyBackpressure() {
        Optional<String> retryReason = deliveries.stream()
                .flatMap(delivery -> delivery.retryReason().stream())
                .findFirst();
        if (retryReason.isPresent() != paused) {
            paused = retryReason.isPresent();
            LOG.info(retryReason.map(why -> "Pausing: " + why).orElse("Resuming"));
        }
        if (paused || deliveries.size() >= POLLS_IN_FLIGHT) {
            consumer.pause(consumer.assignment());
        } else {
            consumer.resume(consumer.paused());
        }
    }
}
