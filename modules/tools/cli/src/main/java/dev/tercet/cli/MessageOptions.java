package dev.tercet.cli;

import dev.tercet.api.BadRecord;
import dev.tercet.api.RecordSink;
import dev.tercet.client.TercetClient;
import dev.tercet.kafka.MessageFormat;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.SiteCountries;
import dev.tercet.reading.SubscriberReader;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How to find the records in Kafka's messages. */
final class MessageOptions {
    enum Format {
        TEXT,
        JSON,
        AVRO
    }

    @Option(
            names = "--format",
            paramLabel = "text|json|avro",
            description = "Lines of a,b, or one object in each message. Default: text.")
    private Format format = Format.TEXT;

    @Option(
            names = "--fields",
            split = ",",
            paramLabel = "FIELD",
            description =
                    "For JSON and Avro: the two that hold the numbers, as in caller,callee or from.msisdn,to.msisdn.")
    private List<String> fields = List.of();

    @Option(
            names = "--avro-schema",
            paramLabel = "FILE",
            description = "The schema that wrote every message, if they are bare Avro.")
    private @Nullable Path avroSchema;

    @Option(
            names = "--schema-registry",
            paramLabel = "URL",
            description =
                    "For Avro messages that name their schema. It may hold USER:PASSWORD@, and end in /contexts/NAME.")
    private @Nullable URI schemaRegistry;

    // With it a backlog does not look like sudden calls. It is off because a wrongly guessed field would give dates
    // that cannot be corrected. Turn it on if the messages have the times of the calls (journal/call-times.md).
    @Option(
            names = "--time-field",
            paramLabel = "FIELD",
            description = "For JSON and Avro: the field with the time of the call, or DATE,TIME.")
    private @Nullable String timeField;

    // With it, a topic that Debezium writes without schemas gets the right dates. It is off because most numbers since
    // 1970 are moments. Turn it on for a database's column that has no zone (journal/bugs/debezium-was-misread.md).
    @Option(
            names = "--local-times",
            description = "Times that are numbers since 1970 show the clocks of --time-zone, as Debezium's do.")
    private boolean areNumbersLocal;

    @Mixin
    private NumberOptions numbers;

    @Mixin
    private TimeOptions times;

    TercetClient sender(TercetClient client) {
        return times.sender(client);
    }

    /** @param site is asked only if the options do not say how the fields' numbers are written */
    MessageFormat format(Supplier<SiteCountries> site) throws IOException {
        refuseIf(format == Format.TEXT && !fields.isEmpty(), "--fields needs --format json or avro");
        refuseIf(format == Format.TEXT && timeField != null, "--time-field needs --format json or avro");
        refuseIf(
                format != Format.TEXT
                        && (fields.size() != 2 || fields.getFirst().equals(fields.getLast())),
                "--fields must name two different fields, as in caller,callee");
        refuseIf(
                format == Format.AVRO
                        ? (avroSchema == null) == (schemaRegistry == null)
                        : avroSchema != null || (format == Format.TEXT && schemaRegistry != null),
                "--format avro, and no other, needs either --avro-schema or --schema-registry");
        SubscriberReader reader = numbers.reader(format == Format.TEXT ? () -> SiteCountries.NONE : site);
        TimeColumn column = TimeColumn.of(timeField, times.reader());
        refuseIf(
                areNumbersLocal && (column == null || column.times().zone() == null),
                "--local-times needs --time-field and --time-zone");
        MessageTimes time = column == null ? null : new MessageTimes(column, areNumbersLocal);
        return switch (format) {
            case TEXT -> (message, sink) -> readLines(message.value(), reader, sink);
            // JSON names its own fields, so it is read without its schema.
            case JSON ->
                new MappedFields(
                        message -> MappedFields.json(SchemaId.split(message).content()), fields, reader, time);
            case AVRO -> new MappedFields(avro(), fields, reader, time);
        };
    }

    private MappedFields.Decoder avro() throws IOException {
        if (schemaRegistry != null) {
            return new RegistryDecoder(
                    new SchemaRegistry(new RegistryClient(schemaRegistry, Thread::sleep)), System::nanoTime);
        }
        try {
            AvroDecoder decoder =
                    new AvroDecoder(new Schema.Parser().parse(Files.readString(Objects.requireNonNull(avroSchema))));
            return message -> decoder.decode(message.value());
        } catch (AvroRuntimeException e) {
            throw new TercetException(ErrorCode.BAD_REQUEST, avroSchema + " is not an Avro schema: " + e.getMessage());
        }
    }

    private static boolean readLines(byte[] value, SubscriberReader reader, RecordSink sink) {
        String text = new String(value, StandardCharsets.UTF_8);
        // A file that is sent as it is may begin with a byte order mark.
        String[] lines = text.substring(text.startsWith("\uFEFF") ? 1 : 0).split("\n");
        for (int i = 0; i < lines.length; i++) {
            try {
                reader.readLine(lines[i], sink);
            } catch (Rejected e) {
                throw new BadRecord(i + 1, i + 1L, e.reason());
            }
        }
        return true;
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new TercetException(ErrorCode.BAD_REQUEST, why);
        }
    }
}
