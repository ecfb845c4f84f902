package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes to a topic that must have no other writer. Its transactions make the brokers refuse whatever a predecessor
 * still has on its way. Any other stray or lost message shows in the offsets that its own messages get.
 *
 * <p>One thread at a time may use it.
 */
final class SoleWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SoleWriter.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LONGEST_WRITE = Duration.ofMinutes(5);

    private final Producer<byte[], byte[]> producer;
    private final @Nullable Object transactionalId;
    private final AtomicReference<@Nullable Exception> lost = new AtomicReference<>();
    private AtomicLongArray nextOffsets = new AtomicLongArray(0);
    private volatile boolean hasMetOthers;

    /** @param id shared with its predecessors, unless the settings have one; null if the brokers have no transactions */
    SoleWriter(Map<String, Object> kafka, @Nullable String id) {
        Map<String, Object> settings = new HashMap<>(kafka);
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, "true");
        settings.putIfAbsent(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) LONGEST_WRITE.toMillis());
        transactionalId = settings.computeIfAbsent(ProducerConfig.TRANSACTIONAL_ID_CONFIG, _ -> id);
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        if (transactionalId == null) {
            LOG.warn("These brokers are too few for their transaction.state.log settings, so they cannot keep out the"
                    + " late messages of a command that has crashed");
        }
        try {
            transact(producer::initTransactions);
        } catch (KafkaException e) {
            producer.close(Duration.ZERO);
            throw failure(e);
        }
    }

    /** @param ends of each partition */
    void goOnFrom(long[] ends) {
        nextOffsets = new AtomicLongArray(ends);
        hasMetOthers = false;
    }

    Optional<String> transactionalId() {
        return Optional.ofNullable(transactionalId).map(Object::toString);
    }

    long nextOffset(int partition) {
        return nextOffsets.get(partition);
    }

    /** The brokers write a transaction's marker a moment after they have confirmed it. */
    boolean explainsEnd(int partition, long end) {
        return end == nextOffset(partition) || (transactionalId != null && end == nextOffset(partition) - 1);
    }

    /** Whether one of its messages has got another offset than the next. */
    boolean hasMetOthers() {
        return hasMetOthers;
    }

    /** Returns once the brokers have them all. No transaction is left open, since it would time out in a long wait. */
    void write(Stream<ProducerRecord<byte[], byte[]>> messages) {
        Set<Integer> partitions = new HashSet<>();
        try {
            transact(producer::beginTransaction);
            messages.forEach(message -> {
                requireNothingLost();
                partitions.add(message.partition());
                var _ = producer.send(message, this::acknowledged);
            });
            producer.flush();
            requireNothingLost();
            transact(() -> {
                producer.commitTransaction();
                partitions.forEach(nextOffsets::incrementAndGet);
            });
        } catch (KafkaException e) {
            throw failure(e);
        }
    }

    @Override
    public void close() {
        producer.close(CLOSE_TIMEOUT);
    }

    private void transact(Runnable step) {
        if (transactionalId != null) {
            step.run();
        }
    }

    /** The producer calls this in the order of each partition's messages. */
    private void acknowledged(RecordMetadata message, @Nullable Exception failure) {
        if (failure != null) {
            lost.compareAndSet(null, failure);
        } else if (nextOffsets.getAndIncrement(message.partition()) != message.offset() && message.hasOffset()) {
            hasMetOthers = true;
        }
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
