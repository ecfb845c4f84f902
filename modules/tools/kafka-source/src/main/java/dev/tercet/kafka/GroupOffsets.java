package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consumer group's offsets. Each says that one cluster has everything before it, so each is committed with that
 * cluster's name. A group that two clusters share would give each of them only a part of the topic.
 */
final class GroupOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(GroupOffsets.class);
    private static final String MARK = "tercet cluster ";
    private static final Duration CHECK_EVERY = Duration.ofSeconds(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Consumer<?, ?> consumer;
    private final String mark;
    private final boolean mayBeginLate;
    /** The last offset that was sent for each of this consumer's partitions. */
    private final Map<TopicPartition, OffsetAndMetadata> latest = new HashMap<>();

    private boolean hasFailedCommit;
    private long nextCheckNanos = System.nanoTime();

    /** @param mayBeginLate whether a group without offsets may begin on a topic that has dropped messages */
    GroupOffsets(Consumer<?, ?> consumer, String cluster, boolean mayBeginLate) {
        this.mayBeginLate = mayBeginLate;
        this.consumer = consumer;
        this.mark = MARK + cluster;
    }

    /** A commit to a partition that has just changed hands would overwrite the other cluster's name. */
    void checkSoon() {
        nextCheckNanos = System.nanoTime();
    }

    /** Fails with CONFLICT if the group feeds another cluster. Returns false while the brokers cannot say. */
    boolean areOurs() {
        if (System.nanoTime() - nextCheckNanos < 0) {
            return true;
        }
        try {
            consumer.committed(allPartitions(), TIMEOUT).forEach(this::requireOurs);
        } catch (TimeoutException e) {
            return false;
        }
        nextCheckNanos = System.nanoTime() + CHECK_EVERY.toNanos();
        // On a quiet partition no later commit would make up for it.
        if (hasFailedCommit) {
            hasFailedCommit = false;
            commit(Map.copyOf(latest));
        }
        return true;
    }

    /** Kafka forgets the offsets of a group that is idle for a week, so a group without any may not be new. */
    void begin(Set<TopicPartition> partitions) {
        Map<TopicPartition, Long> first;
        try {
            first = consumer.beginningOffsets(partitions, TIMEOUT);
        } catch (TimeoutException e) {
            // The next poll asks for them again.
            return;
        }
        first.forEach((partition, offset) -> {
            if (offset > 0) {
                String problem =
                        "the group has no offset in " + partition + ", which has dropped its messages before " + offset;
                if (!mayBeginLate) {
                    throw lost(problem);
                }
                LOG.warn("Beginning late, as auto.offset.reset allows: {}", problem);
            }
            consumer.seek(partition, offset);
        });
    }

    static TercetException lost(String problem) {
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                problem + ". Load those records from elsewhere if you can. To go on without them, stop the group's"
                        + " sources and run kafka-consumer-groups.sh --reset-offsets --to-earliest --execute for the group"
                        + " and the topic");
    }

    void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        Map<TopicPartition, OffsetAndMetadata> marked = new HashMap<>();
        offsets.forEach((partition, next) ->
                marked.put(partition, new OffsetAndMetadata(next.offset(), next.leaderEpoch(), mark)));
        latest.putAll(offsets);
        consumer.commitAsync(marked, (_, failure) -> {
            if (failure != null) {
                hasFailedCommit = true;
                LOG.warn("Offsets were not committed, and will be tried again: {}", failure.toString());
            }
        });
    }

    void giveUp(Collection<TopicPartition> partitions) {
        latest.keySet().removeAll(partitions);
    }

    private Set<TopicPartition> allPartitions() {
        Set<TopicPartition> partitions = new HashSet<>(consumer.assignment());
        for (String topic : consumer.subscription()) {
            for (PartitionInfo partition : consumer.partitionsFor(topic, TIMEOUT)) {
                partitions.add(new TopicPartition(topic, partition.partition()));
            }
        }
        return partitions;
    }

    private void requireOurs(TopicPartition partition, @Nullable OffsetAndMetadata offset) {
        if (offset != null
                && offset.metadata().startsWith(MARK)
                && !offset.metadata().equals(mark)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "this group has sent messages of " + partition + " to another cluster (" + offset.metadata()
                            + "), so this one lacks them. Give each cluster a --group of its own. After a restore, set"
                            + " the group's offsets back to before the backup, with kafka-consumer-groups.sh"
                            + " --reset-offsets");
        }
    }
}
