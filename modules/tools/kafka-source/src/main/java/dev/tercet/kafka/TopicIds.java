package dev.tercet.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;

/** Notices a topic that has been deleted and created again. A consumer would go on in the new one at its old position. */
final class TopicIds {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Function<String, Optional<Uuid>> brokers;
    private final Map<String, Uuid> firstSeen = new HashMap<>();

    /** @param brokers gives nothing while they cannot say, or have no such topic */
    TopicIds(Function<String, Optional<Uuid>> brokers) {
        this.brokers = brokers;
    }

    static TopicIds askedOf(Admin admin) {
        DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs((int) TIMEOUT.toMillis());
        return new TopicIds(topic -> {
            try {
                return Optional.ofNullable(admin.describeTopics(List.of(topic), options)
                                .allTopicNames()
                                .get()
                                .get(topic))
                        .map(found -> found.topicId());
            } catch (ExecutionException e) {
                if (e.getCause() instanceof RetriableException) {
                    return Optional.empty();
                }
                throw new KafkaException("cannot describe the topic " + topic, e.getCause());
            } catch (InterruptedException e) {
                throw new InterruptException(e);
            }
        });
    }

    /** Fails with HISTORY_GONE if one is not the topic that first had its name. Returns false while the brokers cannot say. */
    boolean areUnchanged(Collection<TopicPartition> partitions) {
        for (String topic :
                partitions.stream().map(TopicPartition::topic).distinct().toList()) {
            Optional<Uuid> id = brokers.apply(topic);
            if (id.isEmpty()) {
                return false;
            }
            // Old brokers give no ids.
            if (!id.get().equals(Uuid.ZERO_UUID)
                    && !firstSeen.computeIfAbsent(topic, _ -> id.get()).equals(id.get())) {
                throw GroupOffsets.lost("the topic " + topic
                        + " has been deleted and created again, so any messages after the last commit are gone");
            }
        }
        return true;
    }
}
