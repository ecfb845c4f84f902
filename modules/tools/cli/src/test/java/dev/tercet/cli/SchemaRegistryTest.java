package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tercet.fakes.KnownBug;
import dev.tercet.kafka.MessageFormat;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.reading.SiteCountries;
import dev.tercet.reading.SubscriberReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Topics as Confluent's serializers write them, with a stand-in for the registry. */
class SchemaRegistryTest {
    private static final String A = "+4792020100";
    private static final String B = "+4792020101";
    private static final String SWITCH = "+4790002100";
    private static final String EDGE = "4792020100,4792020101";
    private static final String CALL = record("Call", "caller", "'string'", "callee", "'string'", "switch", "'string'");
    private static final String BILL = record("Call", "imsi", "'string'", "caller", "'string'", "callee", "'string'");
    private static final String PARTY = record("Party", "msisdn", "'string'");
    private static final String LINKED = record("Call", "from", "'Party'", "to", "'Party'");

    private record Reference(String name, String subject, int version) {}

    private record Entry(String context, String subject, int id, String type, String text, List<Reference> references) {
        UUID guid() {
            return new UUID(context.hashCode(), id);
        }

        String qualified() {
            return context.equals(".") ? subject : ":" + context + ":" + subject;
        }
    }

    private final List<Entry> entries = new CopyOnWriteArrayList<>();
    private final List<String> asked = new CopyOnWriteArrayList<>();
    private final Queue<Integer> errors = new ConcurrentLinkedQueue<>();
    private final List<Duration> pauses = new ArrayList<>();
    private volatile boolean listsContexts = true;
    private long nanos;
    private HttpServer server;
    private String url;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::serve);
        server.start();
        url = "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void theNumbersMayBeInAMapOrBeDecimals() throws IOException {
        String map = "{'type': 'map', 'values': ['null', 'string']%s}";
        add(".", "calls-value", 1, record("Call", "vars", map.formatted("")));
        add(".", "calls-value", 2, record("Call", "vars", map.formatted(", 'avro.java.string': 'String'")));
        byte[] vars = avro(2, "caller", 1, A, "callee", 1, B, 0);
        assertThat(read("vars.caller,vars.callee", framed(1, vars))).isEqualTo(EDGE);
        assertThat(read("vars.caller,vars.callee", framed(2, vars))).isEqualTo(EDGE);

        String decimal = "{'type': 'bytes', 'logicalType': 'decimal', 'precision': 15, 'scale': 0}";
        add(".", "calls-value", 3, record("Call", "caller", decimal, "callee", "'long'"));
        assertThat(read("caller,callee", framed(3, avro(new BigInteger(A).toByteArray(), 4792020101L))))
                .isEqualTo(EDGE);
    }

    @Test
    void theIdMayBeANumberOrAGuidAndComeFirstOrInAHeader() throws IOException {
        Entry call = add(".", "calls-value", 4, CALL);
        MessageFormat json = MessagesTest.format("--format=json", "--fields=caller,callee");
        MessageFormat avro = MessagesTest.format("--format=avro", "--fields=caller,callee", "--schema-registry=" + url);
        byte[] object = Json.write(Map.of("caller", A, "callee", B));
        for (byte[] id : List.of(number(4), guid(call))) {
            assertThat(List.of(
                            MessagesTest.read(avro, message(join(id, avro(A, B, SWITCH)))),
                            MessagesTest.read(avro, withHeader(id, avro(A, B, SWITCH))),
                            MessagesTest.read(json, message(join(id, object))),
                            MessagesTest.read(json, withHeader(id, object))))
                    .containsOnly(EDGE);
        }
    }

    @Test
    void theRegistrySaysWhichFormatAMessageHas() throws IOException {
        entries.add(new Entry(".", "calls-value", 1, "JSON", "{}", List.of()));
        entries.add(new Entry(".", "calls-value", 2, "PROTOBUF", "syntax = \"proto3\";", List.of()));
        var json = framed(1, Json.write(Map.of("caller", A, "callee", B)));
        assertThat(read("caller,callee", json)).isEqualTo(EDGE);
        assertThat(MessagesTest.read(
                        MessagesTest.format("--format=json", "--fields=caller,callee", "--schema-registry=" + url),
                        json))
                .isEqualTo(EDGE);
        assertThat(read("caller,callee", framed(2, avro(0)))).contains("PROTOBUF");
    }

    @Test
    void referencesAreFollowedToAnyDepthAndInTheirSchemasContext() throws IOException {
        Reference party = new Reference("Party", "common/party", 1);
        Reference call = new Reference("Call", "call", 1);
        Reference text = new Reference("Text", "text", 1);
        add(".", "common/party", 1, record("Party", "imsi", "'string'"));
        add(".oslo", "common/party", 6, PARTY);
        add(".oslo", "call", 7, LINKED, party);
        add(".oslo", "text", 8, LINKED.replace("Call", "Text"), party);
        Entry either = add(".oslo", "calls-value", 9, "['Call', 'Text']", call, text);
        add(".oslo", "calls-value", 10, "'Call'", call);
        for (var message : List.of(
                framed(7, avro(A, B)),
                framed(9, avro(1, A, B)),
                framed(10, avro(A, B)),
                withHeader(guid(either), avro(0, A, B)))) {
            assertThat(read("from.msisdn,to.msisdn", message)).isEqualTo(EDGE);
        }
    }

    @Test
    void aSchemaOfAnotherContextGivesNoFalseEdge() throws IOException {
        add(".", "billing-value", 1, BILL);
        add(".madrid", "calls-key", 1, BILL);
        add(".oslo", "calls-value", 1, CALL);
        assertThat(read("caller,callee", framed(1, avro(A, B, SWITCH)))).isEqualTo(EDGE);
        listsContexts = false;
        assertThat(read("caller,callee", framed(1, avro(A, B, SWITCH)))).isEqualTo(EDGE);
    }

    @Test
    void anIdThatTheTopicDoesNotSettleEndsTheSourceUntilTheContextIsGiven() throws IOException {
        var message = framed(1, avro(A, B, SWITCH));
        String registry = url;
        for (String subject : List.of("calls-value", "com.example.Call")) {
            entries.clear();
            add(".", subject, 1, BILL);
            add(".oslo", subject, 1, CALL);
            url = registry;
            assertThatThrownBy(() -> read("caller,callee", message))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
                    .hasMessageContainingAll("[., .oslo]", "/contexts/NAME");
            url = registry + "/contexts/.oslo";
            assertThat(read("caller,callee", message)).isEqualTo(EDGE);
            url = registry + "/contexts/.";
            assertThat(read("imsi,caller", message)).isEqualTo(EDGE);
        }
    }

    @Test
    void soDoesARegistryThatHidesItsContexts() throws IOException {
        add(".", "calls-value", 1, BILL);
        add(".oslo", "calls-value", 1, CALL);
        var message = framed(1, avro(A, B, SWITCH));
        errors.add(403);
        assertThatThrownBy(() -> read("caller,callee", message)).hasMessageContaining("/contexts/NAME");
        url += "/contexts/.oslo";
        assertThat(read("caller,callee", message)).isEqualTo(EDGE);
    }

    /** The message was written with another registry's schema 1, and its bytes fit this one's too. */
    @Test
    @KnownBug(page = "kafka-used-another-contexts-schema", failsWith = "the edge that was read")
    void theWrongRegistryGivesNoFalseEdge() throws IOException {
        add(".", "calls-value", 1, BILL);
        assertThat(read("caller,callee", framed(1, avro(A, B, SWITCH))))
                .as("the edge that was read")
                .doesNotContain(SWITCH.substring(1));
    }

    @Test
    void contextsThatAgreeNeedNoChoice() throws IOException {
        add(".", "calls-value", 1, CALL);
        add(".copy", "calls-value", 1, CALL);
        assertThat(read("caller,callee", framed(1, avro(A, B, SWITCH)))).isEqualTo(EDGE);
    }

    @Test
    void aThousandMessagesAskOnceEvenIfTheirSchemaIsOfNoUseOrMissing() throws IOException {
        add(".", "calls-value", 1, CALL);
        add(".", "calls-value", 2, LINKED);
        MessageFormat format = format("caller,callee");
        byte[] call = avro(A, B, SWITCH);
        assertThat(IntStream.range(0, 3_000)
                        .parallel()
                        .mapToObj(i -> MessagesTest.read(format, framed(1 + i % 3, call)))
                        .distinct())
                .hasSize(3);
        assertThat(asked).filteredOn(path -> path.startsWith("/schemas")).hasSize(3);

        add(".", "calls-value", 3, CALL);
        nanos += Duration.ofSeconds(1).toNanos();
        assertThat(MessagesTest.read(format, framed(3, call))).isEqualTo(EDGE);
    }

    @Test
    void passingErrorsAreWaitedOutAndLastingOnesMakeNoDeadLetter() throws IOException {
        add(".", "calls-value", 1, CALL);
        var message = framed(1, avro(A, B, SWITCH));
        errors.addAll(List.of(429, 408, 500, 502, 503, 504));
        assertThat(read("caller,callee", message)).isEqualTo(EDGE);
        assertThat(pauses).hasSize(6).startsWith(Duration.ofSeconds(3), Duration.ofMillis(500));

        errors.addAll(Collections.nCopies(8, 500));
        assertThatThrownBy(() -> read("caller,callee", message))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NO_REPLY)
                .hasMessageContaining("HTTP 500");
    }

    private Entry add(String context, String subject, int id, String schema, Reference... references) {
        entries.add(new Entry(context, subject, id, "AVRO", schema.replace('\'', '"'), List.of(references)));
        return entries.getLast();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            asked.add(exchange.getRequestURI().getPath());
            Integer error = errors.poll();
            if (error != null) {
                exchange.getResponseHeaders().add("Retry-After", error == 429 ? "3" : "soon");
                exchange.sendResponseHeaders(error, -1);
                return;
            }
            Optional<?> found = answer(exchange.getRequestURI());
            byte[] body = Json.write(found.isPresent() ? found.get() : Map.of("error_code", 40403));
            exchange.sendResponseHeaders(found.isPresent() ? 200 : 404, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Optional<?> answer(URI request) {
        String path = request.getPath();
        String subject = String.valueOf(request.getQuery()).replaceFirst("subject=([^&]*).*", "$1");
        if (path.equals("/contexts")) {
            return Optional.of(Stream.concat(Stream.of("."), entries.stream().map(Entry::context))
                            .distinct()
                            .toList())
                    .filter(_ -> listsContexts);
        }
        Predicate<Entry> hasId = entry -> (path + "/").startsWith("/schemas/ids/" + entry.id + "/");
        return first(entry -> path.equals("/subjects/" + entry.qualified() + "/versions/1")
                        || path.startsWith("/schemas/guids/" + entry.guid()))
                .or(() -> first(
                        hasId.and(entry -> subject.equals(":" + entry.context + ":") || subject.equals(entry.subject))))
                .or(() -> first(hasId.and(entry -> entry.context.equals(".") && !subject.startsWith(":"))))
                .map(entry -> path.endsWith("/subjects")
                        ? List.of(entry.qualified())
                        : path.endsWith("/ids")
                                ? List.of(Map.of("context", entry.context, "id", entry.id))
                                : Map.of(
                                        "schema",
                                        entry.text,
                                        "schemaType",
                                        entry.type,
                                        "references",
                                        entry.references));
    }

    private Optional<Entry> first(Predicate<Entry> condition) {
        return entries.stream().filter(condition).findFirst();
    }

    private MessageFormat format(String fields) {
        SchemaRegistry registry = new SchemaRegistry(new RegistryClient(URI.create(url), pauses::add));
        return new MappedFields(
                new RegistryDecoder(registry, () -> nanos),
                List.of(fields.split(",")),
                SubscriberReader.international(SiteCountries.NONE),
                null);
    }

    private String read(String fields, ConsumerRecord<byte[], byte[]> message) {
        return MessagesTest.read(format(fields), message);
    }

    private static String record(String name, String... namesAndTypes) {
        List<String> fields = IntStream.range(0, namesAndTypes.length / 2)
                .mapToObj(i -> "{'name': '" + namesAndTypes[2 * i] + "', 'type': " + namesAndTypes[2 * i + 1] + "}")
                .toList();
        return "{'type': 'record', 'name': '" + name + "', 'fields': " + fields + "}";
    }

    /** Avro writes an object's values one after another. Numbers also stand for lengths, and for a union's branches. */
    private static byte[] avro(Object... values) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Encoder encoder = EncoderFactory.get().directBinaryEncoder(out, null);
        for (Object value : values) {
            switch (value) {
                case Number number -> encoder.writeLong(number.longValue());
                case byte[] bytes -> encoder.writeBytes(bytes);
                default -> encoder.writeBytes(value.toString().getBytes(StandardCharsets.UTF_8));
            }
        }
        return out.toByteArray();
    }

    private static byte[] number(int id) {
        return ByteBuffer.allocate(5).put((byte) 0).putInt(id).array();
    }

    private static byte[] guid(Entry entry) {
        return ByteBuffer.allocate(17)
                .put((byte) 1)
                .putLong(entry.guid().getMostSignificantBits())
                .putLong(entry.guid().getLeastSignificantBits())
                .array();
    }

    private static byte[] join(byte[] id, byte[] content) {
        return ByteBuffer.allocate(id.length + content.length)
                .put(id)
                .put(content)
                .array();
    }

    private static ConsumerRecord<byte[], byte[]> framed(int id, byte[] content) {
        return message(join(number(id), content));
    }

    private static ConsumerRecord<byte[], byte[]> withHeader(byte[] id, byte[] value) {
        var message = message(value);
        message.headers().add("__value_schema_id", id);
        return message;
    }

    private static ConsumerRecord<byte[], byte[]> message(byte[] value) {
        return new ConsumerRecord<>("calls", 0, 0, null, value);
    }
}
