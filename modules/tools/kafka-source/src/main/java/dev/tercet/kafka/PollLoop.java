package dev.tercet.kafka;

import dev.tercet.model.TercetException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls Kafka, cuts each partition into {@link Slice}s, delivers several at once, and commits their offsets in order.
 * While Tercet refuses a batch, it pauses its partitions. One thread runs it.
 */
final class PollLoop implements ConsumerRebalanceListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PollLoop.class);
    private static final int SLICES_IN_FLIGHT = 32;

    /** Each slice costs the cluster a receipt, so small ones take turns. */
    private static final Duration BETWEEN_SMALL_SLICES = Duration.ofMillis(20);

    private static final Duration FINISH_WITHIN = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(20);

    private final Consumer<byte[], byte[]> consumer;
    private final GroupOffsets group;
    private final MessageReader reader;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final Deque<Delivery> deliveries = new ArrayDeque<>();
    private final Map<String, Long> reasons = new HashMap<>();

    /** The one that was cut longest ago comes first. */
    private final Map<TopicPartition, Partition> partitions = new LinkedHashMap<>();

    /** The partitions whose position is not known to be committed, each with the number of its last change. */
    private final Map<Partition, Long> uncommitted = new HashMap<>();

    private final String producer = "kafka-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    private long nextSequence;
    private long changes;
    private long nextSmallSliceNanos = System.nanoTime();
    private boolean isFinishing;
    private long acknowledgedRecords;
    private boolean paused;

    /** Nothing is cut meanwhile, so whatever was read would pile up. */
    private boolean waitsForBrokers;

    PollLoop(
            Consumer<byte[], byte[]> consumer,
            GroupOffsets group,
            MessageReader reader,
            Destination destination,
            DeadLetters deadLetters) {
        this.consumer = consumer;
        this.group = group;
        this.reader = reader;
        this.destination = destination;
        this.deadLetters = deadLetters;
    }

    /** One round. Throws if a delivery has failed for good, or a topic cannot be read. */
    KafkaSource.Progress step() {
        // A paused consumer still polls, so it keeps its partitions however long Tercet refuses.
        ConsumerRecords<byte[], byte[]> polled = poll();
        if (!isFinishing) {
            try {
                take(polled);
                reader.requireMostlyGood();
            } catch (TercetException e) {
                // The remedy may take days, and the site forgets within hours whether it saved what is in flight.
                finish();
                throw e;
            }
        }
        waitsForBrokers = !group.areOurs();
        if (!waitsForBrokers) {
            acknowledge();
            if (!isFinishing) {
                cutSlices();
            }
            commit();
        }
        applyBackpressure();
        long rejected = reasons.values().stream().mapToLong(Long::longValue).sum();
        return new KafkaSource.Progress(acknowledgedRecords, rejected, Map.copyOf(reasons), paused);
    }

    /** Gives what is in flight a moment to end, so that the next start has nothing to send again. */
    KafkaSource.Progress finish() {
        isFinishing = true;
        long deadlineNanos = System.nanoTime() + FINISH_WITHIN.toNanos();
        stepUntil(deliveries::isEmpty, deadlineNanos);
        destination.confirmNow();
        return stepUntil(
                () -> uncommitted.isEmpty() && partitions.values().stream().noneMatch(Partition::awaitsConfirmation),
                deadlineNanos);
    }

    private KafkaSource.Progress stepUntil(BooleanSupplier isDone, long deadlineNanos) {
        KafkaSource.Progress progress;
        do {
            progress = step();
        } while (!isDone.getAsBoolean() && System.nanoTime() - deadlineNanos < 0);
        return progress;
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
        LOG.info("Reading {}", assigned);
        group.checkSoon();
        applyBackpressure();
    }

    /** The next consumer of these partitions starts from the last commit, and a late commit of ours must not move it. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
        partitions.keySet().removeAll(revoked);
        uncommitted.keySet().removeIf(partition -> !isOurs(partition));
        deliveries.removeIf(delivery -> !delivery.isStarted() && !isOurs(delivery.cut.partition()));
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
        } catch (KafkaException e) {
            // A poll reads the group's offsets too, for each partition that is new to it.
            GroupOffsets.throwUnlessPassing(e);
            return ConsumerRecords.empty();
        }
    }

    private void take(ConsumerRecords<byte[], byte[]> polled) {
        Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>(polled.nextOffsets());
        // An interceptor may have left them out.
        polled.partitions()
                .forEach(name -> nextOffsets.computeIfAbsent(
                        name,
                        _ -> new OffsetAndMetadata(
                                polled.records(name).getLast().offset() + 1)));
        nextOffsets.forEach((name, next) -> {
            var messages = polled.records(name);
            long first =
                    messages.isEmpty() ? next.offset() : messages.getFirst().offset();
            partitions.computeIfAbsent(name, _ -> new Partition(name, first)).add(reader.read(messages), next);
        });
    }

    private void acknowledge() {
        while (!deliveries.isEmpty() && deliveries.getFirst().isAcknowledged()) {
            Delivery delivery = deliveries.removeFirst();
            Delivery.Totals totals = delivery.totals();
            delivery.cut.partition().acknowledge(delivery.cut, totals.saved());
            noteChange(delivery.cut.partition());
            acknowledgedRecords += totals.records();
            totals.reasons().forEach((reason, count) -> reasons.merge(reason, count, Long::sum));
        }
        for (Partition partition : partitions.values()) {
            if (partition.confirm()) {
                noteChange(partition);
            }
        }
    }

    private void cutSlices() {
        for (Partition partition : List.copyOf(partitions.values())) {
            if (!partition.knowsItsPast()) {
                group.slicesOf(partition.name).ifPresent(partition::inherit);
                if (!partition.knowsItsPast()) {
                    waitsForBrokers = true;
                    return;
                }
            }
            while (deliveries.size() < SLICES_IN_FLIGHT
                    && partition.canBeCut()
                    && reader.trusts(partition.name.topic())
                    && (partition.isLarge() || takeTurn())) {
                Partition.Cut cut =
                        partition.cut(end -> new Slice(producer, nextSequence++, end, System.currentTimeMillis()));
                deliveries.add(new Delivery(cut, destination, deadLetters));
                noteChange(partition);
                partitions.remove(partition.name);
                partitions.put(partition.name, partition);
            }
        }
    }

    private boolean takeTurn() {
        if (System.nanoTime() - nextSmallSliceNanos < 0) {
            return false;
        }
        nextSmallSliceNanos = System.nanoTime() + BETWEEN_SMALL_SLICES.toNanos();
        return true;
    }

    /** Also starts the deliveries, once their slices are committed. */
    private void commit() {
        if (uncommitted.isEmpty() || !group.canCommit()) {
            return;
        }
        long through = changes;
        List<Delivery> named =
                deliveries.stream().filter(delivery -> !delivery.isStarted()).toList();
        Map<TopicPartition, GroupOffsets.Position> positions = new HashMap<>();
        uncommitted.keySet().forEach(partition -> positions.put(partition.name, partition.position()));
        group.commit(positions, () -> {
            uncommitted.values().removeIf(change -> change <= through);
            named.stream().filter(deliveries::contains).forEach(Delivery::start);
        });
    }

    private void noteChange(Partition partition) {
        if (isOurs(partition)) {
            uncommitted.put(partition, ++changes);
        }
    }

    /** One that was taken away and given back has been begun anew. */
    private boolean isOurs(Partition partition) {
        return partition.equals(partitions.get(partition.name));
    }

    private void applyBackpressure() {
        Optional<String> retryReason = deliveries.stream()
                .flatMap(delivery -> delivery.retryReason().stream())
                .findFirst();
        if (retryReason.isPresent() != paused) {
            paused = retryReason.isPresent();
            LOG.info(retryReason.map(why -> "Pausing: " + why).orElse("Resuming"));
        }
        if (paused || waitsForBrokers || deliveries.size() >= SLICES_IN_FLIGHT) {
            consumer.pause(consumer.assignment());
        } else {
            consumer.resume(consumer.paused());
            consumer.pause(partitions.values().stream()
                    .filter(partition -> partition.isLarge() && partition.isFull())
                    .map(partition -> partition.name)
                    .toList());
        }
    }
}
