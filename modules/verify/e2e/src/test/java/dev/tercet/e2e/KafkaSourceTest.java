package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every edge is in the topic once, so a single lost message changes the count. */
class KafkaSourceTest {
    private static final Clique CLIQUE = new Clique(400);
    private static final List<String> MALFORMED = List.of("0,1", "1,2\nthree,four", "");
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @TempDir
    Path folder;

    @Test
    void aSourceKilledWithUnacknowledgedBatchesLosesNothing() throws Exception {
        List<String> lines = CLIQUE.lines();
        int third = lines.size() / 3;
        try (Broker broker = new Broker(folder);
                LocalCluster cluster = LocalCluster.up(
                        folder.resolve("cluster"), Clique.threeSites(), ClusterOptions.OWNED.withNodesPerSite(2));
                Admin admin = Admin.create(broker.settings())) {
            publish(broker, lines.subList(0, third));
            try (Program source = source(broker, cluster)) {
                await("the first third is committed", () -> committed(admin) == third);

                // Alone, the site can acknowledge nothing, so the source reads messages that it must not commit.
                cluster.cut("oslo");
                publish(broker, lines.subList(third, 2 * third));
                publish(broker, MALFORMED);
                source.awaitOutput("paused");
                assertThat(committed(admin)).isEqualTo(third);
                source.kill();
            }
            cluster.heal();
            publish(broker, lines.subList(2 * third, lines.size()));
            try (Program _ = source(broker, cluster)) {
                await("everything is committed", () -> committed(admin) == lines.size() + MALFORMED.size());
            }

            Answers.Count count =
                    cluster.client().withPatience(TIMEOUT).count(Moment.atLeast(System.currentTimeMillis() + 2_000));
            assertThat(count.edges()).isEqualTo(CLIQUE.edges());
            assertThat(count.triangles()).isEqualTo(CLIQUE.triangles());
            assertThat(deadLetters(broker)).containsExactlyInAnyOrderElementsOf(MALFORMED);

            jsonIsMappedAndNormalisedAndItsRejectsAreCounted(broker, cluster);
        }
    }

    private void jsonIsMappedAndNormalisedAndItsRejectsAreCounted(Broker broker, LocalCluster cluster)
            throws Exception {
        try (var producer = new KafkaProducer<>(broker.settings(), new StringSerializer(), new StringSerializer())) {
            for (String callee : List.of("\"912 34 568\"", "4791234569", "null")) {
                producer.send(new ProducerRecord<>("json", "{\"from\": \"+47 91234567\", \"to\": " + callee + "}"));
            }
        }
        try (Program source = Program.tercet(
                folder,
                "kafka",
                "--bootstrap-server=" + broker.address(),
                "--topic=json",
                "--group=json",
                "--format=json",
                "--fields=from,to",
                "--region=NO",
                "--cluster=" + cluster.directory(),
                "--site=oslo")) {
            source.awaitOutput("2 records acknowledged, 1 dead letters");
            source.awaitOutput("the field to is missing");
        }
        Moment soon = Moment.atLeast(System.currentTimeMillis() + 2_000);
        assertThat(cluster.client()
                        .withPatience(TIMEOUT)
                        .subscribers(List.of(4791234567L, 4791234568L), soon)
                        .subscribers())
                .extracting(Answers.Subscriber::contacts)
                .containsExactly(2L, 1L);
    }

    private Program source(Broker broker, LocalCluster cluster) throws IOException {
        return Program.tercet(
                folder,
                "kafka",
                "--bootstrap-server",
                broker.address(),
                "--topic",
                "calls",
                "--cluster",
                cluster.directory(),
                "--site",
                "oslo");
    }

    private static void publish(Broker broker, List<String> values) {
        try (var producer = new KafkaProducer<>(broker.settings(), new StringSerializer(), new StringSerializer())) {
            values.forEach(value -> producer.send(new ProducerRecord<>("calls", value, value)));
        }
    }

    private static long committed(Admin admin) throws Exception {
        return admin.listConsumerGroupOffsets("tercet").partitionsToOffsetAndMetadata().get().values().stream()
                .filter(Objects::nonNull)
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    /** A set, since a crash may repeat them. */
    private static Set<String> deadLetters(Broker broker) throws Exception {
        try (var consumer =
                new KafkaConsumer<>(broker.settings(), new StringDeserializer(), new StringDeserializer())) {
            List<TopicPartition> partitions = consumer.partitionsFor("calls.dead").stream()
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            Set<String> values = new HashSet<>();
            await("the dead letters are read", () -> {
                for (ConsumerRecord<String, String> letter : consumer.poll(Duration.ofMillis(100))) {
                    assertThat(letter.headers().lastHeader("tercet.source").value())
                            .asString()
                            .startsWith("calls/");
                    values.add(letter.value());
                }
                return partitions.stream().allMatch(partition -> consumer.position(partition) >= ends.get(partition));
            });
            return values;
        }
    }

    private static void await(String what, Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!condition.call()) {
            assertThat(Instant.now()).as("waiting until " + what).isBefore(deadline);
            Thread.sleep(100);
        }
    }
}
