package dev.tercet.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tercet.api.Operations;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * A compacted Kafka topic of subscribers' counts, each as JSON with its number as the key. After a round, every partition
 * gets the watermark. So the topic itself says where to resume after a crash, and no other state is needed.
 *
 * <p>A watermark's header names its cluster, since another cluster's changes do not follow from it.
 */
public final class ChangeTopic implements AutoCloseable {
    private static final byte[] WATERMARK_KEY = "watermark".getBytes(UTF_8);
    private static final String CLUSTER = "tercet.cluster";
    private static final Pattern NUMBER = Pattern.compile("[1-9]\\d{0,14}");
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration SILENCE = Duration.ofMinutes(2);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private record Row(long subscriber, long triangles, long contacts) {}

    private record Mark(long watermark) {}

    private final Map<String, Object> settings =
            new HashMap<>(Map.of(ProducerConfig.BATCH_SIZE_CONFIG, "262144", ProducerConfig.LINGER_MS_CONFIG, "20"));
    private final String topic;
    private final Operations.Identity cluster;
    private final Producer<byte[], byte[]> producer;
    private final AtomicReference<@Nullable Exception> lost = new AtomicReference<>();

    /**
     * Creates the topic if there is none.
     *
     * @param kafka client settings, which must name {@code bootstrap.servers}
     */
    public ChangeTopic(Map<String, String> kafka, String topic, Operations.Identity cluster) {
        this.topic = topic;
        this.cluster = cluster;
        settings.putAll(kafka);
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, "true");
        settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        this.producer = inKafka(() -> {
            try (Admin admin = Admin.create(settings)) {
                if (!admin.listTopics().names().get().contains(topic)) {
                    NewTopic compacted = new NewTopic(topic, Optional.empty(), Optional.empty())
                            .configs(Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT));
                    admin.createTopics(List.of(compacted)).all().get();
                }
            }
            return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        });
    }

    /** The last of this cluster's watermarks that every partition has. Fails with CONFLICT if the topic is somebody else's. */
    public OptionalLong watermark() {
        return inKafka(() -> {
            try (KafkaConsumer<byte[], byte[]> consumer = consumer()) {
                List<OptionalLong> each = partitions().stream()
                        .map(one -> lastWatermark(consumer, one))
                        .toList();
                return each.contains(OptionalLong.empty())
                        ? OptionalLong.empty()
                        : each.stream().flatMapToLong(OptionalLong::stream).min();
            }
        });
    }

    /** Sends rows of subscriber, triangles and contacts, with a tombstone for zeros. Several threads may do so at once. */
    public void send(long[][] rows) {
        for (long[] row : rows) {
            send(row[0], row[2] == 0 ? null : Json.write(new Row(row[0], row[1], row[2])));
        }
    }

    /**
     * Sends a snapshot, and then a tombstone for everybody else in the topic.
     *
     * @param snapshot passes all its rows to the sink that it is given
     */
    public void overwrite(Consumer<Consumer<long[][]>> snapshot) {
        inKafka(() -> {
            try (Leavers leavers = new Leavers();
                    KafkaConsumer<byte[], byte[]> consumer = consumer()) {
                for (TopicPartition partition : partitions()) {
                    read(consumer, partition, Long.MAX_VALUE, message -> {
                        if (message.value() != null && !Arrays.equals(message.key(), WATERMARK_KEY)) {
                            leavers.was(numberOf(message));
                        }
                    });
                }
                snapshot.accept(rows -> {
                    send(rows);
                    leavers.stay(rows);
                });
                leavers.forEach(number -> send(number, null));
            }
            return true;
        });
    }

    /** Sends the watermark once the brokers have every row before it, and returns once they have it too. */
    public void endRound(long watermark) {
        flush();
        for (TopicPartition partition : inKafka(this::partitions)) {
            var message =
                    new ProducerRecord<>(topic, partition.partition(), WATERMARK_KEY, Json.write(new Mark(watermark)));
            message.headers().add(CLUSTER, cluster.name().getBytes(UTF_8));
            send(message);
        }
        flush();
    }

    @Override
    public void close() {
        producer.close(CLOSE_TIMEOUT);
    }

    private void send(long number, byte @Nullable [] value) {
        send(new ProducerRecord<>(topic, Long.toString(number).getBytes(UTF_8), value));
    }

    private void send(ProducerRecord<byte[], byte[]> message) {
        requireNothingLost();
        var _ = inKafka(() -> producer.send(message, (_, failure) -> lost.compareAndSet(null, failure)));
    }

    private void flush() {
        producer.flush();
        requireNothingLost();
    }

    private void requireNothingLost() {
        Exception failure = lost.get();
        if (failure != null) {
            throw AlertTopic.failure(failure);
        }
    }

    /** It is the last message unless a round was cut short, so ever more of the partition's end is read. */
    private OptionalLong lastWatermark(KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition) {
        AtomicReference<@Nullable ConsumerRecord<byte[], byte[]>> last = new AtomicReference<>();
        boolean hasMore = true;
        for (long messages = 1; hasMore && last.get() == null; messages *= 64) {
            hasMore = read(consumer, partition, messages, message -> {
                if (Arrays.equals(message.key(), WATERMARK_KEY)) {
                    last.set(message);
                } else {
                    var _ = numberOf(message);
                }
            });
        }
        ConsumerRecord<byte[], byte[]> mark = last.get();
        return mark == null ? OptionalLong.empty() : OptionalLong.of(ownWatermark(mark));
    }

    /** Any other cluster is refused. Even a restored one may be only a drill, which must not overwrite a live topic. */
    private long ownWatermark(ConsumerRecord<byte[], byte[]> mark) {
        Header author = mark.headers().lastHeader(CLUSTER);
        if (author == null || !cluster.name().equals(new String(author.value(), UTF_8))) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the topic " + topic + " has another cluster's counts; give this cluster a topic of its own");
        }
        return Json.read(mark.value(), Mark.class).watermark;
    }

    private long numberOf(ConsumerRecord<byte[], byte[]> message) {
        String key = message.key() == null ? "" : new String(message.key(), UTF_8);
        if (!NUMBER.matcher(key).matches()
                || (message.value() != null
                        && !new String(message.value(), UTF_8)
                                .startsWith("{\"subscriber\":" + key + ",\"triangles\":"))) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "the topic " + topic + " holds something other than subscribers' counts");
        }
        return Long.parseLong(key);
    }

    /** Reads so many of a partition's last offsets, and returns whether it has earlier ones. */
    private boolean read(
            KafkaConsumer<byte[], byte[]> consumer,
            TopicPartition partition,
            long offsets,
            Consumer<ConsumerRecord<byte[], byte[]>> reader) {
        consumer.assign(List.of(partition));
        consumer.seekToEnd(List.of(partition));
        long end = consumer.position(partition);
        consumer.seekToBeginning(List.of(partition));
        long first = consumer.position(partition);
        consumer.seek(partition, Math.max(first, end - offsets));
        for (long emptyPolls = 0; consumer.position(partition) < end; ) {
            ConsumerRecords<byte[], byte[]> messages = consumer.poll(POLL);
            messages.forEach(reader);
            emptyPolls = messages.isEmpty() ? emptyPolls + 1 : 0;
            if (emptyPolls > SILENCE.dividedBy(POLL)) {
                throw new TercetException(ErrorCode.NO_REPLY, "Kafka does not send the rest of " + partition);
            }
        }
        return end - offsets > first;
    }

    private List<TopicPartition> partitions() {
        return producer.partitionsFor(topic).stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList();
    }

    private KafkaConsumer<byte[], byte[]> consumer() {
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    private interface Call<T> {
        T get() throws ExecutionException, InterruptedException;
    }

    private static <T> T inKafka(Call<T> call) {
        try {
            return call.get();
        } catch (KafkaException | ExecutionException e) {
            throw AlertTopic.failure(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw AlertTopic.failure(e);
        }
    }
}
