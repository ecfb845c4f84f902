package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** What the brokers say about a topic that a command writes to. */
record TopicAdmin(Admin admin, String name) {
    /** A broker may hear of a new topic a moment after it was created. */
    private static final int LOOKS = 50;

    private static final long BETWEEN_LOOKS_MILLIS = 200;
    private static final int DEFAULT_TRANSACTION_COPIES = 3;

    /** The offsets of a partition's first message, and of its next. */
    record Extent(long start, long end) {}

    void createCompactedIfMissing() throws ExecutionException, InterruptedException {
        if (!admin.listTopics().names().get().contains(name)) {
            // The lag keeps the cleaner from overtaking a reader that is less than an hour behind.
            NewTopic compacted = new NewTopic(name, Optional.empty(), Optional.empty())
                    .configs(Map.of(
                            TopicConfig.CLEANUP_POLICY_CONFIG,
                            TopicConfig.CLEANUP_POLICY_COMPACT,
                            TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
                            Long.toString(TimeUnit.HOURS.toMillis(1))));
            admin.createTopics(List.of(compacted)).all().get();
        }
    }

    static TercetException noTransactions() {
        return new TercetException(
                ErrorCode.BAD_REQUEST,
                "these brokers start no transaction, so they could not keep out the late rows of a command that has"
                        + " crashed. If they are fewer than three, lower their transaction.state.log.replication.factor"
                        + " and transaction.state.log.min.isr");
    }

    /**
     * With Kafka's defaults, fewer than three brokers cannot make the log that transactions need. This only spares the
     * minute that an attempt would take to fail.
     */
    boolean mayHaveTransactions() throws ExecutionException, InterruptedException {
        Collection<Node> brokers = admin.describeCluster().nodes().get();
        if (brokers.size() >= DEFAULT_TRANSACTION_COPIES
                || admin.listTopics(new ListTopicsOptions().listInternal(true))
                        .names()
                        .get()
                        .contains("__transaction_state")) {
            return true;
        }
        try {
            Config config = configOf(new ConfigResource(
                    ConfigResource.Type.BROKER, brokers.iterator().next().idString()));
            return Stream.of("transaction.state.log.replication.factor", "transaction.state.log.min.isr")
                    .map(config::get)
                    .allMatch(copies -> copies == null || Integer.parseInt(copies.value()) <= brokers.size());
        } catch (ExecutionException e) {
            if (e.getCause() instanceof AuthorizationException) {
                return true;
            }
            throw e;
        }
    }

    /** Waits until the last transaction's markers are written, so that no stray message can pass for one of them. */
    void awaitMarkers(String transactionalId) throws ExecutionException, InterruptedException {
        try {
            for (int look = 0; look < LOOKS && isCommitting(transactionalId); look++) {
                Thread.sleep(BETWEEN_LOOKS_MILLIS);
            }
        } catch (ExecutionException e) {
            // Brokers before Kafka 3.0 cannot say.
            if (!(e.getCause() instanceof UnsupportedVersionException)) {
                throw e;
            }
        }
    }

    private boolean isCommitting(String id) throws ExecutionException, InterruptedException {
        return admin.describeTransactions(List.of(id)).description(id).get().state() == TransactionState.PREPARE_COMMIT;
    }

    private Config configOf(ConfigResource resource) throws ExecutionException, InterruptedException {
        return Objects.requireNonNull(
                onceKnown(() -> admin.describeConfigs(List.of(resource)).all().get())
                        .get(resource));
    }

    /** One for each partition. */
    List<Extent> extents() throws ExecutionException, InterruptedException {
        return onceKnown(this::askForExtents);
    }

    private static <T> T onceKnown(ChangeTopic.Call<T> question) throws ExecutionException, InterruptedException {
        for (int look = 1; ; look++) {
            try {
                return question.get();
            } catch (ExecutionException e) {
                if (look == LOOKS || !(e.getCause() instanceof UnknownTopicOrPartitionException)) {
                    throw e;
                }
                Thread.sleep(BETWEEN_LOOKS_MILLIS);
            }
        }
    }

    private List<Extent> askForExtents() throws ExecutionException, InterruptedException {
        List<TopicPartition> partitions = Objects.requireNonNull(admin.describeTopics(List.of(name))
                        .allTopicNames()
                        .get()
                        .get(name))
                .partitions()
                .stream()
                .map(partition -> new TopicPartition(name, partition.partition()))
                .toList();
        var starts =
                admin.listOffsets(each(partitions, OffsetSpec.earliest())).all().get();
        var ends =
                admin.listOffsets(each(partitions, OffsetSpec.latest())).all().get();
        return partitions.stream()
                .map(partition -> new Extent(
                        Objects.requireNonNull(starts.get(partition)).offset(),
                        Objects.requireNonNull(ends.get(partition)).offset()))
                .toList();
    }

    private static Map<TopicPartition, OffsetSpec> each(List<TopicPartition> partitions, OffsetSpec which) {
        return partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> which));
    }

    /**
     * For how many milliseconds the cleaner leaves a message alone. Fails with CONFLICT if the topic's messages can expire,
     * or it is never compacted.
     */
    long compactionLag() throws ExecutionException, InterruptedException {
        Config config = configOf(new ConfigResource(ConfigResource.Type.TOPIC, name));
        String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
        boolean expires = policy.contains(TopicConfig.CLEANUP_POLICY_DELETE)
                && Stream.of(TopicConfig.RETENTION_MS_CONFIG, TopicConfig.RETENTION_BYTES_CONFIG)
                        .anyMatch(limit -> Long.parseLong(config.get(limit).value()) >= 0);
        if (expires || !policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the topic " + name + " has cleanup.policy=" + policy + ", so it would lose rows or keep erased"
                            + " numbers; give it cleanup.policy=compact with kafka-configs.sh");
        }
        ConfigEntry lag = config.get(TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG);
        return lag == null || lag.value() == null ? 0 : Long.parseLong(lag.value());
    }
}
