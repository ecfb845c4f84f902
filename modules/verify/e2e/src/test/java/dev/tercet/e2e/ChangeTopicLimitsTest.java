package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Operations.Identity;
import dev.tercet.fakes.KnownBug;
import dev.tercet.kafka.ChangeTopic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;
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

/** What a reader of a topic of changed counts can get from a real broker, whatever the writer does. */
class ChangeTopicLimitsTest {
    private static final String PAGE = "topic-of-changes-differed-from-the-export";
    private static final int SUBSCRIBERS = 30_000;

    @TempDir
    static Path folder;

    private static ChangeTopicChecks checks;

    @BeforeAll
    static void start() throws Exception {
        Broker broker = new Broker(folder);
        checks = new ChangeTopicChecks(broker, Admin.create(broker.settings()));
    }

    @AfterAll
    static void stop() {
        checks.admin().close();
        checks.broker().close();
    }

    /** The reader gets the first segment as the cleaner has left it, and the next as it was before. */
    @Test
    @KnownBug(page = PAGE, failsWith = "the rows before the watermark")
    void aReaderThatOvertakesTheCleanerGetsNoWatermarkWithoutItsRows() throws Exception {
        NavigableMap<Long, String> before;
        long secondSegment;
        try (ChangeTopic topic = checks.withSnapshot("race", ChangeTopicChecks.SMALL_SEGMENTS, SUBSCRIBERS)) {
            before = checks.readByOffset("race");
            secondSegment = secondSegment();
            topic.send(ChangeTopicChecks.rows(SUBSCRIBERS));
            assertThat(topic.endRound(200)).isTrue();
        }
        ChangeTopicChecks.await(() -> !checks.readByOffset("race").containsKey(100L));

        List<String> read = Stream.concat(
                        checks.readByOffset("race").headMap(secondSegment).values().stream(),
                        before.tailMap(secondSegment).values().stream())
                .toList();
        assertThat(read).endsWith(ChangeTopicChecks.mark(100));
        assertThat(read.stream()
                        .filter(message -> message.contains("subscriber"))
                        .count())
                .as("the rows before the watermark")
                .isEqualTo(SUBSCRIBERS);
    }

    @Test
    @KnownBug(page = PAGE, failsWith = "the messages before the watermark")
    void aLateRowThatNoTransactionKeepsOutIsNotVouchedFor() throws Exception {
        checks.withSnapshot("late", ChangeTopicChecks.COMPACT, 3).close();
        var settings =
                Map.of("bootstrap.servers", checks.broker().address(), "interceptor.classes", LateRow.class.getName());
        try (ChangeTopic topic = new ChangeTopic(settings, "late", new Identity("production", 0))) {
            assertThat(topic.watermark()).hasValue(100);
            assertThat(topic.endRound(200)).isFalse();
        }
        assertThat(checks.read("late"))
                .as("the messages before the watermark")
                .doesNotContainSequence("9 " + LateRow.ROW, ChangeTopicChecks.mark(200));
    }

    private static long secondSegment() throws Exception {
        try (Stream<Path> files = Files.list(folder.resolve("broker/race-0"))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(".log"))
                    .mapToLong(name -> Long.parseLong(name.replace(".log", "")))
                    .filter(offset -> offset > 0)
                    .min()
                    .orElseThrow();
        }
    }

    /** Sends a row outside any transaction, just after the writer's last look at the topic. Its consumers load it too. */
    public static final class LateRow
            implements ProducerInterceptor<byte[], byte[]>, ConsumerInterceptor<byte[], byte[]> {
        static final String ROW = "{\"subscriber\":9,\"triangles\":1,\"contacts\":2}";

        @Override
        public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> watermark) {
            try (var crashed =
                    new KafkaProducer<>(checks.broker().settings(), new StringSerializer(), new StringSerializer())) {
                var _ = crashed.send(new ProducerRecord<>(watermark.topic(), "9", ROW));
            }
            return watermark;
        }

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
