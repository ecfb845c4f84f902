package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tercet.api.BadRecord;
import dev.tercet.api.RecordSink;
import dev.tercet.kafka.MessageFormat;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.reading.SiteCountries;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MessagesTest {
    private static final Schema PARTY =
            SchemaBuilder.record("Party").fields().optionalString("msisdn").endRecord();
    private static final Schema CALL = SchemaBuilder.record("Call")
            .fields()
            .requiredString("cell")
            .requiredLong("caller")
            .name("to")
            .type(PARTY)
            .noDefault()
            .endRecord();

    @TempDir
    Path folder;

    @Test
    void jsonFieldsAreMappedAndNormalised() throws IOException {
        MessageFormat json = format("--format", "json", "--fields", "a,to.n", "--region", "NO");
        assertThat(read(json, "{'a': '912 34 567', 'x': [1], 'to': {'n': 4791234568}}"))
                .isEqualTo("4791234567,4791234568");
        assertThat(read(json, "{'a': '91234567', 'to': {'n': 4791234568.0}}")).contains("a string or an integer");
        assertThat(read(json, "{'a': '91234567', 'to': 4791234568}")).isEqualTo("the field to.n is missing");
        assertThat(read(json, "{'a': 'BANK', 'to': {'n': 91234568}}")).contains("only digits");
        String good = "{'a': 91234567, 'to': {'n': 91234568}}";
        for (String text : List.of("", "1,2", good + good, good.replace("'to'", "'a': 91234569, 'to'"))) {
            assertThat(read(json, text)).contains("not one JSON object");
        }
    }

    @Test
    void aFieldThatMayBeANationalNumberIsADeadLetterUnlessTheOptionsSayHowToReadIt() throws IOException {
        String call = "{'a': 612345678, 'b': 34612345679}";
        assertThat(read(format("--format=json", "--fields=a,b"), call)).contains("may be a national number");
        assertThat(read(format("--format=json", "--fields=a,b", "--region=ES"), call))
                .isEqualTo("34612345678,34612345679");
    }

    @Test
    void debeziumsLocalTimesAreReadInTheGivenZone() throws IOException {
        String typed = "{'schema': {'fields': [{'field': 'at', 'name': 'io.debezium.time.%s'}]},"
                + " 'payload': {'a': '+6591250001', 'b': '+6591250002', 'at': %s}}";
        String[] options = {"--format=json", "--fields=payload.a,payload.b", "--time-field=payload.at"};
        Map.of(
                        "Timestamp", "1767999360000",
                        "MicroTimestamp", "1767999360000000",
                        "NanoTimestamp", "1767999360000000000",
                        "IsoTimestamp", "'2026-01-09T22:56:00Z'")
                .forEach((type, written) -> {
                    String message = typed.formatted(type, written);
                    assertThat(timeIn(message, options, "--time-zone=Asia/Singapore"))
                            .isEqualTo("2026-01-09T14:56:00Z");
                    assertThat(timeIn(message, options)).contains("names no zone");
                });

        Schema row = new Schema.Parser().parse("""
                {"type": "record", "name": "Row", "fields": [
                  {"name": "at", "type": ["null", {"type": "long", "connect.name": "io.debezium.time.Timestamp"}]}]}""");
        assertThat(MappedFields.member(
                        new GenericRecordBuilder(row).set("at", 1767999360000L).build(), "at"))
                .hasToString("2026-01-09T22:56");
    }

    @Test
    void withoutASchemaTheOptionsMustSayWhetherANumberIsALocalTime() {
        String row = "{'a': '+6591250001', 'b': '+6591250002', 'at': 1767999360000}";
        String change = "{'op': 'c', 'after': " + row + "}";
        String[] options = {"--format=json", "--fields=after.a,after.b", "--time-field=after.at"};
        assertThat(timeIn(change, options)).contains("--local-times");
        assertThat(timeIn(change, options, "--time-zone=Asia/Singapore")).contains("--local-times");
        assertThat(timeIn(change, options, "--time-zone=Asia/Singapore", "--local-times"))
                .isEqualTo("2026-01-09T14:56:00Z");
        assertThat(timeIn(change, options, "--time-zone=UTC")).isEqualTo("2026-01-09T22:56:00Z");
        assertThat(timeIn("{'after': " + row + "}", options)).isEqualTo("2026-01-09T22:56:00Z");
        assertThat(timeIn(change.replace("1767999360000", "20260109225600"), options, "--time-zone=Asia/Singapore"))
                .isEqualTo("2026-01-09T14:56:00Z");
    }

    @Test
    void debeziumsDeletesAreNeitherCallsNorMistakes() throws IOException {
        String row = "{'a': '+4792510001', 'b': '+4792510002'}";
        MessageFormat changes = format("--format=json", "--fields=after.a,after.b");
        assertThat(read(changes, "{'before': null, 'after': " + row + ", 'op': 'c'}"))
                .isEqualTo("4792510001,4792510002");
        assertThat(read(changes, "{'before': " + row + ", 'after': null, 'op': 'd'}"))
                .isEmpty();
        assertThat(read(changes, "{'payload': {'source': {}, 'op': 't'}}")).isEmpty();
        assertThat(read(changes, "{'after': null, 'op': 'c'}")).contains("is missing");

        MessageFormat rows = format("--format=json", "--fields=a,b");
        assertThat(read(rows, row.replace("}", ", '__deleted': 'true'}"))).isEmpty();
        assertThat(read(rows, row.replace("}", ", 'op': 'd'}"))).isEqualTo("4792510001,4792510002");
    }

    @Test
    void aPlainRecordWithDebeziumsWordsIsACall() throws IOException {
        String call = "{'source': '+4792510001', 'target': '+4792510002', 'op': 'm', 'after': 3}";
        assertThat(read(format("--format=json", "--fields=source,target"), call))
                .isEqualTo("4792510001,4792510002");
        String nested = "{'source': {'msisdn': '+4792510001'}, 'target': '+4792510002', 'op': 'd'}";
        assertThat(read(format("--format=json", "--fields=source.msisdn,target"), nested))
                .isEqualTo("4792510001,4792510002");
    }

    @Test
    void connectsDecimalsAreReadByTheirSchemaAndNamedWithoutIt() throws IOException {
        MessageFormat format = format("--format=json", "--fields=payload.a,payload.b", "--international");
        String payload = "'payload': {'a': 'AR2oDUE=', 'b': {'scale': 0, 'value': 'AR2oDUI='}}}";
        String schema = "{'schema': {'fields': [{'field': 'a', 'name': 'org.apache.kafka.connect.data.Decimal',"
                + " 'parameters': {'scale': '0'}}, {'field': 'b', 'name': 'io.debezium.data.VariableScaleDecimal'}]}, ";
        assertThat(read(format, schema + payload)).isEqualTo("4792520001,4792520002");
        assertThat(read(format, schema.replace("'0'", "'2'") + payload)).doesNotContain("4792520002");
        assertThat(read(format, "{" + payload)).contains("decimal.format=NUMERIC");
    }

    /** The time of the message's call, or why it has none. */
    private static String timeIn(String message, String[] options, String... more) {
        List<String> times = new ArrayList<>();
        byte[] value = message.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        try {
            format(Stream.concat(Stream.of(options), Stream.of(more)).toArray(String[]::new))
                    .read(new ConsumerRecord<>("calls", 0, 0, null, value), new RecordSink() {
                        @Override
                        public void add(long first, long second) {}

                        @Override
                        public RecordSink at(long calledAt) {
                            times.add(Instant.ofEpochMilli(calledAt).toString());
                            return this;
                        }
                    });
            return times.getFirst();
        } catch (BadRecord e) {
            return e.reason();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void textIsNormalisedToo() throws IOException {
        assertThat(read(format("--region", "NO"), "912 34 567,+34 612 345 678\n"))
                .isEqualTo("4791234567,34612345678");
        assertThat(read(format(), "07911123456,07911123457")).contains("country code");
    }

    @Test
    void textMayHavePlusSignsAndAByteOrderMark() throws IOException {
        for (MessageFormat text : List.of(format(), format("--international"))) {
            assertThat(read(text, "\uFEFF+4791234567,+4791234568\r\n4791234567\t+47 912 34 569"))
                    .isEqualTo("4791234567,4791234568 4791234567,4791234569");
        }
    }

    @Test
    void placeholdersAndShortCodesAreDeadLettersUnlessTheIdsAreNoTelephoneNumbers() throws IOException {
        MessageFormat json = format("--format=json", "--fields=a,b");
        assertThat(read(json, "{'a': '+266696687', 'b': '+4791234567'}")).contains("placeholder", "--any-id");
        assertThat(read(json, "{'a': '+4791234567', 'b': 112}")).contains("too short", "--any-id");
        assertThat(read(format(), "266696687,4791234567")).contains("placeholder");
        assertThat(read(format(), "4791234567,2001")).contains("too short");
        assertThat(read(format("--any-id"), "1,2\n266696687,112")).isEqualTo("1,2 266696687,112");
    }

    @Test
    void aFieldMayBeInAnArrayOrHaveADotInItsName() throws IOException {
        MessageFormat json = format("--format=json", "--fields=call.from.number,to.1");
        assertThat(read(json, "{'call': {'from.number': 4791234567}, 'to': [0, 4791234568]}"))
                .isEqualTo("4791234567,4791234568");
        assertThat(read(json, "{'call.from.number': 4791234567, 'to': [4791234568]}"))
                .isEqualTo("the field to.1 is missing");
    }

    @Test
    void bareAvroMustFitItsSchemaExactly() throws IOException {
        Path schema = Files.writeString(folder.resolve("call.avsc"), CALL.toString());
        MessageFormat avro =
                format("--format", "avro", "--fields", "caller,to.msisdn", "--avro-schema", schema.toString());
        byte[] call = call("+4791234568");
        assertThat(read(avro, call)).isEqualTo("4791234567,4791234568");
        assertThat(read(avro, call(null))).isEqualTo("the field to.msisdn is missing");
        byte[] hugeString = {-2, -1, -1, -1, 7};
        for (byte[] bad :
                List.of(Arrays.copyOf(call, call.length - 1), Arrays.copyOf(call, call.length + 1), hugeString)) {
            assertThat(read(avro, bad)).contains("does not fit");
        }
    }

    @Test
    void onlyTheRegistrysOwnWordMakesADeadLetter() throws IOException {
        List<String> asked = new CopyOnWriteArrayList<>();
        HttpServer registry = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        registry.createContext("/schemas/ids/", exchange -> {
            String id = exchange.getRequestURI().getPath().substring("/schemas/ids/".length());
            asked.add(id + " " + exchange.getRequestHeaders().getFirst("Authorization"));
            byte[] body = Json.write(
                    id.equals("7")
                            ? Map.of("schema", CALL.toString())
                            : Map.of("error_code", id.equals("8") ? 40403 : 40101));
            try (exchange) {
                exchange.sendResponseHeaders(id.equals("7") ? 200 : id.equals("8") ? 404 : 401, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        registry.start();
        try {
            MessageFormat avro = format(
                    "--format",
                    "avro",
                    "--fields",
                    "caller,to.msisdn",
                    "--schema-registry",
                    "http://u:secret@127.0.0.1:" + registry.getAddress().getPort());
            assertThat(read(avro, framed(7))).isEqualTo("4791234567,4791234568").isEqualTo(read(avro, framed(7)));
            assertThat(asked).containsExactly("7 Basic dTpzZWNyZXQ=");
            assertThat(read(avro, framed(8))).contains("does not have");
            assertThat(read(avro, "1,2")).contains("does not begin with");
            assertThatThrownBy(() -> read(avro, framed(9)))
                    .isInstanceOf(TercetException.class)
                    .hasMessageNotContaining("secret");
        } finally {
            registry.stop(0);
        }
    }

    @Test
    void noSchemaEndsTheSourceAndAnOddFieldDoesNotSpoilOne() throws IOException {
        String odd = CALL.toString().replace("\"name\":\"cell\"", "\"name\":\"cell-id\",\"default\":null");
        HttpServer registry = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                boolean isOdd = exchange.getRequestURI().getPath().endsWith("/7");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(Json.write(Map.of("schema", isOdd ? odd : "\"com.example.Call\"")));
            }
        });
        registry.start();
        try {
            String url = "http://127.0.0.1:" + registry.getAddress().getPort();
            MessageFormat avro = format("--format=avro", "--fields=caller,to.msisdn", "--schema-registry=" + url);
            assertThat(read(avro, framed(8))).contains("refers to other schemas");
            assertThat(read(avro, framed(7))).isEqualTo("4791234567,4791234568");
        } finally {
            registry.stop(0);
        }
    }

    @Test
    void optionsThatDoNotFitAreRefused() {
        for (String words : List.of(
                "--fields a,b",
                "--format json",
                "--format json --fields a,a",
                "--format avro --fields a,b",
                "--avro-schema x",
                "--national")) {
            assertThatThrownBy(() -> format(words.split(" "))).as(words).isInstanceOf(TercetException.class);
        }
    }

    @Test
    void theDefaultGroupDoesNotOverrideTheOneInKafkasProperties() throws IOException {
        String config = "--kafka-config=" + Files.writeString(folder.resolve("client.properties"), "group.id=staging");
        assertThat(group()).isEqualTo("tercet");
        assertThat(group(config)).isEqualTo("staging");
        assertThat(group(config, "--group=drill")).isEqualTo("drill");
    }

    private static String group(String... options) throws IOException {
        String[] arguments = Stream.concat(Stream.of("--bootstrap-server=b:1", "--topic=calls"), Stream.of(options))
                .toArray(String[]::new);
        return CommandLine.populateCommand(new KafkaCommand(), arguments)
                .settings()
                .get("group.id");
    }

    @Test
    void aFieldGivesTheTimeOfTheCallUnlessItIsInDoubt() throws IOException {
        MessageFormat json = format("--format=json", "--fields=a,b", "--time-field=call.start");
        List<Long> times = new ArrayList<>();
        RecordSink sink = new RecordSink() {
            @Override
            public void add(long first, long second) {}

            @Override
            public RecordSink at(long calledAt) {
                times.add(calledAt);
                return this;
            }
        };
        String call = "{'a': '+4791234567', 'b': '+4791234568', 'call': {'start': WHEN}}".replace('\'', '"');
        json.read(
                new ConsumerRecord<>(
                        "calls",
                        0,
                        0,
                        null,
                        call.replace("WHEN", "1772636767.5").getBytes(StandardCharsets.UTF_8)),
                sink);

        assertThat(times).containsExactly(1_772_636_767_000L);
        assertThat(read(json, call.replace("WHEN", "'2026-03-04 16:06'"))).contains("--time-zone");
        assertThat(read(json, call.replace("WHEN", "null"))).contains("missing");
    }

    static MessageFormat format(String... arguments) throws IOException {
        MessageOptions options = new MessageOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
        return options.format(() -> new SiteCountries(List.of(34)));
    }

    private static String read(MessageFormat format, String text) {
        return read(format, text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    private static String read(MessageFormat format, byte[] value) {
        return read(format, new ConsumerRecord<>("calls", 0, 0, null, value));
    }

    /** The records, or why there are none. */
    static String read(MessageFormat format, ConsumerRecord<byte[], byte[]> message) {
        List<String> records = new ArrayList<>();
        try {
            format.read(message, (a, b) -> records.add(a + "," + b));
            return String.join(" ", records);
        } catch (BadRecord e) {
            return e.reason();
        }
    }

    private static byte[] framed(int id) throws IOException {
        byte[] call = call("4791234568");
        return ByteBuffer.allocate(5 + call.length)
                .put((byte) 0)
                .putInt(id)
                .put(call)
                .array();
    }

    private static byte[] call(String callee) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        new GenericDatumWriter<>(CALL)
                .write(
                        new GenericRecordBuilder(CALL)
                                .set("cell", "x")
                                .set("caller", 4791234567L)
                                .set(
                                        "to",
                                        new GenericRecordBuilder(PARTY)
                                                .set("msisdn", callee)
                                                .build())
                                .build(),
                        EncoderFactory.get().directBinaryEncoder(out, null));
        return out.toByteArray();
    }
}
