package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The ids under which the cluster keeps the topics' offsets. A name would not do, since a topic can be deleted and created
 * again. A consumer would go on in it at its old position, and would wait for ever for one that does not exist.
 */
final class TopicIds {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A broker may hear of a new topic a moment after the others. */
    private static final Duration MISSING_FOR = Duration.ofSeconds(3);

    private final Function<String, Optional<Uuid>> brokers;
    private final Map<String, Uuid> firstSeen = new HashMap<>();
    private final Map<String, Long> missingSinceNanos = new HashMap<>();
    private final LongSupplier nanos;

    /** @param brokers gives nothing while they cannot say, and throws {@link UnknownTopicOrPartitionException} */
    TopicIds(Function<String, Optional<Uuid>> brokers, LongSupplier nanos) {
        this.brokers = brokers;
        this.nanos = nanos;
    }

    static TopicIds askedOf(Admin admin) {
        DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs((int) TIMEOUT.toMillis());
        return new TopicIds(
                topic -> {
                    try {
                        return Optional.ofNullable(admin.describeTopics(List.of(topic), options)
                                        .allTopicNames()
                                        .get()
                                        .get(topic))
                                .map(found -> found.topicId());
                    } catch (ExecutionException e) {
                        if (e.getCause() instanceof UnknownTopicOrPartitionException unknown) {
                            throw unknown;
                        } else if (e.getCause() instanceof RetriableException) {
                            return Optional.empty();
                        }
                        throw new KafkaException("cannot describe the topic " + topic, e.getCause());
                    } catch (InterruptedException e) {
                        throw new InterruptException(e);
                    }
                },
                System::nanoTime);
    }

    /**
     * Fails with NOT_FOUND if one does not exist, and with HISTORY_GONE if it is not the topic that first had its name.
     * Returns false while the brokers cannot say.
     */
    boolean areUnchanged(Collection<String> topics) {
        for (String topic : topics) {
            Optional<Uuid> id = idOf(topic);
            if (id.isEmpty()) {
                return false;
            }
            if (id.get().equals(Uuid.ZERO_UUID)) {
                throw new TercetException(
                        ErrorCode.BAD_REQUEST,
                        "these brokers give their topics no ids, as Kafka does from 2.8 on, so the offsets of " + topic
                                + " could not be told from those of another topic with that name");
            } else if (!firstSeen.computeIfAbsent(topic, _ -> id.get()).equals(id.get())) {
                throw deleted(topic + " has been deleted and created again");
            }
        }
        return true;
    }

    /** Only once the topic has been found {@linkplain #areUnchanged unchanged}. */
    String of(String topic) {
        return Objects.requireNonNull(firstSeen.get(topic)).toString();
    }

    private static TercetException deleted(String what) {
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                "the topic " + what + ", so any messages that had not been saved are gone. Load those records from"
                        + " elsewhere if you can. The next start reads a new topic from its beginning");
    }

    private Optional<Uuid> idOf(String topic) {
        try {
            Optional<Uuid> id = brokers.apply(topic);
            missingSinceNanos.remove(topic);
            return id;
        } catch (UnknownTopicOrPartitionException e) {
            long now = nanos.getAsLong();
            if (now - missingSinceNanos.computeIfAbsent(topic, _ -> now) < MISSING_FOR.toNanos()) {
                return Optional.empty();
            } else if (firstSeen.containsKey(topic)) {
                throw deleted(topic + " has been deleted");
            }
            throw new TercetException(ErrorCode.NOT_FOUND, "the brokers have no topic " + topic);
        }
    }
}
