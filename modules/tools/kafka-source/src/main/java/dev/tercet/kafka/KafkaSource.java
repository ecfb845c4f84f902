package dev.tercet.kafka;

import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a cluster from Kafka topics whose values are lines of {@code a,b}.
 *
 * <p>An offset is committed only when every message before it is acknowledged by Tercet or by the dead-letter topic, so
 * a crash repeats messages and loses none. Batches carry no producer name: a replay is cut into different batches,
 * which under the old sequence numbers would be conflicts, and a repeated record cannot change a count anyway.
 */
public final class KafkaSource {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
    private static final int POLLS_IN_FLIGHT = 16;
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration FOR_EVER = Duration.ofDays(365_000);

    /** @param kafka client settings, which must name {@code bootstrap.servers} and {@code group.id} */
    public record Options(List<String> topics, String deadLetterTopic, Map<String, String> kafka) {}

    /** What is acknowledged so far. */
    public record Progress(long records, long deadLetters, boolean paused) {}

    private final TercetClient client;
    private final Options options;
    private final Deque<Delivery> deliveries = new ArrayDeque<>();
    private volatile Progress progress = new Progress(0, 0, false);
    private volatile boolean stopping;

    public KafkaSource(TercetClient client, Options options) {
        if (options.topics.contains(options.deadLetterTopic)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "the dead-letter topic cannot be one that is read");
        }
        this.client = client.withPatience(FOR_EVER);
        this.options = options;
    }

    public Progress progress() {
        return progress;
    }

    /** From any thread. What is still in flight is read again at the next start. */
    public void stop() {
        stopping = true;
    }

    /** Until stopped, or until Tercet or Kafka says something that waiting cannot cure, such as a revoked token. */
    public void run() {
        try (DeadLetters deadLetters = new DeadLetters(options.kafka, options.deadLetterTopic);
                KafkaConsumer<byte[], byte[]> consumer =
                        new KafkaConsumer<>(settings(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.subscribe(options.topics, new Rebalances(consumer));
            while (!stopping) {
                // A paused consumer still polls, and so keeps its partitions however long Tercet refuses.
                var messages = consumer.poll(POLL);
                if (!messages.isEmpty()) {
                    deliveries.add(new Delivery(messages, client, deadLetters));
                }
                commitAcknowledged(consumer);
                throttle(consumer);
            }
        } catch (KafkaException e) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "Kafka: " + e.getMessage()
                            + (e.getCause() == null ? "" : ": " + e.getCause().getMessage()));
        } finally {
            deliveries.forEach(Delivery::cancel);
        }
    }

    private Map<String, Object> settings() {
        Map<String, Object> settings = new HashMap<>(Map.of(
                ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest",
                ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
                ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "50000"));
        if (!"consumer".equalsIgnoreCase(options.kafka.get(ConsumerConfig.GROUP_PROTOCOL_CONFIG))) {
            // After a crash, the partitions lie idle for this long.
            settings.put(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, "10000");
        }
        settings.putAll(options.kafka);
        settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
        return settings;
    }

    private void commitAcknowledged(KafkaConsumer<byte[], byte[]> consumer) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        while (!deliveries.isEmpty() && deliveries.getFirst().isAcknowledged()) {
            Delivery delivery = deliveries.removeFirst();
            offsets.putAll(delivery.nextOffsets());
            progress = new Progress(
                    progress.records + delivery.records(),
                    progress.deadLetters + delivery.deadLetters(),
                    progress.paused);
        }
        if (!offsets.isEmpty()) {
            consumer.commitAsync(offsets, (_, failure) -> {
                if (failure != null) {
                    LOG.warn("Offsets were not committed, so some messages may be sent twice: {}", failure.toString());
                }
            });
        }
    }

    private void throttle(KafkaConsumer<byte[], byte[]> consumer) {
        Optional<String> setback = deliveries.stream()
                .flatMap(delivery -> delivery.setback().stream())
                .findFirst();
        if (setback.isPresent() != progress.paused) {
            LOG.info(setback.map(why -> "Pausing: " + why).orElse("Resuming"));
            progress = new Progress(progress.records, progress.deadLetters, setback.isPresent());
        }
        if (setback.isPresent() || deliveries.size() >= POLLS_IN_FLIGHT) {
            consumer.pause(consumer.assignment());
        } else {
            consumer.resume(consumer.paused());
        }
    }

    private final class Rebalances implements ConsumerRebalanceListener {
        private final KafkaConsumer<byte[], byte[]> consumer;

        Rebalances(KafkaConsumer<byte[], byte[]> consumer) {
            this.consumer = consumer;
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            LOG.info("Reading {}", partitions);
            throttle(consumer);
        }

        /** Their next owner starts from the last commit, and a late one of ours must not move it. */
        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            deliveries.forEach(delivery -> delivery.nextOffsets().keySet().removeAll(partitions));
        }
    }
}
