package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
            String metrics = Broker.freeAddress();
            try (Program source = source(broker, cluster, "--topic=calls", "--metrics=" + metrics)) {
                await("the first third is committed", () -> committed(admin) == third);

                // Alone, the site can acknowledge nothing, so the source reads messages that it must not commit.
                cluster.cut("oslo");
                publish(broker, lines.subList(third, 2 * third));
                publish(broker, MALFORMED);
                source.awaitOutput("paused");
                try (InputStream scraped =
                        URI.create("http://" + metrics + "/metrics").toURL().openStream()) {
                    assertThat(scraped)
                            .asString(StandardCharsets.UTF_8)
                            .contains("tercet_kafka_paused 1.0", "tercet_kafka_records_total " + third + ".0");
                }
                assertThat(committed(admin)).isEqualTo(third);
                source.kill();
            }
            cluster.heal();
            publish(broker, lines.subList(2 * third, lines.size()));
            try (Program _ = source(broker, cluster, "--topic=calls")) {
                await("everything is committed", () -> committed(admin) == lines.size() + MALFORMED.size());
            }

            Answers.Count count =
                    cluster.client().withPatience(TIMEOUT).count(Moment.atLeast(System.currentTimeMillis() + 2_000));
            assertThat(count.edges()).isEqualTo(CLIQUE.edges());
            assertThat(count.triangles()).isEqualTo(CLIQUE.triangles());
            assertThat(deadLetters(broker)).containsExactlyInAnyOrderElementsOf(MALFORMED);

            commitsThatTheBrokersLoseUndoNoErasure(broker, cluster, admin);
            jsonIsMappedAndNormalisedAndItsRejectsAreCounted(broker, cluster);
            aMistypedOrMisreadTopicEndsTheSourceAndChangesNothing(broker, cluster, admin);
            alertsReachATopicOnceAcrossARestartAndAWebhook(broker, cluster);
        }
    }

    @Test
    void anErasureFromBeforeABackupIsNotUndoneAfterItsRestore() throws Exception {
        Clique five = new Clique(5);
        long erased = five.member(0);
        Path backups = folder.resolve("backups");
        try (Broker broker = new Broker(folder);
                Admin admin = Admin.create(broker.settings())) {
            publish(broker, five.lines());
            try (LocalCluster lost = LocalCluster.up(
                    folder.resolve("lost"), Clique.threeSites(), ClusterOptions.OWNED.withNodesPerSite(1))) {
                try (Program _ = source(broker, lost, "--topic=calls")) {
                    await("everything is committed", () -> committed(admin) == 10);
                }
                lost.client().withPatience(TIMEOUT).erase(List.of(erased));
                Program.tercet(folder, "backup", "--cluster", lost.directory(), "--to", backups)
                        .exitsWith(0);
            }
            publish(broker, List.of(five.member(1) + "," + five.member(5)));
            awaitEmptyGroup(admin);
            Map<TopicPartition, OffsetAndMetadata> reset = new HashMap<>(admin.listConsumerGroupOffsets("tercet")
                    .partitionsToOffsetAndMetadata()
                    .get());
            reset.replaceAll((_, _) -> new OffsetAndMetadata(0));
            admin.alterConsumerGroupOffsets("tercet", reset).all().get();

            Path directory = folder.resolve("restored");
            Path topology = Files.write(folder.resolve("three.json"), Json.write(Clique.threeSites()));
            try {
                Program.tercet(
                                folder,
                                "cluster",
                                "up",
                                directory,
                                "--restore=" + backups,
                                "--topology=" + topology,
                                "--nodes-per-site=1")
                        .exitsWith(0);
                LocalCluster restored = LocalCluster.open(directory);
                String token = Program.tercet(
                                folder,
                                "token",
                                "create",
                                "--name=source",
                                "--role=ingest",
                                "--checks-erasures",
                                "-c",
                                directory)
                        .exitsWith(0)
                        .out()
                        .strip();
                try (Program _ = source(broker, restored, "--topic=calls", "--token=" + token)) {
                    await("the replay is committed", () -> committed(admin) == 11);
                }
                assertThat(restored.client()
                                .withPatience(TIMEOUT)
                                .subscribers(
                                        List.of(erased, five.member(5)),
                                        Moment.atLeast(System.currentTimeMillis() + 2_000))
                                .subscribers())
                        .extracting(Answers.Subscriber::contacts)
                        .containsExactly(0L, 1L);
                assertThat(deadLetters(broker)).hasSize(4).allMatch(letter -> letter.contains(Long.toString(erased)));
            } finally {
                if (LocalCluster.exists(directory)) {
                    LocalCluster.open(directory).down();
                }
            }
        }
    }

    /** The commits are put back, as they are byte for byte, to where they were before any message. */
    private void commitsThatTheBrokersLoseUndoNoErasure(Broker broker, LocalCluster cluster, Admin admin)
            throws Exception {
        TercetClient client = cluster.client().withPatience(TIMEOUT);
        long all = committed(admin);
        client.erase(List.of(CLIQUE.member(0)));
        awaitEmptyGroup(admin);
        Map<TopicPartition, OffsetAndMetadata> first = new HashMap<>(admin.listConsumerGroupOffsets("tercet")
                .partitionsToOffsetAndMetadata()
                .get());
        first.replaceAll((_, last) -> new OffsetAndMetadata(0, last.metadata()));
        admin.alterConsumerGroupOffsets("tercet", first).all().get();
        publish(broker, List.of(CLIQUE.member(0) + "," + CLIQUE.member(1)));

        try (Program source = source(broker, cluster, "--topic=calls")) {
            await("the later call is committed", () -> committed(admin) == all + 1);
            source.awaitOutput("1 records acknowledged, 0 dead letters");
        }
        assertThat(client.subscriber(CLIQUE.member(0), Moment.atLeast(System.currentTimeMillis() + 2_000))
                        .subscribers())
                .extracting(Answers.Subscriber::contacts)
                .containsExactly(1L);
    }

    private void jsonIsMappedAndNormalisedAndItsRejectsAreCounted(Broker broker, LocalCluster cluster)
            throws Exception {
        Instant calledAt = Instant.now().minus(Duration.ofHours(3)).truncatedTo(ChronoUnit.MINUTES);
        try (var producer = new KafkaProducer<>(broker.settings(), new StringSerializer(), new StringSerializer())) {
            for (String callee : List.of("\"912 34 568\"", "4791234569", "null")) {
                producer.send(new ProducerRecord<>(
                        "json",
                        "{\"from\": \"+47 91234567\", \"to\": " + callee + ", \"at\": \""
                                + calledAt.atOffset(ZoneOffset.ofHours(2)) + "\"}"));
            }
            producer.send(new ProducerRecord<>(
                    "json", "{\"from\": 4791234567, \"to\": 4791234570, \"at\": \"01/02/2027 10:00 UTC\"}"));
        }
        try (Program source = source(
                broker,
                cluster,
                "--topic=json",
                "--group=json",
                "--format=json",
                "--fields=from,to",
                "--region=NO",
                "--time-field=at")) {
            source.awaitOutput("2 records acknowledged, 2 dead letters");
            source.awaitOutput("the field to is missing");
        }
        Moment soon = Moment.atLeast(System.currentTimeMillis() + 2_000);
        assertThat(cluster.client()
                        .withPatience(TIMEOUT)
                        .subscribers(List.of(4791234567L, 4791234568L), soon)
                        .subscribers())
                .extracting(Answers.Subscriber::contacts)
                .containsExactly(2L, 1L);
        assertThat(cluster.client()
                        .withPatience(TIMEOUT)
                        .contacts(4791234567L, 10, null, soon)
                        .contacts())
                .extracting(Answers.Contact::firstSeen)
                .containsOnly(calledAt.toEpochMilli());
    }

    private void aMistypedOrMisreadTopicEndsTheSourceAndChangesNothing(Broker broker, LocalCluster cluster, Admin admin)
            throws Exception {
        try (Program mistyped = source(broker, cluster, "--topic=cals", "--group=mistyped");
                Program misread =
                        source(broker, cluster, "--topic=calls", "--group=misread", "--format=json", "--fields=a,b")) {
            assertThat(mistyped.exitsWith(5).err()).contains("no topic cals");
            assertThat(misread.exitsWith(2).err()).contains("not one JSON object");
        }
        assertThat(admin.listTopics().names().get()).doesNotContain("cals", "cals.dead");
        assertThat(admin.listConsumerGroupOffsets("misread")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEmpty();
    }

    /** The rings are far larger than anything that the network's pace could explain, however slow the machine is. */
    private void alertsReachATopicOnceAcrossARestartAndAWebhook(Broker broker, LocalCluster cluster) throws Exception {
        TercetClient client = cluster.client().withPatience(TIMEOUT);
        List<String> posted = new CopyOnWriteArrayList<>();
        HttpServer receiver =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", request -> {
                    posted.add(new String(request.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
                    request.sendResponseHeaders(200, -1);
                    request.close();
                });
        receiver.start();
        try {
            client.setWebhook(new Alerts.Webhook(
                    "http://127.0.0.1:" + receiver.getAddress().getPort(), null));
            for (int size : List.of(20, 21)) {
                Edges ring = new Edges(0);
                long first = 4_780_000_000L + 100L * size;
                LongStream.range(0, (long) size * size)
                        .forEach(pair -> ring.add(first + pair / size, first + pair % size));
                client.save(null, 0, ring);
                try (Program follower = Program.tercet(
                        folder,
                        "alerts",
                        "--to-kafka=alerts",
                        "--bootstrap-server=" + broker.address(),
                        "--cluster=" + cluster.directory())) {
                    follower.awaitOutput(": " + size + " numbers made");
                    assertThat(follower.out()).doesNotContain(": " + (size - 1) + " numbers made", ": fraud");
                    String id = client.alerts(new Alerts.Filter(0, Set.of(), null, first), 1, null)
                            .alerts()
                            .getFirst()
                            .id();
                    client.editAlert(id, new Alerts.Edit(Alerts.State.FRAUD, null, null, null));
                    follower.awaitOutput("Alert " + id + ": fraud");
                }
            }
            await("the webhook is told", () -> posted.toString().contains("21 numbers made"));
        } finally {
            receiver.stop(0);
        }
    }

    private Program source(Broker broker, LocalCluster cluster, String... options) throws IOException {
        Stream<String> common = Stream.of(
                "kafka", "--bootstrap-server=" + broker.address(), "--cluster=" + cluster.directory(), "--site=oslo");
        return Program.tercet(folder, Stream.concat(common, Stream.of(options)).toArray());
    }

    private static void publish(Broker broker, List<String> values) {
        try (var producer = new KafkaProducer<>(broker.settings(), new StringSerializer(), new StringSerializer())) {
            values.forEach(value -> producer.send(new ProducerRecord<>("calls", value, value)));
        }
    }

    private static void awaitEmptyGroup(Admin admin) throws Exception {
        await(
                "the group is empty",
                () -> admin.describeConsumerGroups(List.of("tercet"))
                        .all()
                        .get()
                        .get("tercet")
                        .members()
                        .isEmpty());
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
