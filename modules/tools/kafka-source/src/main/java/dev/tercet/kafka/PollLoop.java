package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls Kafka, gives the messages to {@link Delivery deliveries}, and copies the offsets that those have saved to the
 * brokers. While Tercet refuses a batch, it pauses its partitions. One thread runs it.
 */
final class PollLoop implements ConsumerRebalanceListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PollLoop.class);
    private static final int DELIVERIES_IN_FLIGHT = 32;
    private static final long MOST_BYTES = 64 << 20;

    /** Every offset that moves is saved at two sites, so the wait for the next batches grows with the root of their number. */
    private static final Duration BETWEEN_TURNS = Duration.ofMillis(20);

    /** A quiet partition gets its first offset only after this, so that a source with wrong options leaves nothing behind. */
    private static final Duration CLAIM_AFTER = Duration.ofSeconds(10);

    private static final Duration FINISH_WITHIN = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(20);

    private record Lane(String topic, int index) {}

    private final Consumer<byte[], byte[]> consumer;
    private final String group;
    private final GroupOffsets commits;
    private final TopicIds topics;
    private final MessageReader reader;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final LongSupplier nanos;
    private final Assignment assignment;
    private final List<Delivery> deliveries = new ArrayList<>();
    private final Map<String, Long> reasons = new HashMap<>();
    private long nextTurnNanos;
    private long acknowledgedRecords;
    private long skippedMessages;
    private boolean isFinishing;
    private boolean paused;

    PollLoop(
            Consumer<byte[], byte[]> consumer,
            String group,
            GroupOffsets commits,
            TopicIds topics,
            Logs logs,
            MessageReader reader,
            Destination destination,
            DeadLetters deadLetters,
            LongSupplier nanos) {
        this.consumer = consumer;
        this.group = group;
        this.commits = commits;
        this.topics = topics;
        this.reader = reader;
        this.destination = destination;
        this.deadLetters = deadLetters;
        this.nanos = nanos;
        assignment = new Assignment(consumer, commits, topics, logs, reader, group, destination, nanos);
        nextTurnNanos = nanos.getAsLong();
    }

    /** One round. Throws if a delivery has failed for good, or a topic cannot be read. */
    KafkaSource.Progress step() {
        try {
            // A paused consumer still polls, so it keeps its partitions however long Tercet refuses.
            take(poll());
            if (!isFinishing) {
                reader.requireMostlyGood();
            }
        } catch (TercetException e) {
            if (!isFinishing) {
                finish();
                throw e;
            }
        }
        acknowledge();
        if (!isFinishing) {
            assignment.review();
        }
        List<Partition> ready = isFinishing ? List.of() : readyPartitions();
        Map<TopicPartition, Long> uncommitted = commits.canCommit() ? uncommitted() : Map.of();
        Set<String> touched = new HashSet<>();
        ready.forEach(partition -> touched.add(partition.name.topic()));
        uncommitted.keySet().forEach(name -> touched.add(name.topic()));
        // Messages and offsets of a topic that was created again must not pass for those of the old one.
        if (topics.areUnchanged(touched)) {
            deliver(ready);
            if (!uncommitted.isEmpty()) {
                commits.commit(uncommitted, assignment.writer(), topics);
            }
        }
        applyBackpressure();
        long rejected = reasons.values().stream().mapToLong(Long::longValue).sum();
        return new KafkaSource.Progress(acknowledgedRecords, rejected, skippedMessages, Map.copyOf(reasons), paused);
    }

    /** Gives what is in flight a moment to end, so that it shows in the group's offsets. */
    KafkaSource.Progress finish() {
        isFinishing = true;
        applyBackpressure();
        long deadlineNanos = System.nanoTime() + FINISH_WITHIN.toNanos();
        KafkaSource.Progress progress;
        do {
            progress = step();
        } while (!(deliveries.isEmpty() && uncommitted().isEmpty()) && System.nanoTime() - deadlineNanos < 0);
        return progress;
    }

    /** Until the cluster has said where they are, they get any position, lest the consumer look for one by itself. */
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
        LOG.info("Reading {}", assigned);
        assigned.forEach(name -> consumer.seek(name, 0));
        consumer.pause(assigned);
        onPartitionsRevoked(assigned);
    }

    /** A batch that is on its way may still be saved. The next source then finds the offset moved, and goes on from there. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
        Set<TopicPartition> dropped = new HashSet<>(revoked);
        for (Delivery delivery : List.copyOf(deliveries)) {
            List<TopicPartition> names = namesIn(delivery);
            if (names.stream().anyMatch(revoked::contains)) {
                delivery.cancel();
                deliveries.remove(delivery);
                dropped.addAll(names);
            }
        }
        forget(dropped);
    }

    @Override
    public void close() {
        deliveries.forEach(Delivery::cancel);
    }

    private void forget(Collection<TopicPartition> partitions) {
        assignment.forget(partitions);
        partitions.forEach(reader::forget);
    }

    private static List<TopicPartition> namesIn(Delivery delivery) {
        return delivery.cuts().stream().map(cut -> cut.partition().name).toList();
    }

    /** The consumer is set never to choose an offset by itself, since it would skip messages without a word. */
    private ConsumerRecords<byte[], byte[]> poll() {
        try {
            try {
                return consumer.poll(POLL);
            } catch (OffsetOutOfRangeException gap) {
                assignment.passOver(gap);
            }
        } catch (KafkaException e) {
            GroupOffsets.throwUnlessPassing(e);
        }
        return ConsumerRecords.empty();
    }

    private void take(ConsumerRecords<byte[], byte[]> polled) {
        polled.nextOffsets()
                .forEach((name, next) -> assignment
                        .find(name)
                        .ifPresent(partition -> partition
                                .fetcher
                                .admit(polled.records(name), next, nanos.getAsLong())
                                .ifPresent(fresh -> {
                                    reader.read(fresh, partition.place().read()).forEach(partition::add);
                                    // A transaction's marker has an offset but no message. Left behind, it would later
                                    // pass for a loss.
                                    partition.add(new Message.Skip(next, 0, null));
                                })));
    }

    private void acknowledge() {
        for (Delivery delivery : List.copyOf(deliveries)) {
            delivery.outcome().ifPresent(outcome -> {
                deliveries.remove(delivery);
                acknowledgedRecords += outcome.records();
                skippedMessages += outcome.skipped();
                outcome.reasons().forEach((reason, count) -> reasons.merge(reason, count, Long::sum));
                if (outcome.reached().isEmpty()) {
                    Assignment.warnOfMove(namesIn(delivery));
                    forget(namesIn(delivery));
                }
                for (Partition.Cut cut : delivery.cuts()) {
                    Optional.ofNullable(outcome.reached().get(cut.partition()))
                            .ifPresent(offset -> cut.partition().acknowledge(cut, offset));
                }
            });
        }
    }

    private List<Partition> readyPartitions() {
        long now = nanos.getAsLong();
        boolean isTurn = now - nextTurnNanos >= 0 || isFull();
        return assignment.placed().stream()
                .filter(partition -> isTurn && deliveries.size() < DELIVERIES_IN_FLIGHT && !partition.isSending())
                .filter(partition -> reader.trusts(partition.name.topic()))
                .filter(partition -> partition.hasWaiting()
                        || (!partition.isPlaceStored() && now - partition.sinceNanos() >= CLAIM_AFTER.toNanos()))
                .toList();
    }

    private void deliver(List<Partition> ready) {
        Map<Lane, List<Partition>> byLane = ready.stream()
                .collect(Collectors.groupingBy(
                        partition -> new Lane(partition.name.topic(), partition.name.partition() % assignment.lanes()),
                        LinkedHashMap::new,
                        Collectors.toList()));
        byLane.forEach((lane, partitions) -> {
            List<Partition.Cut> cuts = new ArrayList<>();
            long room = Delivery.BATCH_RECORDS;
            for (Partition partition : partitions) {
                if (room > 0 && cuts.size() < Offsets.MAX_MOVES) {
                    long before = partition.waitingRecords();
                    cuts.add(partition.cut(room));
                    room -= before - partition.waitingRecords();
                    assignment.moveToTheBack(partition);
                }
            }
            deliveries.add(new Delivery(topics.of(lane.topic), group, cuts, destination, deadLetters));
            deliveries.getLast().start();
        });
        if (!ready.isEmpty()) {
            nextTurnNanos = nanos.getAsLong() + (long) (BETWEEN_TURNS.toNanos() * Math.sqrt(ready.size()));
        }
    }

    private Map<TopicPartition, Long> uncommitted() {
        return assignment.placed().stream()
                .filter(partition -> partition.isPlaceStored()
                        && !commits.shows(
                                partition.name,
                                partition.place().read(),
                                topics.of(partition.name.topic()),
                                assignment.writer()))
                .collect(Collectors.toMap(
                        partition -> partition.name,
                        partition -> partition.place().read()));
    }

    /** A topic that has had only a few messages, all bad, does not count. Only more of them can end that doubt. */
    private boolean isFull() {
        return assignment.placed().stream()
                        .filter(partition -> !reader.awaitsFirstGood(partition.name.topic()))
                        .mapToLong(Partition::bytes)
                        .sum()
                >= MOST_BYTES;
    }

    private void applyBackpressure() {
        Optional<String> refusal = deliveries.stream()
                .flatMap(delivery -> delivery.retryReason().stream())
                .findFirst();
        Optional<String> why = refusal.or(assignment::trouble);
        if (why.isPresent() != paused) {
            paused = why.isPresent();
            LOG.info(why.map(reason -> "Pausing: " + reason).orElse("Resuming"));
        }
        boolean isStopped = refusal.isPresent() || isFinishing || isFull();
        Map<Boolean, List<TopicPartition>> byRoom = consumer.assignment().stream()
                .collect(Collectors.partitioningBy(name -> !isStopped
                        && assignment
                                .find(name)
                                .filter(partition -> partition.waitingRecords() < Delivery.BATCH_RECORDS)
                                .isPresent()));
        consumer.resume(byRoom.get(true));
        consumer.pause(byRoom.get(false));
    }
}
