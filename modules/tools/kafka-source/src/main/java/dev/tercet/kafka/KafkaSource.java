package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Feeds a cluster from Kafka topics.
 *
 * <p>The cluster saves each partition's {@link Place} with the batch that gets there, and refuses a batch that begins
 * anywhere else. So no message is lost or saved twice, whatever becomes of a source or of the brokers' commits.
 */
public final class KafkaSource {
    private static final Duration FOR_EVER = Duration.ofDays(36_500);

    /**
     * @param allowsMostlyBad whether to go on when most of a topic's messages are dead letters
     * @param allowsUnlistedErasures whether to read messages again although the list of erasures is not complete
     * @param kafka client settings, which must name {@code bootstrap.servers} and {@code group.id}
     */
    public record Options(
            List<String> topics,
            MessageFormat format,
            boolean allowsMostlyBad,
            boolean allowsUnlistedErasures,
            String deadLetterTopic,
            Map<String, String> kafka) {}

    /**
     * What is acknowledged so far.
     *
     * @param skipped the messages that rightly held no call: tombstones and a database's deletes
     * @param reasons how many of the dead letters had each
     */
    public record Progress(long records, long deadLetters, long skipped, Map<String, Long> reasons, boolean paused) {}

    private final TercetClient client;
    private final Options options;
    private final boolean mayBeginLate;
    private volatile Progress progress = new Progress(0, 0, 0, Map.of(), false);
    private volatile boolean stopping;

    public KafkaSource(TercetClient client, Options options) {
        if (options.topics.contains(options.deadLetterTopic)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "the dead-letter topic cannot be one that is read");
        }
        String reset = options.kafka
                .getOrDefault(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none")
                .strip();
        this.mayBeginLate = reset.equals("earliest");
        if (!mayBeginLate && !reset.equals("none")) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "auto.offset.reset=" + reset + " would skip messages; leave it out, or set it to earliest");
        }
        this.client = client.withPatience(FOR_EVER);
        this.options = options;
    }

    public Progress progress() {
        return progress;
    }

    /** May be called from any thread. What is still in flight is read again at the next start. */
    public void stop() {
        stopping = true;
    }

    /** Runs until it is stopped, or meets an error that retrying cannot fix, such as a revoked token. */
    public void run() {
        String cluster = clusterName();
        // This also learns the cluster's time, in which batches are dated.
        var _ = client.homeSite();
        try (DeadLetters deadLetters = DeadLetters.connect(options.kafka, options.deadLetterTopic);
                Admin admin = Admin.create(adminSettings());
                KafkaConsumer<byte[], byte[]> consumer =
                        new KafkaConsumer<>(settings(), new ByteArrayDeserializer(), new ByteArrayDeserializer());
                PollLoop loop = new PollLoop(
                        consumer,
                        groupName(),
                        new GroupOffsets(consumer, cluster, mayBeginLate, System::nanoTime),
                        TopicIds.askedOf(admin),
                        new Logs.AskedOf(admin),
                        new MessageReader(options.format, options.allowsMostlyBad, System::nanoTime),
                        new ClusterDestination(
                                client, new ErasedNumbers(client::checkErasures, options.allowsUnlistedErasures)),
                        deadLetters,
                        System::nanoTime)) {
            consumer.subscribe(options.topics, loop);
            while (!stopping) {
                progress = loop.step();
            }
            progress = loop.finish();
        } catch (KafkaException e) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "Kafka: " + e.getMessage()
                            + (e.getCause() == null ? "" : ": " + e.getCause().getMessage()));
        }
    }

    /** Kafka allows longer names than the cluster does. */
    private String groupName() {
        String name = Objects.requireNonNull(options.kafka.get(ConsumerConfig.GROUP_ID_CONFIG));
        return name.length() <= Offsets.MAX_LENGTH
                ? name
                : UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).toString();
    }

    private String clusterName() {
        try {
            return client.withPatience(Duration.ZERO).identity().name();
        } catch (TercetException e) {
            progress = new Progress(0, 0, 0, Map.of(), true);
            return client.identity().name();
        }
    }

    Map<String, Object> adminSettings() {
        Map<String, Object> settings = new HashMap<>(options.kafka);
        // An admin client refuses short limits that a consumer takes, and each of its calls has its own.
        settings.remove(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
        // A consumer ignores this, but an admin client refuses it beside the brokers' addresses.
        settings.remove(AdminClientConfig.BOOTSTRAP_CONTROLLERS_CONFIG);
        return settings;
    }

    Map<String, Object> settings() {
        Map<String, Object> settings = new HashMap<>(Map.of(
                ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
                ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "50000"));
        if (!"consumer".equalsIgnoreCase(options.kafka.get(ConsumerConfig.GROUP_PROTOCOL_CONFIG))) {
            // After a crash, nobody reads this consumer's partitions for this long.
            settings.put(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, "10000");
        }
        settings.putAll(options.kafka);
        settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
        return settings;
    }
}
