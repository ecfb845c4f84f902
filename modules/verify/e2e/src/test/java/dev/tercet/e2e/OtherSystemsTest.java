package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations.Identity;
import dev.tercet.client.NodeClient;
import dev.tercet.client.TercetClient;
import dev.tercet.kafka.ChangeTopic;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import dev.tercet.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a program with a service's token gets: the feed of changes, as JSON and through a real broker, and look-ups. */
class OtherSystemsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Clique CLIQUE = new Clique(30);

    @TempDir
    Path folder;

    private LocalCluster cluster;
    private TercetClient operator;
    private String service;
    private long lastStamp;

    @Test
    void theFeedEqualsAnExportAtEachWatermarkThroughCrashesAndErasures() throws Exception {
        try (Broker broker = new Broker(folder);
                LocalCluster up = LocalCluster.up(
                        folder.resolve("cluster"), Clique.threeSites(), ClusterOptions.OWNED.withNodesPerSite(1))) {
            cluster = up;
            operator = cluster.client().withPatience(TIMEOUT);
            service = Program.tercet(
                            folder, "token", "create", "--name=store", "--role=service", "-c", cluster.directory())
                    .exitsWith(0)
                    .out()
                    .strip();
            grow(10);
            jsonResumesAndSaysWhenItCannot();
            aTopicResumesByItself(broker);
            aSnapshotsWatermarkIsChosenOnceTheTopicHasBeenRead(broker);
            ChangeTopicChecks.runAll(broker);
            lookUpsGoOnWhenTheirNodeDies();
        }
    }

    private void jsonResumesAndSaysWhenItCannot() throws Exception {
        Map<Long, List<Long>> store = new HashMap<>();
        List<String> snapshot =
                changes("--json", "--once").exitsWith(0).out().lines().toList();
        assertThat(snapshot).hasSize(11);
        long watermark = applyAll(snapshot, store);

        String position =
                Json.MAPPER.readTree(snapshot.getLast()).get("position").asText();
        assertThat(changes("--json", "--once", "--after=" + watermark)
                        .exitsWith(2)
                        .err())
                .contains("WATERMARK@CLUSTER");
        assertThat(changes("--json", "--once", "--after=" + position)
                        .exitsWith(0)
                        .out()
                        .lines())
                .hasSize(1);
        erase(0);
        List<String> round = changes("--json", "--once", "--after=" + position)
                .exitsWith(0)
                .out()
                .lines()
                .toList();
        assertThat(round).contains("{\"subscriber\":" + CLIQUE.member(0) + ",\"triangles\":0,\"contacts\":0}");
        applyAll(round, store);

        for (String gone : List.of("1000@" + operator.identity().name(), watermark + "@another")) {
            Program late = changes("--json", "--after=" + gone).exitsWith(5);
            assertThat(late.err()).contains("too far behind", "history_gone");
            assertThat(late.out()).isEmpty();
        }
    }

    private void aTopicResumesByItself(Broker broker) throws Exception {
        String topic = "--to-kafka=counts";
        String server = "--bootstrap-server=" + broker.address();
        try (Program feed = changes(topic, server, "--every=1s")) {
            feed.awaitOutput("Complete at");
            grow(20);
        }
        erase(1);
        try (var producer = new KafkaProducer<>(broker.settings(), new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>("calls", "47", "47,48")).get();
        }
        try (var cutShort =
                new ChangeTopic(Map.of("bootstrap.servers", broker.address()), "counts", operator.identity())) {
            assertThat(cutShort.watermark()).isPresent();
            cutShort.send(new long[][] {{CLIQUE.member(2), 1, 2}});
        }
        assertThat(changes(topic, server, "--once").exitsWith(0).err()).doesNotContain("snapshot");

        grow(30);
        erase(3);
        assertThat(changes(
                                topic,
                                server,
                                "--once",
                                "--after=1000@" + operator.identity().name())
                        .exitsWith(0)
                        .err())
                .contains("new snapshot");
        assertThat(changes("--to-kafka=calls", server).exitsWith(2).err()).contains("something other");
        Identity restored = new Identity("drill", lastStamp);
        try (var drill = new ChangeTopic(Map.of("bootstrap.servers", broker.address()), "counts", restored)) {
            assertThatThrownBy(drill::watermark).hasMessageContaining("another cluster's counts");
        }

        assertThat(checkEachWatermark(broker)).containsExactlyInAnyOrder(CLIQUE.member(1), CLIQUE.member(3));
        try (Admin admin = Admin.create(broker.settings())) {
            var counts = new ConfigResource(ConfigResource.Type.TOPIC, "counts");
            assertThat(admin.describeConfigs(List.of(counts))
                            .all()
                            .get()
                            .get(counts)
                            .get("cleanup.policy")
                            .value())
                    .isEqualTo("compact");
        }
    }

    /** Each fetch waits for more bytes than the topic has, so reading its three partitions takes 15 s or more. */
    private void aSnapshotsWatermarkIsChosenOnceTheTopicHasBeenRead(Broker broker) throws Exception {
        Path slow = Files.writeString(
                folder.resolve("slow.properties"), "fetch.min.bytes=10000000\nfetch.max.wait.ms=5000\n");
        try (Program feed = changes(
                "--to-kafka=counts",
                "--bootstrap-server=" + broker.address(),
                "--kafka-config=" + slow,
                "--once",
                "--json",
                "--after=1000@" + operator.identity().name())) {
            feed.awaitLog("new snapshot");
            long meanwhile = operator.save(null, 0, new Edges(0)).stamp();
            assertThat(feed.json(JsonNode.class).get("watermark").asLong()).isGreaterThanOrEqualTo(meanwhile);
        }
    }

    /** Returns the numbers that have had a tombstone. */
    private Set<Long> checkEachWatermark(Broker broker) throws IOException {
        Map<Long, Map<Long, List<Long>>> byWatermark = new TreeMap<>();
        Set<Long> tombstones = new HashSet<>();
        try (var consumer =
                new KafkaConsumer<>(broker.settings(), new StringDeserializer(), new StringDeserializer())) {
            for (var info : consumer.partitionsFor("counts")) {
                TopicPartition partition = new TopicPartition("counts", info.partition());
                consumer.assign(List.of(partition));
                consumer.seek(partition, 0);
                Map<Long, List<Long>> store = new HashMap<>();
                for (long end = consumer.endOffsets(List.of(partition)).get(partition);
                        consumer.position(partition) < end; ) {
                    for (ConsumerRecord<String, String> message : consumer.poll(Duration.ofMillis(100))) {
                        if (message.value() == null) {
                            tombstones.add(Long.valueOf(message.key()));
                            store.remove(Long.valueOf(message.key()));
                        } else if (!message.value().startsWith("{\"changing_after\":")) {
                            apply(message.value(), store)
                                    .ifPresent(watermark -> byWatermark
                                            .computeIfAbsent(watermark, _ -> new HashMap<>())
                                            .putAll(store));
                        }
                    }
                }
            }
        }
        assertThat(byWatermark)
                .hasSizeGreaterThanOrEqualTo(3)
                .allSatisfy((watermark, rows) -> assertThat(rows).isEqualTo(exportAt(watermark)));
        return tombstones;
    }

    private void lookUpsGoOnWhenTheirNodeDies() {
        TercetClient client = TercetClient.of(
                        operator.nodes().stream().map(NodeClient::url).toList(), service, null)
                .withPatience(TIMEOUT);
        Moment local = new Moment(true, lastStamp, null, Moment.DEFAULT_TIMEOUT_MS);
        AtomicInteger asked = new AtomicInteger();
        List<Long> contacts = IntStream.range(0, 600)
                .boxed()
                .gather(Gatherers.mapConcurrent(16, i -> {
                    if (asked.incrementAndGet() == 200) {
                        cluster.kill(cluster.describe().nodes().getFirst().name());
                    }
                    return client.subscriber(CLIQUE.member(i % 30), local)
                            .subscribers()
                            .getFirst()
                            .contacts();
                }))
                .toList();
        assertThat(contacts)
                .isEqualTo(IntStream.range(0, 600)
                        .mapToObj(i -> i % 30 == 3 ? 0L : 28L)
                        .toList());
    }

    private long applyAll(List<String> lines, Map<Long, List<Long>> store) throws IOException {
        for (String line : lines.subList(0, lines.size() - 1)) {
            assertThat(apply(line, store)).isEmpty();
        }
        long watermark = apply(lines.getLast(), store).orElseThrow();
        assertThat(store).isEqualTo(exportAt(watermark));
        return watermark;
    }

    private static OptionalLong apply(String line, Map<Long, List<Long>> store) throws IOException {
        JsonNode row = Json.MAPPER.readTree(line);
        if (row.has("watermark")) {
            return OptionalLong.of(row.get("watermark").asLong());
        }
        long contacts = row.get("contacts").asLong();
        store.compute(
                row.get("subscriber").asLong(),
                (_, _) -> contacts == 0 ? null : List.of(row.get("triangles").asLong(), contacts));
        return OptionalLong.empty();
    }

    private Map<Long, List<Long>> exportAt(long watermark) {
        Map<Long, List<Long>> rows = new HashMap<>();
        for (String cursor = "0/1"; cursor != null; ) {
            Answers.ExportPage page = operator.export(ExportTable.SUBSCRIBERS, 1_000, cursor, Moment.asOf(watermark));
            Arrays.stream(page.rows()).forEach(row -> rows.put(row[0], List.of(row[1], row[2])));
            cursor = page.next();
        }
        return rows;
    }

    private void grow(int members) {
        long[] ends = new Clique(members)
                .lines().stream()
                        .flatMap(line -> Stream.of(line.split(",", 2)))
                        .mapToLong(Long::parseLong)
                        .toArray();
        awaitStamp(operator.save(null, 0, Edges.wrap(ends)).stamp());
    }

    private void erase(int member) {
        awaitStamp(operator.erase(List.of(CLIQUE.member(member))).stamp());
    }

    private void awaitStamp(long stamp) {
        lastStamp = operator.count(Moment.atLeast(stamp)).watermark();
    }

    private Program changes(String... options) throws IOException {
        Stream<String> common = Stream.of("changes", "--cluster=" + cluster.directory(), "--token=" + service);
        return Program.tercet(folder, Stream.concat(common, Stream.of(options)).toArray());
    }
}
