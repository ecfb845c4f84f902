package dev.tercet.kafka;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.api.Operations;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A Kafka topic of what happens to alerts. Each event is JSON, with its alert's id as the key.
 *
 * <p>An event is sent only once the one before it is acknowledged. If the topic loses events, all are sent again, in a new
 * pass. So the highest position of the latest pass is where to resume after a crash, and no other state is needed. A
 * header names the cluster, since a new one's ids begin again at 1.
 */
public final class AlertTopic implements AutoCloseable {
    static final long UNKNOWN = -1;

    private static final String CLUSTER = "tercet.cluster";
    private static final String POSITION = "tercet.position";
    private static final String EVENT = "tercet.event";

    /** The sum of all partitions' ends once the message is written. If they add up to less, one has lost its end. */
    private static final String ENDS = "tercet.ends";

    /** How often the sending has begun again before this message. */
    private static final String PASS = "tercet.pass";

    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    /** The topic has every event up to this position, from this pass. */
    record Progress(long pass, long position) {}

    private final Map<String, Object> settings;
    private final String topic;
    private final Operations.Identity cluster;
    private final Producer<byte[], byte[]> producer;
    private final TopicAdmin brokers;

    /** How far each partition is known to have reached. */
    private final Map<Integer, Long> reached = new HashMap<>();

    private boolean hasShrunk;
    private long pass;

    /** @param kafka client settings, which must name {@code bootstrap.servers} */
    public AlertTopic(Map<String, String> kafka, String topic, Operations.Identity cluster) {
        this.cluster = cluster;
        this.settings = new HashMap<>(kafka);
        this.topic = topic;
        settings.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
        try {
            this.producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
            this.brokers = new TopicAdmin(Admin.create(settings), topic);
        } catch (KafkaException e) {
            throw failure(e);
        }
    }

    /**
     * The position of this cluster's last event in the topic, or 0 if it has none or has lost some.
     *
     * @param inherited a restored cluster's events by the ids of their alerts, which its origin may have sent
     */
    public long lastId(Map<Long, List<AlertArchive.Mark>> inherited) {
        try (Consumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            List<TopicPartition> partitions = producer.partitionsFor(topic).stream()
                    .map(partition -> new TopicPartition(topic, partition.partition()))
                    .toList();
            consumer.endOffsets(partitions).forEach((partition, end) -> noteEnd(partition.partition(), end));
            Progress progress = progressIn(consumer, partitions, cluster, inherited);
            pass = progress.pass;
            return progress.position;
        } catch (KafkaException e) {
            throw failure(e);
        }
    }

    static Progress progressIn(
            Consumer<byte[], byte[]> consumer,
            List<TopicPartition> partitions,
            Operations.Identity cluster,
            Map<Long, List<AlertArchive.Mark>> inherited) {
        consumer.assign(partitions);
        Progress last = progressAmong(consumer, partitions, 1, cluster, inherited);
        return last.position == UNKNOWN
                ? progressAmong(consumer, partitions, Long.MAX_VALUE, cluster, inherited)
                : last;
    }

