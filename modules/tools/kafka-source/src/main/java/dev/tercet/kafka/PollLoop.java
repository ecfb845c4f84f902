package dev.tercet.kafka;

import dev.tercet.model.TercetException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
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
    private static final int DELIVERIES_IN_FLIGHT = 32;

    /**
     * Each batch costs the cluster a receipt, so small slices wait for a turn, and then go in bundles. The wait grows with
     * the square root of their number, which keeps the bytes that are committed each second the same.
     */
    private static final Duration BETWEEN_TURNS = Duration.ofMillis(20);

    private static final Duration LONGEST_TURN = Duration.ofSeconds(2);

    /** This bounds the memory of bundles that have calls of many minutes. */
    private static final int MOST_GROWTH = 8;

    /** With 4 kB for each, this stays within the 1 MB that Kafka allows. */
    private static final int PARTITIONS_IN_A_COMMIT = 250;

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
    private final Map<Partition, Long> uncommitted = new LinkedHashMap<>();

    private final String producer = "kafka-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    private long nextSequence;
    private long changes;
    private long nextTurnNanos = System.nanoTime();

    /** How many minutes the calls of the last cut were made in. Each costs a batch, so the next cut is larger and later. */
    private int minutes = 1;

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
        waitsForBrokers = !group.areOurs();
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
        if (!waitsForBrokers) {
            acknowledge();
            if (!isFinishing) {
                cutSlices();
                group.claimAllBut(partitions.keySet());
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
        revoked.forEach(reader::forget);
        uncommitted.keySet().removeIf(partition -> !isOurs(partition));
        deliveries.forEach(delivery -> delivery.keepOnly(this::isOurs));
        deliveries.removeIf(delivery -> delivery.cuts().isEmpty());
        startNamed();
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
        } catch (LogTruncationException e) {
            throw GroupOffsets.truncated(e);
        } catch (OffsetOutOfRangeException e) {
            throw GroupOffsets.lost(
                    "the topic no longer has the group's next messages, at " + e.offsetOutOfRangePartitions(),
                    e.partitions());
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
                        name, _ -> Partition.after(polled.records(name).getLast())));
        nextOffsets.forEach((name, next) -> {
            var messages = polled.records(name);
            long first =
                    messages.isEmpty() ? next.offset() : messages.getFirst().offset();
            partitions
                    .computeIfAbsent(name, _ -> new Partition(name, first, () -> consumer.currentLag(name)))
                    .add(reader.read(messages, group.namedBefore(name)), next);
        });
    }

    private void acknowledge() {
        while (!deliveries.isEmpty() && deliveries.getFirst().isAcknowledged()) {
            Delivery delivery = deliveries.removeFirst();
            Delivery.Totals totals = delivery.totals();
            for (Partition.Cut cut : delivery.cuts()) {
                cut.partition().acknowledge(cut, totals.saved());
                noteChange(cut.partition());
            }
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
        Set<TopicPartition> unknown = partitions.values().stream()
                .filter(partition -> !partition.knowsItsPast())
                .map(partition -> partition.name)
                .collect(Collectors.toSet());
        Map<TopicPartition, GroupOffsets.Past> past = unknown.isEmpty() ? Map.of() : group.pastOf(unknown);
        if (past.size() < unknown.size()) {
            waitsForBrokers = true;
            return;
        }
        past.forEach(
                (name, itsPast) -> Objects.requireNonNull(partitions.get(name)).inherit(itsPast));
        for (Partition partition : partitions.values()) {
            if (partition.nextReplay().filter(Slice::isReadAsBefore).isPresent()) {
                reader.inheritTrust(partition.name);
            }
            partition.holdBadEnd(reader.doubtsTheEndOf(partition.name));
            if (partition.lacksInheritedMessages()
                    && consumer.currentLag(partition.name).orElse(1) <= 0) {
                partition.logHasEnded(group.nowNanos());
            }
        }
        List<Partition> trusted = partitions.values().stream()
                .filter(partition -> reader.trusts(partition.name.topic()))
                .toList();
        cutReplays(trusted);
        cutNewSlices(trusted);
    }

    /** The oldest goes first, together with the others of its bundle. They cost no new receipt, so they take no turns. */
    private void cutReplays(List<Partition> candidates) {
        while (hasRoom()) {
            Slice oldest = candidates.stream()
                    .flatMap(partition -> partition.nextReplay().stream())
                    .min(Comparator.comparingLong(Slice::bundle))
                    .orElse(null);
            if (oldest == null) {
                return;
            }
            List<Partition.Cut> cuts = candidates.stream()
                    .filter(partition ->
                            partition.nextReplay().filter(oldest::goesWith).isPresent())
                    .map(Partition::cutReplay)
                    .toList();
            deliver(cuts, false);
        }
    }

    private void cutNewSlices(List<Partition> candidates) {
        long largeBytes = (long) Partition.LARGE_BYTES * growth();
        boolean isTurn = System.nanoTime() - nextTurnNanos >= 0
                || (minutes > 1
                        && candidates.stream()
                                        .mapToLong(Partition::waitingBytes)
                                        .sum()
                                >= largeBytes);
        List<Partition> bundle = new ArrayList<>();
        long bundleBytes = 0;
        int small = 0;
        for (Partition partition : candidates) {
            boolean isLarge = partition.waitingBytes() >= largeBytes;
            if (!hasRoom() || !(isTurn || isLarge) || !partition.hasNewSlice()) {
                continue;
            } else if (isLarge || partition.holdsBadEnd()) {
                // Bad messages would pass for saved with their bundle.
                cutTogether(List.of(partition));
                continue;
            }
            small++;
            bundle.add(partition);
            bundleBytes += partition.waitingBytes();
            if (bundleBytes >= largeBytes) {
                cutTogether(bundle);
                bundle.clear();
                bundleBytes = 0;
            }
        }
        if (!bundle.isEmpty()) {
            cutTogether(bundle);
        }
        if (small > 0) {
            long forMinutes = Math.min(BETWEEN_TURNS.toNanos() * minutes, LONGEST_TURN.toNanos());
            nextTurnNanos =
                    System.nanoTime() + Math.max(forMinutes, (long) (BETWEEN_TURNS.toNanos() * Math.sqrt(small)));
        }
    }

    private int growth() {
        return Math.clamp(minutes, 1, MOST_GROWTH);
    }

    private void cutTogether(List<Partition> together) {
        long now = destination.now();
        List<Partition.Cut> cuts = new ArrayList<>();
        for (Partition partition : together) {
            int place = together.size() == 1 && !partition.hasSeveralMinutes() ? 0 : cuts.size() + 1;
            cuts.add(partition.cutNew(end -> new Slice(producer, nextSequence + place, end, now, place, 0)));
            partitions.remove(partition.name);
            partitions.put(partition.name, partition);
        }
        nextSequence = cuts.getLast().slice().sequence() + 1;
        minutes = (int) cuts.stream()
                .flatMapToLong(cut -> cut.messages().stream()
                        .filter(Message.Good.class::isInstance)
                        .mapToLong(message -> ((Message.Good) message).batchTimeIn(cut.slice())))
                .distinct()
                .count();
        deliver(cuts, true);
    }

    private void deliver(List<Partition.Cut> cuts, boolean isWhole) {
        deliveries.add(new Delivery(cuts, isWhole, destination, deadLetters));
        cuts.forEach(cut -> noteChange(cut.partition()));
    }

    private boolean hasRoom() {
        return deliveries.size() < DELIVERIES_IN_FLIGHT / growth();
    }

    /** Also starts the deliveries, once their slices are committed. */
    private void commit() {
        if (uncommitted.isEmpty() || !group.canCommit()) {
            return;
        }
        long through = changes;
        Map<Partition, GroupOffsets.Position> positions = uncommitted.keySet().stream()
                .limit(PARTITIONS_IN_A_COMMIT)
                .collect(Collectors.toMap(partition -> partition, Partition::position));
        Map<TopicPartition, GroupOffsets.Position> byName = new HashMap<>();
        positions.forEach((partition, position) -> byName.put(partition.name, position));
        group.commit(byName, () -> {
            positions.forEach((partition, position) -> {
                partition.committed(position);
                // One that has changed again goes to the back.
                Long change = uncommitted.remove(partition);
                if (change != null && change > through) {
                    uncommitted.put(partition, change);
                }
            });
            startNamed();
        });
    }

    private void startNamed() {
        for (Delivery delivery : deliveries) {
            if (!delivery.isStarted()
                    && delivery.cuts().stream().allMatch(cut -> cut.partition().hasNamed(cut.slice()))) {
                delivery.start();
            }
        }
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
        if (paused || waitsForBrokers || !hasRoom()) {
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
