package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Operations.Identity;
import dev.tercet.kafka.ChangeTopic;
import dev.tercet.model.Json;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a topic of changed counts promises, on a real broker that cleans it, and that others write to. */
class ChangeTopicLimitsTest {
    private static final int SUBSCRIBERS = 30_000;

    @TempDir
    static Path folder;

    private static ChangeTopicChecks checks;

    @BeforeAll
    static void start() throws Exception {
        Broker broker = new Broker(folder, "log.cleaner.backoff.ms=500");
        checks = new ChangeTopicChecks(broker, Admin.create(broker.settings()), "read_committed");
    }

    @AfterAll
    static void stop() {
        checks.admin().close();
        checks.broker().close();
    }

    /**
     * A reader can get the first segment as the cleaner has left it, and the next as it was before. So a watermark holds
     * only while no row before it has gone.
     */
    @ParameterizedTest
    @ValueSource(longs = {0, 12_000})
    void noRowIsCleanedAwayBeforeItsWatermarkHasExpired(long lagMillis) throws Exception {
        String name = "race-" + lagMillis;
        Map<String, String> settings = new HashMap<>(ChangeTopicChecks.SMALL_SEGMENTS);
        settings.put("min.compaction.lag.ms", Long.toString(lagMillis));
        JsonNode mark;
        long began = System.currentTimeMillis();
        try (ChangeTopic topic = checks.withSnapshot(name, settings, SUBSCRIBERS)) {
            ChangeTopicChecks.await(() -> checks.read(name).contains(ChangeTopicChecks.mark(100)));
            mark = Json.MAPPER.readTree(checks.messagesOf(name).getLast().value());
            topic.send(ChangeTopicChecks.rows(SUBSCRIBERS));
            assertThat(topic.endRound(200)).isTrue();
        }
        ChangeTopicChecks.await(() -> checks.messagesOf(name).stream().noneMatch(row -> row.offset() == 100));

        assertThat(mark.path("position").asText()).isEqualTo("100@production");
        assertThat(mark.path("valid_until").asLong()).isBetween(began + lagMillis, System.currentTimeMillis());
    }

    /** Redpanda takes two offsets for each transaction. Here an operator's marker stands in for the second. */
    @Test
    void moreMarkersThanKafkaWritesAreNoStrayMessages() throws Exception {
        checks.withSnapshot("marked", ChangeTopicChecks.COMPACT, 3).close();
        try (ChangeTopic topic = open("marked", LateMarker.class)) {
            assertThat(topic.watermark()).hasValue(100);
            topic.send(ChangeTopicChecks.rows(2));
            assertThat(topic.endRound(200)).isTrue();
        }
        try (ChangeTopic successor = checks.open("marked")) {
            assertThat(successor.watermark()).hasValue(200);
        }
    }

    @Test
    void brokersWithoutTransactionsAreRefused(@TempDir Path other) throws Exception {
        try (Broker lone = new Broker(other, "transaction.state.log.replication.factor=3")) {
            var settings = Map.of("bootstrap.servers", lone.address());
            assertThatThrownBy(() -> new ChangeTopic(settings, "counts", new Identity("production", 0)))
                    .hasMessageContaining("transaction.state.log.replication.factor");
        }
    }

    @Test
    void aLateRowThatNoTransactionKeepsOutIsNotVouchedFor() throws Exception {
        checks.withSnapshot("late", ChangeTopicChecks.COMPACT, 3).close();
        try (ChangeTopic topic = open("late", LateRow.class)) {
            assertThat(topic.watermark()).hasValue(100);
            assertThat(topic.endRound(200)).isFalse();
        }
        assertThat(checks.read("late"))
                .as("the messages before the watermark")
                .contains("9 " + LateRow.ROW)
                .doesNotContain(ChangeTopicChecks.mark(200));
        try (ChangeTopic successor = checks.open("late")) {
            assertThat(successor.watermark()).isEmpty();
        }
    }

    private static ChangeTopic open(String name, Class<? extends Meddler> meddler) {
        var settings = Map.of("bootstrap.servers", checks.broker().address(), "interceptor.classes", meddler.getName());
        return new ChangeTopic(settings, name, new Identity("production", 0));
    }

    /** Sends a row outside any transaction. */
    public static final class LateRow extends Meddler {
        static final String ROW = "{\"subscriber\":9,\"triangles\":1,\"contacts\":2}";

        @Override
        public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> watermark) {
            try (var crashed =
                    new KafkaProducer<>(checks.broker().settings(), new StringSerializer(), new StringSerializer())) {
                var _ = crashed.send(new ProducerRecord<>(watermark.topic(), "9", ROW));
            }
            return watermark;
        }
    }

    public static final class LateMarker extends Meddler {
        @Override
        public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> message) {
            var nobodys = new AbortTransactionSpec(new TopicPartition(message.topic(), 0), 1L << 40, (short) 0, 0);
            checks.admin()
                    .abortTransaction(nobodys)
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            return message;
        }
    }

    /** Acts just before each of the writer's messages, and so after its last look at the topic. Its consumers load it too. */
    public abstract static class Meddler
            implements ProducerInterceptor<byte[], byte[]>, ConsumerInterceptor<byte[], byte[]> {
        @Override
        public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> messages) {
            return messages;
        }

        @Override
        public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }
}