    /** Among each partition's last messages. Its position is UNKNOWN if one of them is, and earlier ones were not read. */
    private static Progress progressAmong(
            Consumer<byte[], byte[]> consumer,
            List<TopicPartition> partitions,
            long messages,
            Operations.Identity cluster,
            Map<Long, List<AlertArchive.Mark>> inherited) {
        Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
        consumer.beginningOffsets(partitions)
                .forEach((partition, first) ->
                        consumer.seek(partition, Math.max(first, ends.getOrDefault(partition, 0L) - messages)));
        long allEnds = ends.values().stream().mapToLong(Long::longValue).sum();
        Set<Long> passesWithLosses = new HashSet<>();
        NavigableMap<Long, Long> highestByPass = new TreeMap<>(Map.of(0L, 0L));
        while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
            for (ConsumerRecord<byte[], byte[]> message : consumer.poll(POLL)) {
                long id = idOf(message, cluster, inherited);
                if (id == UNKNOWN && messages < Long.MAX_VALUE) {
                    return new Progress(0, UNKNOWN);
                }
                long pass = header(message, PASS).map(Long::valueOf).orElse(0L);
                highestByPass.merge(pass, Math.max(id, 0), Math::max);
                if (header(message, ENDS).map(Long::valueOf).orElse(0L) > allEnds) {
                    passesWithLosses.add(pass);
                }
            }
        }
        var latest = highestByPass.lastEntry();
        return passesWithLosses.contains(latest.getKey())
                ? new Progress(latest.getKey() + 1, 0)
                : new Progress(latest.getKey(), latest.getValue());
    }

    /**
     * Returns once all replicas have it.
     *
     * @return false if the topic {@link #hasLostEvents}. A further event of this pass would hide that from the next start.
     */
    public boolean send(Alerts.Event event) throws InterruptedException {
        try {
            var message =
                    new ProducerRecord<>(topic, event.alert().id().getBytes(StandardCharsets.UTF_8), Json.write(event));
            message.headers().add(POSITION, Long.toString(event.position()).getBytes(StandardCharsets.UTF_8));
            message.headers().add(EVENT, event.event().id().getBytes(StandardCharsets.UTF_8));
            message.headers().add(CLUSTER, cluster.name().getBytes(StandardCharsets.UTF_8));
            long ends = 1 + reached.values().stream().mapToLong(Long::longValue).sum();
            message.headers().add(ENDS, Long.toString(ends).getBytes(StandardCharsets.UTF_8));
            message.headers().add(PASS, Long.toString(pass).getBytes(StandardCharsets.UTF_8));
            RecordMetadata place = producer.send(message).get();
            if (place.hasOffset()) {
                noteEnd(place.partition(), place.offset());
                noteEnd(place.partition(), place.offset() + 1);
            }
            return !hasShrunk;
        } catch (KafkaException | ExecutionException e) {
            throw failure(e);
        }
    }

    /**
     * Whether the topic has lost events since this was last asked, as it has if it was deleted and created again. The
     * next event must then be the first of all.
     */
    public boolean hasLostEvents() {
        List<TopicAdmin.Extent> extents = ChangeTopic.inKafka(brokers::extents);
        for (int partition = 0; partition < Math.max(extents.size(), reached.size()); partition++) {
            noteEnd(
                    partition,
                    partition < extents.size() ? extents.get(partition).end() : 0);
        }
        boolean hasLost = hasShrunk;
        hasShrunk = false;
        if (hasLost) {
            pass++;
        }
        return hasLost;
    }

    private void noteEnd(int partition, long end) {
        hasShrunk |= end < reached.getOrDefault(partition, 0L);
        reached.put(partition, end);
    }

    @Override
    public void close() {
        brokers.admin().close(CLOSE_TIMEOUT);
        producer.close(CLOSE_TIMEOUT);
    }

    /**
     * A restored cluster may go on in its origin's topic. Another cluster's message counts only if this one has that
     * event too. Any other, such as a drill's, says nothing about what has been sent. An alert is raised only once, so
     * that event is known even if the backup has not kept its position.
     */
    static long idOf(
            ConsumerRecord<byte[], byte[]> message,
            Operations.Identity cluster,
            Map<Long, List<AlertArchive.Mark>> inherited) {
        String topic = message.topic();
        boolean isForeign = header(message, CLUSTER)
                .filter(author -> !author.equals(cluster.name()))
                .isPresent();
        if (isForeign && cluster.firstStamp() == 0) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the topic " + topic + " has another cluster's alerts, whose ids would hide this one's; give this"
                            + " cluster a topic of its own");
        }
        String key = message.key() == null ? "" : new String(message.key(), StandardCharsets.UTF_8);
        if (!key.matches("\\d{1,18}")) {
            throw new TercetException(ErrorCode.CONFLICT, "the topic " + topic + " holds something other than alerts");
        }
        long id = Long.parseLong(key);
        long position = header(message, POSITION).map(Long::valueOf).orElse(id);
        if (!isForeign) {
            return position;
        }
        String event = header(message, EVENT).orElse(Alerts.Happening.RAISED.id());
        return inherited.getOrDefault(id, List.of()).stream()
                .filter(own -> own.event().id().equals(event))
                .filter(own -> own.event() == Alerts.Happening.RAISED || own.position() == position)
                .mapToLong(AlertArchive.Mark::position)
                .findFirst()
                .orElse(UNKNOWN);
    }

    static Optional<String> header(ConsumerRecord<byte[], byte[]> message, String name) {
        return Optional.ofNullable(message.headers().lastHeader(name))
                .map(header -> new String(header.value(), StandardCharsets.UTF_8));
    }

    static TercetException failure(Exception e) {
        return new TercetException(
                ErrorCode.NO_REPLY, "Kafka: " + (e.getCause() == null ? e : e.getCause()).getMessage());
    }
}
