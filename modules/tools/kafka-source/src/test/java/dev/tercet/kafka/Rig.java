package dev.tercet.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.CsvRecords;
import dev.tercet.model.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;

/** A source between fake brokers and a fake cluster. Each of its steps takes 10 ms of its clock. */
abstract class Rig {
    static final TopicPartition CALLS = FakeBrokers.partition(0);
    static final MessageFormat TEXT = (message, sink) -> {
        CsvRecords.read(message.value(), sink);
        return true;
    };

    final FakeBrokers brokers = new FakeBrokers();
    final FakeCluster cluster = new FakeCluster();
    final List<String> letters = new CopyOnWriteArrayList<>();
    volatile Function<ProducerRecord<byte[], byte[]>, Future<RecordMetadata>> deadTopic = letter -> {
        letters.add(new String(letter.value(), UTF_8));
        return CompletableFuture.completedFuture(null);
    };
    MessageFormat format = TEXT;
    String group = "tercet";
    String site = "oslo";
    String clusterName = "production";
    String token = "source";
    boolean allowsMostlyBad;
    boolean allowsUnlistedErasures;
    boolean mayBeginLate;
    FakeBrokers.Member member;
    PollLoop loop;
    private long nanos;

    @AfterEach
    void stop() {
        cluster.gate.complete(null);
        if (loop != null) {
            loop.close();
        }
    }

    /** An earlier source is left as a crash would leave it. */
    void start() {
        member = brokers.new Member(group);
        var dead = new MockProducer<byte[], byte[]>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
            @Override
            public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> letter) {
                return deadTopic.apply(letter);
            }
        };
        loop = new PollLoop(
                member,
                group,
                new GroupOffsets(member, clusterName, mayBeginLate, () -> nanos),
                new TopicIds(brokers::idOf, () -> nanos),
                brokers,
                new MessageReader(format, allowsMostlyBad, () -> nanos),
                cluster.at(site, token, allowsUnlistedErasures),
                new DeadLetters(dead, "calls.dead"),
                () -> nanos);
        List<TopicPartition> all = IntStream.range(0, brokers.partitions)
                .mapToObj(FakeBrokers::partition)
                .toList();
        member.assign(all);
        loop.onPartitionsAssigned(all);
    }

    void publish(String... values) {
        brokers.publish(0, Arrays.asList(values));
    }

    static String[] copies(int count, String message) {
        return Collections.nCopies(count, message).toArray(String[]::new);
    }

    KafkaSource.Progress step() {
        nanos += Duration.ofMillis(10).toNanos();
        return loop.step();
    }

    void stepUntil(Predicate<KafkaSource.Progress> condition) {
        Instant deadline = Instant.now().plus(Duration.ofSeconds(30));
        while (!condition.test(step())) {
            assertThat(Instant.now()).isBefore(deadline);
        }
    }

    void runFor(int seconds) {
        IntStream.range(0, 100 * seconds).forEach(_ -> step());
    }

    void runTo(long offset) {
        stepUntil(_ -> committed() == offset && !commit().metadata().isEmpty());
    }

    void startAndRunTo(long offset) {
        start();
        runTo(offset);
    }

    void assertEndsWith(ErrorCode code, String words) {
        assertThatThrownBy(() -> stepUntil(_ -> false))
                .hasFieldOrPropertyWithValue("code", code)
                .hasMessageContaining(words);
    }

    OffsetAndMetadata commit() {
        return brokers.commitsOf(group).get(CALLS);
    }

    long committed() {
        return commit() == null ? -1 : commit().offset();
    }

    void setCommit(OffsetAndMetadata offset) {
        brokers.commitsOf(group).put(CALLS, offset);
    }
}
