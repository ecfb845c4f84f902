package dev.tercet.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/** The topic "calls", and its groups' commits. They outlive its consumers. */
final class FakeBrokers implements Logs {
    final Map<String, Map<TopicPartition, OffsetAndMetadata>> commits = new HashMap<>();
    Optional<Uuid> topicId = Optional.of(new Uuid(1, 1));
    volatile String clusterId = "first";
    boolean isTopicMissing;
    boolean failsCommits;
    KafkaException fetchFailure;
    int partitions = 1;
    int mostInAPoll = 500;
    long start;
    boolean isCompacted;

    /** That of a deposed leader which answers the admin client, or -1. */
    volatile int staleEpoch = -1;

    /** Offsets of the first partition whose messages no consumer gets. */
    final Set<Long> hidden = new HashSet<>();

    /** No consumer gets past this offset, as when a transaction is open there. */
    long stableEnd = Long.MAX_VALUE;

    private int epoch = 1;
    private final Map<Integer, List<ConsumerRecord<byte[], byte[]>>> logs = new HashMap<>();

    static TopicPartition partition(int number) {
        return new TopicPartition("calls", number);
    }

    /** A null is a tombstone. */
    synchronized void publish(int partition, List<String> values) {
        for (String value : values) {
            log(partition)
                    .add(new ConsumerRecord<>(
                            "calls",
                            partition,
                            log(partition).size(),
                            0,
                            TimestampType.CREATE_TIME,
                            0,
                            0,
                            null,
                            value == null ? null : value.getBytes(UTF_8),
                            new RecordHeaders(),
                            Optional.of(epoch)));
        }
    }

    synchronized void loseFrom(int offset) {
        log(0).subList(offset, log(0).size()).clear();
        epoch++;
    }

    /** Unlike a broker that loses only its log's end, this one gives its epochs out again. */
    synchronized void putBack(int offset, int itsEpoch) {
        loseFrom(offset);
        epoch = itsEpoch;
    }

    void electLeader() {
        epoch++;
    }

    @Override
    public synchronized Map<TopicPartition, Extent> extents(Set<TopicPartition> asked) {
        return asked.stream()
                .collect(Collectors.toMap(
                        name -> name,
                        name -> new Extent(start, log(name.partition()).size(), staleEpoch < 0 ? epoch : staleEpoch)));
    }

    List<ConsumerRecord<byte[], byte[]>> replica() {
        return List.copyOf(log(0));
    }

    /** The replica leads, though it lacks the epochs since it was made. */
    synchronized void electUncleanly(List<ConsumerRecord<byte[], byte[]>> replica) {
        logs.put(0, new ArrayList<>(replica));
        epoch++;
    }

    /** The same messages, under another id in another Kafka cluster. */
    void becomeAMirror() {
        topicId = Optional.of(new Uuid(3, 3));
        clusterId = "mirror";
    }

    @Override
    public String clusterId() {
        return clusterId;
    }

    @Override
    public boolean mayCompact(String topic) {
        return isCompacted;
    }

    void createTopicAgain() {
        topicId = Optional.of(new Uuid(2, 2));
        logs.clear();
        commits.clear();
    }

    Map<TopicPartition, OffsetAndMetadata> commitsOf(String group) {
        return commits.computeIfAbsent(group, _ -> new HashMap<>());
    }

    Optional<Uuid> idOf(String topic) {
        if (isTopicMissing) {
            throw new UnknownTopicOrPartitionException(topic);
        }
        return topicId;
    }

    private synchronized List<ConsumerRecord<byte[], byte[]>> log(int partition) {
        return logs.computeIfAbsent(partition, _ -> new ArrayList<>());
    }

    final class Member extends MockConsumer<byte[], byte[]> {
        private final String group;
        private final Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();

        Member(String group) {
            super("none");
            this.group = group;
        }

        @Override
        public synchronized void seek(TopicPartition partition, long offset) {
            seek(partition, new OffsetAndMetadata(offset));
        }

        @Override
        public void seek(TopicPartition partition, OffsetAndMetadata offset) {
            positions.put(partition, offset);
        }

        @Override
        public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
            Set<TopicPartition> paused = paused();
            List<TopicPartition> active = assignment().stream()
                    .filter(name -> !paused.contains(name))
                    // A consumer waits for a leader that is no older than its position.
                    .filter(name -> positions.get(name).leaderEpoch().orElse(0) <= epoch)
                    .toList();
            active.forEach(this::validate);
            Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> messages = new HashMap<>();
            Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
            for (TopicPartition name : active) {
                var some = log(name.partition()).stream()
                        .skip(positions.get(name).offset())
                        .filter(message -> message.offset() < stableEnd && !hidden.contains(message.offset()))
                        .limit(mostInAPoll)
                        .toList();
                if (!some.isEmpty()) {
                    messages.put(name, some);
                    next.put(
                            name,
                            new OffsetAndMetadata(
                                    some.getLast().offset() + 1, some.getLast().leaderEpoch(), ""));
                }
            }
            positions.putAll(next);
            LockSupport.parkNanos(200_000);
            return new ConsumerRecords<>(messages, next);
        }

        private void validate(TopicPartition name) {
            OffsetAndMetadata position = positions.get(name);
            var throughEpoch = log(name.partition()).stream()
                    .filter(message -> message.leaderEpoch().orElseThrow()
                            <= position.leaderEpoch().orElse(epoch))
                    .toList();
            if (position.leaderEpoch().isPresent() && throughEpoch.size() < position.offset()) {
                Optional<Integer> found = throughEpoch.isEmpty()
                        ? Optional.empty()
                        : throughEpoch.getLast().leaderEpoch();
                throw new LogTruncationException(
                        Map.of(name, position.offset()),
                        Map.of(name, new OffsetAndMetadata(throughEpoch.size(), found, "")));
            } else if (position.offset() < start
                    || position.offset() > log(name.partition()).size()) {
                throw new OffsetOutOfRangeException(Map.of(name, position.offset()));
            }
        }

        @Override
        public synchronized void commitAsync(
                Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
            if (!failsCommits) {
                commitsOf(group).putAll(offsets);
            }
            callback.onComplete(offsets, failsCommits ? new KafkaException("the coordinator is moving") : null);
        }

        @Override
        public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
                Set<TopicPartition> asked, Duration timeout) {
            if (fetchFailure != null) {
                throw fetchFailure;
            }
            return new HashMap<>(commitsOf(group));
        }

        @Override
        public List<PartitionInfo> partitionsFor(String topic, Duration timeout) {
            return IntStream.range(0, partitions)
                    .mapToObj(number -> new PartitionInfo(topic, number, null, null, null))
                    .toList();
        }
    }
}
