package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a topic that must have no other writer. Its transactions make the brokers refuse whatever a predecessor
 * still has on its way. Any other stray or lost message shows in the offsets that its own messages get. Kafka takes one
 * offset for each transaction, and other brokers more, so a wider gap is only a doubt, which a look at it must settle.
 *
 * <p>One thread at a time may use it.
 */
final class SoleWriter implements AutoCloseable {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LONGEST_WRITE = Duration.ofMinutes(5);

    /** Offsets that this writer's messages have not got, and that its transactions may or may not have taken. */
    record Gap(int partition, long from, long to) {}

    private final Producer<byte[], byte[]> producer;
    private final String transactionalId;
    private final AtomicReference<@Nullable Exception> lost = new AtomicReference<>();
    private final Queue<Gap> gaps = new ConcurrentLinkedQueue<>();

    /** In each partition, the offset after its last message, or where it began. */
    private AtomicLongArray ends = new AtomicLongArray(0);

    /** The same, but after the marker of a transaction that has ended there. */
    private AtomicLongArray nextOffsets = new AtomicLongArray(0);

    private volatile boolean hasLostMessages;

    /** @param id shared with its predecessors, unless the settings have one */
    SoleWriter(Map<String, Object> kafka, String id) {
        Map<String, Object> settings = new HashMap<>(kafka);
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, "true");
        settings.putIfAbsent(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) LONGEST_WRITE.toMillis());
        transactionalId = settings.computeIfAbsent(ProducerConfig.TRANSACTIONAL_ID_CONFIG, _ -> id)
                .toString();
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        try {
            producer.initTransactions();
        } catch (KafkaException e) {
            producer.close(Duration.ZERO);
            throw e instanceof TimeoutException || e.getCause() instanceof UnsupportedVersionException
                    ? TopicAdmin.noTransactions()
                    : failure(e);
        }
    }

    /** @param found the end of each partition */
    void goOnFrom(long[] found) {
        ends = new AtomicLongArray(found);
        nextOffsets = new AtomicLongArray(found);
        gaps.clear();
        hasLostMessages = false;
    }

    String transactionalId() {
        return transactionalId;
    }

    long nextOffset(int partition) {
        return nextOffsets.get(partition);
    }

    /** The brokers write a transaction's marker a moment after they have confirmed it, so that may be missing. */
    void sawEnd(int partition, long end) {
        if (end < ends.get(partition)) {
            hasLostMessages = true;
        } else if (end > nextOffset(partition)) {
            gaps.add(new Gap(partition, ends.get(partition), end));
            nextOffsets.set(partition, end);
        }
    }

    /** Whether it has been given an offset a second time. */
    boolean hasLostMessages() {
        return hasLostMessages;
    }

    /** Those since the last call. */
    List<Gap> takeGaps() {
        return Stream.generate(gaps::poll).takeWhile(Objects::nonNull).toList();
    }

    /**
     * Returns once the brokers have them all. No transaction is left open, since it would time out in a long wait.
     *
     * @param mayCommit is asked once they have their offsets. If it says no, the transaction is aborted
     */
    boolean write(Stream<ProducerRecord<byte[], byte[]>> messages, BooleanSupplier mayCommit) {
        Set<Integer> partitions = new HashSet<>();
        try {
            producer.beginTransaction();
            messages.forEach(message -> {
                requireNothingLost();
                partitions.add(message.partition());
                var _ = producer.send(message, this::acknowledged);
            });
            producer.flush();
            requireNothingLost();
            boolean isCommitted = mayCommit.getAsBoolean();
            if (isCommitted) {
                producer.commitTransaction();
            } else {
                producer.abortTransaction();
            }
            partitions.forEach(nextOffsets::incrementAndGet);
            return isCommitted;
        } catch (KafkaException e) {
            throw failure(e);
        }
    }

    @Override
    public void close() {
        producer.close(CLOSE_TIMEOUT);
    }

    /** The producer calls this in the order of each partition's messages. */
    private void acknowledged(RecordMetadata message, @Nullable Exception failure) {
        if (failure != null) {
            lost.compareAndSet(null, failure);
            return;
        }
        int partition = message.partition();
        long offset = message.hasOffset() ? message.offset() : nextOffset(partition);
        sawEnd(partition, offset);
        if (offset < nextOffset(partition)) {
            hasLostMessages = true;
        }
        ends.set(partition, offset + 1);
        nextOffsets.set(partition, offset + 1);
    }

    private void requireNothingLost() {
        Exception failure = lost.get();
        if (failure != null) {
            throw failure(failure);
        }
    }

    private TercetException failure(Exception e) {
        for (Throwable cause = e; cause != null; cause = cause.getCause()) {
            if (cause instanceof ProducerFencedException || cause instanceof InvalidProducerEpochException) {
                return new TercetException(
                        ErrorCode.CONFLICT,
                        "another command has taken the topic over, or this one was paused for minutes; run one command for each topic");
            } else if (cause instanceof TransactionalIdAuthorizationException) {
                return new TercetException(
                        ErrorCode.FORBIDDEN,
                        "Kafka: this user may not write with the transactional id " + transactionalId
                                + "; allow that, or name another as transactional.id in --kafka-config");
            }
        }
        return AlertTopic.failure(e);
    }
}
