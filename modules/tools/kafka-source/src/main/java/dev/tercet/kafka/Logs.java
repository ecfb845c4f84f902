package dev.tercet.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;

/** What the brokers say about the partitions that are read. Any thread may ask. */
interface Logs {
    Duration TIMEOUT = Duration.ofSeconds(5);

    /**
     * @param end unlike a consumer's, it is also past the messages that follow an open transaction
     * @param leaderEpoch the present leader's, or -1 if the brokers do not say
     */
    record Extent(long start, long end, int leaderEpoch) {}

    /** Leaves out the partitions whose leaders do not answer. */
    Map<TopicPartition, Extent> extents(Set<TopicPartition> partitions);

    /** That of the Kafka cluster. */
    String clusterId();

    /** False only if the brokers say that they never take a message from the middle of this topic's logs. */
    boolean mayCompact(String topic);

    record AskedOf(Admin admin) implements Logs {
        @Override
        public Map<TopicPartition, Extent> extents(Set<TopicPartition> partitions) {
            ListOffsetsResult starts = list(partitions, OffsetSpec.earliest());
            ListOffsetsResult ends = list(partitions, OffsetSpec.latest());
            Map<TopicPartition, Extent> extents = new HashMap<>();
            for (TopicPartition partition : partitions) {
                try {
                    var end = ends.partitionResult(partition).get();
                    long start = starts.partitionResult(partition).get().offset();
                    extents.put(
                            partition,
                            new Extent(start, end.offset(), end.leaderEpoch().orElse(-1)));
                } catch (ExecutionException e) {
                    if (!(e.getCause() instanceof RetriableException)) {
                        throw new KafkaException("cannot list the offsets of " + partition, e.getCause());
                    }
                } catch (InterruptedException e) {
                    throw new InterruptException(e);
                }
            }
            return extents;
        }

        @Override
        public String clusterId() {
            try {
                var options = new DescribeClusterOptions().timeoutMs((int) TIMEOUT.toMillis());
                return String.valueOf(admin.describeCluster(options).clusterId().get())
                        .replace(';', ' ');
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RetriableException
                        ? new TimeoutException(e.getCause())
                        : new KafkaException("cannot describe the brokers", e.getCause());
            } catch (InterruptedException e) {
                throw new InterruptException(e);
            }
        }

        private ListOffsetsResult list(Set<TopicPartition> partitions, OffsetSpec which) {
            return admin.listOffsets(
                    partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> which)),
                    new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED).timeoutMs((int) TIMEOUT.toMillis()));
        }

        @Override
        public boolean mayCompact(String topic) {
            ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
            var options = new DescribeConfigsOptions().timeoutMs((int) TIMEOUT.toMillis());
            try {
                return Optional.ofNullable(admin.describeConfigs(Set.of(resource), options)
                                .all()
                                .get()
                                .get(resource))
                        .map(config -> config.get(TopicConfig.CLEANUP_POLICY_CONFIG))
                        .map(policy -> !TopicConfig.CLEANUP_POLICY_DELETE.equals(policy.value()))
                        .orElse(true);
            } catch (ExecutionException notTold) {
                return true;
            } catch (InterruptedException e) {
                throw new InterruptException(e);
            }
        }
    }
}
