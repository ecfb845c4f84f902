package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Alerts;
import dev.tercet.api.Operations.Identity;
import dev.tercet.kafka.AlertTopic;
import dev.tercet.kafka.ChangeTopic;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** What a real broker and its operators do to a topic of changed counts. These need no cluster. */
record ChangeTopicChecks(Broker broker, Admin admin, String isolation) {
    static final Map<String, String> COMPACT = Map.of("cleanup.policy", "compact");
    static final Map<String, String> SMALL_SEGMENTS =
            Map.of("cleanup.policy", "compact", "segment.bytes", "1048576", "min.cleanable.dirty.ratio", "0");

    static void runAll(Broker broker) throws Exception {
        try (Admin admin = Admin.create(broker.settings())) {
            ChangeTopicChecks checks = new ChangeTopicChecks(broker, admin, "read_uncommitted");
            checks.aWriterWhoseSuccessorHasBegunIsKeptOut();
            checks.aTopicOfAlertsThatIsCreatedAgainIsNoticed();
            checks.aStrayRowIsNeverVouchedFor();
            checks.aTopicThatIsCreatedAgainGetsNoWatermarkBeforeASnapshot();
            checks.morePartitionsAndRowsThatExpireAreRefused();
            checks.aCompactionInTheMiddleOfARoundLeavesNoWatermarkWithoutItsRows();
        }
    }

    private void aWriterWhoseSuccessorHasBegunIsKeptOut() throws Exception {
        try (ChangeTopic old = withSnapshot("fenced", COMPACT, 3);
                ChangeTopic successor = open("fenced")) {
            assertThat(successor.watermark()).hasValue(100);
            assertThat(successor.endRound(200)).isTrue();
            assertThatThrownBy(() -> old.send(rows(9))).hasMessageContaining("has taken the topic over");
        }
        assertThat(read("fenced")).endsWith(mark(100), mark(200));
    }

    private void aTopicOfAlertsThatIsCreatedAgainIsNoticed() throws Exception {
        create("alerts", Map.of());
        try (var topic = new AlertTopic(
                        Map.of("bootstrap.servers", broker.address()), "alerts", new Identity("production", 0));
                var earlier = new KafkaProducer<>(broker.settings(), new StringSerializer(), new StringSerializer())) {
            earlier.send(new ProducerRecord<>("alerts", "1", "{}")).get();
            assertThat(topic.hasLostEvents()).isFalse();
            admin.deleteTopics(List.of("alerts")).all().get();
            create("alerts", Map.of());
            assertThat(topic.hasLostEvents()).isTrue();
            assertThat(topic.hasLostEvents()).isFalse();
            var alert = new Alerts.Alert("1", List.of(1L), 0, 0, 5, 1, "Sudden.", Alerts.State.NEW, null, List.of());
            assertThat(topic.send(new Alerts.Event(Alerts.Happening.RAISED, 1, alert)))
                    .isTrue();
        }
        assertThat(messagesOf("alerts")
                        .getLast()
                        .headers()
                        .lastHeader("tercet.pass")
                        .value())
                .asString()
                .isEqualTo("1");
    }

    private void aStrayRowIsNeverVouchedFor() throws Exception {
        try (ChangeTopic topic = withSnapshot("stray", COMPACT, 3);
                var other = new KafkaProducer<>(broker.settings(), new StringSerializer(), new StringSerializer())) {
            var stray = new ProducerRecord<>("stray", "9", "{\"subscriber\":9,\"triangles\":1,\"contacts\":2}");
            other.send(stray).get();
            assertThat(topic.endRound(200)).isFalse();
            topic.overwrite(sink -> sink.accept(rows(3)));
            assertThat(topic.endRound(300)).isTrue();
            assertThat(read("stray")).endsWith("9 null", mark(300)).doesNotContain(mark(200));
            try (ChangeTopic successor = open("stray")) {
                assertThat(successor.watermark()).hasValue(300);
                other.send(stray).get();
                assertThat(successor.watermark()).isEmpty();
            }
        }
    }

    private void aTopicThatIsCreatedAgainGetsNoWatermarkBeforeASnapshot() throws Exception {
        try (ChangeTopic topic = withSnapshot("again", COMPACT, 3)) {
            admin.deleteTopics(List.of("again")).all().get();
            create("again", COMPACT);
            assertThat(topic.endRound(200)).isFalse();
        }
        assertThat(read("again")).isEmpty();
    }

    private void morePartitionsAndRowsThatExpireAreRefused() throws Exception {
        try (ChangeTopic topic = withSnapshot("grown", COMPACT, 3)) {
            admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
            // The broker hears of changes in their order.
            create("expiring", Map.of());
            assertThat(topic.endRound(200)).isFalse();
            assertThatThrownBy(topic::watermark).hasMessageContaining("number of partitions");
        }
        try (ChangeTopic topic = open("expiring")) {
            assertThatThrownBy(topic::watermark).hasMessageContaining("cleanup.policy=delete");
        }
    }

    private void aCompactionInTheMiddleOfARoundLeavesNoWatermarkWithoutItsRows() throws Exception {
        try (ChangeTopic topic = withSnapshot("compacted", SMALL_SEGMENTS, 10_000)) {
            topic.send(rows(10_000));
            assertThat(topic.endRound(200)).isTrue();
        }
        await(() -> read("compacted").size() < 20_000);
        assertThat(read("compacted"))
                .filteredOn(message -> message.contains("\"watermark\""))
                .containsExactly(mark(200));
    }

    ChangeTopic withSnapshot(String name, Map<String, String> settings, int subscribers) throws Exception {
        create(name, settings);
        ChangeTopic topic = open(name);
        assertThat(topic.watermark()).isEmpty();
        topic.overwrite(sink -> sink.accept(rows(subscribers)));
        assertThat(topic.endRound(100)).isTrue();
        return topic;
    }

    ChangeTopic open(String name) {
        return new ChangeTopic(Map.of("bootstrap.servers", broker.address()), name, new Identity("production", 0));
    }

    private void create(String name, Map<String, String> settings) throws Exception {
        Uuid id = admin.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(settings)))
                .topicId(name)
                .get();
        await(() -> admin.listTopics().listings().get().stream()
                .anyMatch(topic -> topic.topicId().equals(id)));
    }

    List<String> read(String name) {
        return messagesOf(name).stream()
                .map(message -> (message.key() + " " + message.value()).replaceFirst(",\"position\":.*", "}"))
                .toList();
    }

    List<ConsumerRecord<String, String>> messagesOf(String name) {
        Map<String, Object> settings = Map.of("bootstrap.servers", broker.address(), "isolation.level", isolation);
        List<ConsumerRecord<String, String>> messages = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            TopicPartition only = new TopicPartition(name, 0);
            consumer.assign(List.of(only));
            consumer.seek(only, 0);
            for (long end = consumer.endOffsets(List.of(only)).get(only); consumer.position(only) < end; ) {
                consumer.poll(Duration.ofMillis(100)).forEach(messages::add);
            }
        }
        return messages;
    }

    static String mark(long watermark) {
        return "watermark {\"watermark\":" + watermark + "}";
    }

    static long[][] rows(int subscribers) {
        return LongStream.rangeClosed(1, subscribers)
                .mapToObj(number -> new long[] {number, 0, 1})
                .toArray(long[][]::new);
    }

    static void await(Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        while (!condition.call()) {
            assertThat(Instant.now()).isBefore(deadline);
            Thread.sleep(200);
        }
    }
}
