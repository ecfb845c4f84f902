package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consumer group's offsets at the brokers. Each is committed with its cluster's name, since a group that two clusters
 * share would give each of them only a part of the topic.
 */
final class GroupOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(GroupOffsets.class);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Consumer<?, ?> consumer;
    private final String cluster;
    private final boolean mayBeginLate;
    private final LongSupplier nanos;
    private final Map<TopicPartition, Commit> commits = new HashMap<>();
    private Set<TopicPartition> partitions = Set.of();
    private boolean isCommitting;
    private long nextCommitNanos;

    /** @param mayBeginLate whether a group without offsets may begin on a topic that has dropped messages */
    GroupOffsets(Consumer<?, ?> consumer, String cluster, boolean mayBeginLate, LongSupplier nanos) {
        this.consumer = consumer;
        this.cluster = cluster;
        this.mayBeginLate = mayBeginLate;
        this.nanos = nanos;
        nextCommitNanos = nanos.getAsLong();
    }

    /** Reads those of all the topics' partitions. Fails with CONFLICT if the group feeds another cluster. */
    void refresh(Set<String> topics) {
        Set<TopicPartition> all = new HashSet<>(consumer.assignment());
        topics.forEach(topic -> consumer.partitionsFor(topic, TIMEOUT)
                .forEach(partition -> all.add(new TopicPartition(topic, partition.partition()))));
        Map<TopicPartition, OffsetAndMetadata> offsets = consumer.committed(all, TIMEOUT);
        partitions = all;
        commits.clear();
        offsets.forEach((partition, offset) -> {
            if (offset != null) {
                commits.put(partition, requireOurs(partition, Commit.of(offset)));
            }
        });
    }

    /** Of all the topics. */
    Set<TopicPartition> partitions() {
        return partitions;
    }

    int partitionsOf(String topic) {
        return (int)
                partitions.stream().filter(one -> one.topic().equals(topic)).count();
    }

    /** Brokers may keep the commit of a topic that was deleted. Only another Kafka cluster's is a mirror's. */
    @Nullable
    Commit of(TopicPartition partition, String topicId, @Nullable String kafkaId) {
        Commit commit = commits.get(partition);
        boolean isStale = commit instanceof Commit.Advice advice
                && !advice.topicId().equals(topicId)
                && Objects.equals(advice.writer().kafkaId(), kafkaId);
        return isStale ? null : commit;
    }

    boolean shows(TopicPartition partition, long offset, String topicId, Commit.Writer writer) {
        return commits.get(partition) instanceof Commit.Advice advice
                && advice.offset().offset() == offset
                && advice.topicId().equals(topicId)
                && advice.writer().equals(writer);
    }

    /** Commits go one at a time, so that an older one cannot overwrite a newer. */
    boolean canCommit() {
        return !isCommitting && nanos.getAsLong() - nextCommitNanos >= 0;
    }

    void commit(Map<TopicPartition, Long> offsets, Commit.Writer writer, TopicIds topics) {
        Map<TopicPartition, OffsetAndMetadata> marked = new HashMap<>();
        offsets.forEach((partition, offset) ->
                marked.put(partition, Commit.Advice.of(offset, cluster, topics.of(partition.topic()), writer)));
        isCommitting = true;
        consumer.commitAsync(marked, (_, failure) -> {
            isCommitting = false;
            if (failure == null) {
                marked.forEach((partition, offset) -> commits.put(partition, Commit.of(offset)));
            } else {
                nextCommitNanos = nanos.getAsLong() + RETRY_AFTER.toNanos();
                LOG.warn(
                        "The group's lag is out of date, since its offsets cannot be committed: {}",
                        failure.toString());
            }
        });
    }

    /** Returns the start, at which a group without an offset begins. Fails with HISTORY_GONE unless that is allowed. */
    long requireNothingDropped(TopicPartition partition, long start) {
        if (start > 0) {
            String problem =
                    "the group has no offset in " + partition + ", which has dropped its messages before " + start;
            if (!mayBeginLate) {
                throw lost(problem, Set.of(partition));
            }
            LOG.warn("Beginning late, as auto.offset.reset allows: {}", problem);
        }
        return start;
    }

    /**
     * With {@code group.protocol=consumer}, the brokers give no offsets to a member that the group has dropped, as after a
     * long pause. The consumer joins again by itself.
     */
    static void throwUnlessPassing(KafkaException failure) {
        if (!(failure instanceof TimeoutException
                || failure instanceof UnknownMemberIdException
                || failure instanceof StaleMemberEpochException)) {
            throw failure;
        }
    }

    /** A reset of the other partitions would send their messages again. */
    static TercetException lost(String problem, Set<TopicPartition> partitions) {
        String names = partitions.stream()
                .map(one -> one.topic() + ":" + one.partition())
                .sorted()
                .collect(Collectors.joining(" --topic "));
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                problem + ". Load those records from elsewhere if you can. To go on without them, stop the group's"
                        + " sources and run kafka-consumer-groups.sh --reset-offsets --to-earliest --execute --topic "
                        + names + " for the group");
    }

    private Commit requireOurs(TopicPartition partition, Commit commit) {
        if (commit instanceof Commit.Marked marked && !marked.cluster().equals(cluster)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "this group has sent messages of " + partition + " to another cluster (" + marked.cluster()
                            + "), so this one lacks them. If both clusters run, give each a --group of its own. If this"
                            + " one was restored, set the group's offsets back to before the backup, with"
                            + " kafka-consumer-groups.sh --reset-offsets. Once the source has caught up, run"
                            + " tercet erase --again, with --since 0 if the restore said so");
        }
        return commit;
    }
}
