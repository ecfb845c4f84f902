package dev.tercet.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Operations;
import dev.tercet.kafka.TopicAdmin.Extent;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A compacted Kafka topic of subscribers' counts, each as JSON with its number as the key. After a round, every partition
 * gets the watermark. So the topic itself says where to resume after a crash, and no other state is needed.
 *
 * <p>A watermark vouches for the rows before it, so it is given only if every offset since the last one holds a message
 * of this writer. Its headers name its cluster and the place for which it was written, and whoever resumes checks both.
 * It is withdrawn before the next row, so that a compaction which removes some of its rows removes it too. A reader can
 * still overtake the cleaner, so a watermark also says until when the cleaner must leave its rows alone.
 */
public final class ChangeTopic implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeTopic.class);
    private static final byte[] WATERMARK_KEY = "watermark".getBytes(UTF_8);
    private static final String CLUSTER = "tercet.cluster";
    private static final String PLACE = "tercet.place";
    private static final Pattern NUMBER = Pattern.compile("[1-9]\\d{0,14}");
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration SILENCE = Duration.ofMinutes(2);
    private static final Duration LONGEST_LAG = Duration.ofDays(36_500);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private record Row(long subscriber, long triangles, long contacts) {}

    /** @param validUntil no row before it is compacted away until then, since only a later message could replace one */
    private record Mark(long watermark, FeedPosition position, long validUntil) {}

    /** @param changingAfter the watermark that the rows before it had reached, or 0 if a snapshot follows */
    private record Withdrawal(long changingAfter) {}

    private final Map<String, Object> settings =
            new HashMap<>(Map.of(ProducerConfig.BATCH_SIZE_CONFIG, "262144", ProducerConfig.LINGER_MS_CONFIG, "20"));
    private final String topic;
    private final Operations.Identity cluster;
    private final SoleWriter writer;
    private final TopicAdmin brokers;

    /** The partitions as they were when this writer last read them. */
    private List<Extent> found = List.of();

    /** The pages that came while others were being written. They go together, since each write has a fixed cost. */
    private final BlockingQueue<long[][]> waiting = new LinkedBlockingQueue<>();

    /** The cleaner goes by the messages' timestamps, so none may be earlier than a watermark's, whatever the clock does. */
    private final AtomicLong latestMillis = new AtomicLong();

    private boolean isDisturbed;
    private long lastWatermark;
    private boolean isWithdrawn;

    /**
     * Ask for its {@link #watermark} before anything is sent.
     *
     * @param kafka client settings, which must name {@code bootstrap.servers}
     */
    public ChangeTopic(Map<String, String> kafka, String topic, Operations.Identity cluster) {
        this.topic = topic;
        this.cluster = cluster;
        settings.putAll(kafka);
        // Some readers have seen the rows of a transaction that a crash has aborted.
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_uncommitted");
        settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        TopicAdmin described = inKafka(() -> new TopicAdmin(Admin.create(settings), topic));
        brokers = described;
        // With the cluster's name in the id, a drill that is refused the topic has not fenced its live writer.
        String id = "tercet-changes-" + topic + "-" + cluster.name();
        try {
            writer = inKafka(() -> {
                if (!described.mayHaveTransactions()) {
                    throw TopicAdmin.noTransactions();
                }
                return new SoleWriter(settings, id);
            });
        } catch (TercetException e) {
            described.admin().close(Duration.ZERO);
            throw e;
        }
    }

    /**
     * Creates the topic if there is none, and finds the watermark to go on from. It is empty if the topic needs a
     * snapshot. Fails with CONFLICT if the topic is somebody else's, or cannot be put right.
     */
    public OptionalLong watermark() {
        return inKafka(() -> {
            brokers.createCompactedIfMissing();
            found = settledExtents();
            writer.goOnFrom(found.stream().mapToLong(Extent::end).toArray());
            isDisturbed = false;
            isWithdrawn = false;
            try (KafkaConsumer<byte[], byte[]> consumer = consumer()) {
                lastWatermark = partitions().stream()
                        .mapToLong(one -> lastWatermark(consumer, one))
                        .min()
                        .orElse(0);
            }
            if (brokers.compactionLag() == 0) {
                LOG.warn(
                        "{} has no min.compaction.lag.ms, so a reader can trust only a watermark that is the last"
                                + " message of its partition",
                        topic);
            }
            return lastWatermark == 0 ? OptionalLong.empty() : OptionalLong.of(lastWatermark);
        });
    }

    /** Sends rows of subscriber, triangles and contacts, with a tombstone for zeros. Several threads may do so at once. */
    public void send(long[][] rows) {
        if (rows.length > 0) {
            waiting.add(rows);
            writeWaiting();
        }
    }

    private synchronized void writeWaiting() {
        List<long[][]> pages = new ArrayList<>();
        if (waiting.drainTo(pages) > 0) {
            withdraw(lastWatermark);
            writer.write(pages.stream().flatMap(Arrays::stream).map(this::messageOf), () -> true);
        }
    }

    /**
     * Sends a snapshot, and then a tombstone for everybody else in the topic.
     *
     * @param snapshot passes all its rows to the sink that it is given
     */
    public void overwrite(Consumer<Consumer<long[][]>> snapshot) {
        if (isDisturbed) {
            var _ = watermark();
        }
        withdraw(0);
        inKafka(() -> {
            try (NumberSet leavers = new NumberSet();
                    KafkaConsumer<byte[], byte[]> consumer = consumer()) {
                for (TopicPartition partition : partitions()) {
                    readEnd(consumer, partition, Long.MAX_VALUE, message -> {
                        if (message.value() != null && !Arrays.equals(message.key(), WATERMARK_KEY)) {
                            leavers.add(numberOf(message));
                        }
                    });
                }
                snapshot.accept(rows -> {
                    send(rows);
                    Arrays.stream(rows).forEach(row -> leavers.remove(row[0]));
                });
                leavers.zerosTo(this::send);
            }
            return true;
        });
    }

    /**
     * Sends the watermark once the brokers have every row before it, and returns once they have it too.
     *
     * @return false if the topic has lost messages or got somebody else's, and so needs a snapshot
     */
    public boolean endRound(long watermark) {
        long lagMillis = inKafka(brokers::compactionLag);
        List<Extent> actual = inKafka(this::settledExtents);
        if (isDisturbed || !hasSameStarts(actual)) {
            isDisturbed = true;
            return false;
        }
        IntStream.range(0, found.size())
                .forEach(partition ->
                        writer.sawEnd(partition, actual.get(partition).end()));
        long validUntil = now() + Math.min(lagMillis, LONGEST_LAG.toMillis());
        Mark mark = new Mark(watermark, new FeedPosition(watermark, cluster.name()), validUntil);
        // A stray message can still come between the first look and the watermark.
        isDisturbed = !(holdsOnlyOurs() && sendToAll(mark, this::holdsOnlyOurs));
        lastWatermark = watermark;
        isWithdrawn = false;
        return !isDisturbed;
    }

    private List<Extent> settledExtents() throws ExecutionException, InterruptedException {
        brokers.awaitMarkers(writer.transactionalId());
        return brokers.extents();
    }

    private boolean hasSameStarts(List<Extent> actual) {
        return actual.stream()
                .map(Extent::start)
                .toList()
                .equals(found.stream().map(Extent::start).toList());
    }

    /** Whether all that the topic has got since the last look is this writer's, and none of that is lost. */
    private boolean holdsOnlyOurs() {
        List<SoleWriter.Gap> gaps = writer.takeGaps();
        return !writer.hasLostMessages()
                && (gaps.isEmpty()
                        || inKafka(() -> {
                            try (KafkaConsumer<byte[], byte[]> consumer = consumer()) {
                                return gaps.stream().allMatch(gap -> isEmpty(consumer, gap));
                            }
                        }));
    }

    /** A consumer is given no markers of transactions. */
    private boolean isEmpty(KafkaConsumer<byte[], byte[]> consumer, SoleWriter.Gap gap) {
        List<Long> offsets = new ArrayList<>();
        read(
                consumer,
                new TopicPartition(topic, gap.partition()),
                gap.from(),
                gap.to(),
                one -> offsets.add(one.offset()));
        return offsets.stream().allMatch(offset -> offset >= gap.to());
    }

    private long now() {
        return latestMillis.accumulateAndGet(System.currentTimeMillis(), Math::max);
    }

    @Override
    public void close() {
        writer.close();
        brokers.admin().close(CLOSE_TIMEOUT);
    }

    private synchronized void withdraw(long after) {
        if (!isWithdrawn || after != lastWatermark) {
            sendToAll(new Withdrawal(after), () -> true);
            lastWatermark = after;
            isWithdrawn = true;
        }
    }

    private boolean sendToAll(Object mark, BooleanSupplier mayCommit) {
        return writer.write(
                IntStream.range(0, found.size()).mapToObj(partition -> {
                    var message = new ProducerRecord<>(topic, partition, now(), WATERMARK_KEY, Json.write(mark));
                    message.headers().add(CLUSTER, cluster.name().getBytes(UTF_8));
                    message.headers()
                            .add(
                                    PLACE,
                                    place(partition, writer.nextOffset(partition))
                                            .getBytes(UTF_8));
                    return message;
                }),
                mayCommit);
    }

    private String place(int partition, long offset) {
        return found.size() + ":" + found.get(partition).start() + ":" + offset;
    }

    private ProducerRecord<byte[], byte[]> messageOf(long[] row) {
        byte[] key = Long.toString(row[0]).getBytes(UTF_8);
        return new ProducerRecord<>(
                topic, partitionOf(key), now(), key, row[2] == 0 ? null : Json.write(new Row(row[0], row[1], row[2])));
    }

    /** As Kafka's producer chooses, but no key moves if the topic is given more partitions during a round. */
    private int partitionOf(byte[] key) {
        return Utils.toPositive(Utils.murmur2(key)) % found.size();
    }

    /** It is the last message unless a round was cut short, so ever more of the partition's end is read. It is 0 if there is none to trust. */
    private long lastWatermark(KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition) {
        AtomicReference<@Nullable ConsumerRecord<byte[], byte[]>> last = new AtomicReference<>();
        AtomicLong lastRow = new AtomicLong(-1);
        boolean hasMore = true;
        // A transaction's marker has an offset too.
        for (long messages = 2; hasMore && last.get() == null; messages *= 64) {
            hasMore = readEnd(consumer, partition, messages, message -> {
                if (Arrays.equals(message.key(), WATERMARK_KEY)) {
                    last.set(message);
                } else {
                    var _ = numberOf(message);
                    lastRow.set(message.offset());
                }
            });
        }
        ConsumerRecord<byte[], byte[]> mark = last.get();
        return mark == null ? 0 : ownWatermark(consumer, mark, mark.offset() > lastRow.get());
    }

    /** Any other cluster is refused. Even a restored one may be only a drill, which must not overwrite a live topic. */
    private long ownWatermark(
            KafkaConsumer<byte[], byte[]> consumer, ConsumerRecord<byte[], byte[]> mark, boolean isLast) {
        if (!cluster.name().equals(AlertTopic.header(mark, CLUSTER).orElse(""))) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the topic " + topic + " has another cluster's counts; give this cluster a topic of its own");
        }
        latestMillis.accumulateAndGet(mark.timestamp(), Math::max);
        String place = AlertTopic.header(mark, PLACE).orElse("");
        if (!place.isEmpty() && !place.startsWith(found.size() + ":")) {
            throw repartitioned();
        } else if (!isInPlace(consumer, mark, place)) {
            return 0;
        }
        // No writer puts rows straight after its own watermark.
        JsonNode value = Json.read(mark.value(), JsonNode.class);
        return value.path(isLast && value.has("watermark") ? "watermark" : "changing_after")
                .asLong();
    }

    /** Whether no message has come between the place for which it was written and its own. */
    private boolean isInPlace(
            KafkaConsumer<byte[], byte[]> consumer, ConsumerRecord<byte[], byte[]> mark, String place) {
        long meant = place.matches(".*:\\d{1,18}") ? Long.parseLong(place.substring(place.lastIndexOf(':') + 1)) : -1;
        return place.equals(place(mark.partition(), meant))
                && (meant == mark.offset()
                        || (meant < mark.offset()
                                && isEmpty(consumer, new SoleWriter.Gap(mark.partition(), meant, mark.offset()))));
    }

    /** Kafka orders nothing between partitions, so a tombstone in a number's old one could overtake its new row. */
    private TercetException repartitioned() {
        return new TercetException(
                ErrorCode.CONFLICT,
                "the number of partitions of " + topic
                        + " has changed, so its old rows can no longer be replaced; delete"
                        + " the topic, create it with all its partitions, and let its readers start again");
    }

    private long numberOf(ConsumerRecord<byte[], byte[]> message) {
        String key = message.key() == null ? "" : new String(message.key(), UTF_8);
        if (!NUMBER.matcher(key).matches()
                || (message.value() != null
                        && !new String(message.value(), UTF_8)
                                .startsWith("{\"subscriber\":" + key + ",\"triangles\":"))) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "the topic " + topic + " holds something other than subscribers' counts");
        } else if (partitionOf(message.key()) != message.partition()) {
            throw repartitioned();
        }
        return Long.parseLong(key);
    }

    /** Reads so many of a partition's last offsets, and returns whether it has earlier ones. */
    private boolean readEnd(
            KafkaConsumer<byte[], byte[]> consumer,
            TopicPartition partition,
            long offsets,
            Consumer<ConsumerRecord<byte[], byte[]>> reader) {
        consumer.assign(List.of(partition));
        consumer.seekToEnd(List.of(partition));
        long end = consumer.position(partition);
        consumer.seekToBeginning(List.of(partition));
        long first = consumer.position(partition);
        read(consumer, partition, Math.max(first, end - offsets), end, reader);
        return end - offsets > first;
    }

    /** It may read beyond the given end. */
    private void read(
            KafkaConsumer<byte[], byte[]> consumer,
            TopicPartition partition,
            long from,
            long end,
            Consumer<ConsumerRecord<byte[], byte[]>> reader) {
        consumer.assign(List.of(partition));
        consumer.seek(partition, from);
        for (long emptyPolls = 0; consumer.position(partition) < end; ) {
            ConsumerRecords<byte[], byte[]> messages = consumer.poll(POLL);
            messages.forEach(reader);
            emptyPolls = messages.isEmpty() ? emptyPolls + 1 : 0;
            if (emptyPolls > SILENCE.dividedBy(POLL)) {
                throw new TercetException(ErrorCode.NO_REPLY, "Kafka does not send the rest of " + partition);
            }
        }
    }

    private List<TopicPartition> partitions() {
        return IntStream.range(0, found.size())
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
    }

    private KafkaConsumer<byte[], byte[]> consumer() {
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    interface Call<T> {
        T get() throws ExecutionException, InterruptedException;
    }

    static <T> T inKafka(Call<T> call) {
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
