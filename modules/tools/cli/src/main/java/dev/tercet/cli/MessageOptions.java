package dev.tercet.cli;

import dev.tercet.api.BadRecord;
import dev.tercet.api.CsvRecords;
import dev.tercet.kafka.MessageFormat;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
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
            description = "For Avro messages that begin with the id of their schema. It may hold USER:PASSWORD@.")
    private @Nullable URI schemaRegistry;

    // Turn this on when the records hold numbers as they were dialled, which are otherwise rejected or misread; that
    // gain was not measured. It is off because only the user knows the country, and because it is slow: 600,000 rows of
    // a file took 31 s of CPU on an overloaded machine (journal/files-as-they-come.md).
    @Option(
            names = "--region",
            paramLabel = "CC",
            description = "Read numbers as they are dialled in this country, such as NO, and reject invalid ones.")
    private @Nullable String region;

    // This accepts national numbers that are also valid international ones: 1.4% to 8.9% of random numbers in four
    // countries (journal/files-as-they-come.md). It is off because a wrong guess silently counts the wrong person. Turn
    // it on only if every foreign number has a + or a prefix such as 00.
    @Option(names = "--national", description = "With --region: every foreign number has a + or a prefix such as 00.")
    private boolean national;

    // This accepts digits without a + that could also be a national number at the site; how many records that saves was
    // not measured. It is off because such a national number would be saved as somebody else's
    // (journal/bugs/national-number-saved-as-another.md). Turn it on only if every number has its country code.
    @Option(names = "--international", description = "Every number has its country code, also where it has no +.")
    private boolean international;

    /** @param site is asked only if the options do not say how the fields' numbers are written */
    MessageFormat format(Supplier<SiteCountries> site) throws IOException {
        refuseIf(national && region == null, "--national needs --region");
        refuseIf(international && region != null, "give either --international or --region");
        refuseIf(format == Format.TEXT && !fields.isEmpty(), "--fields needs --format json or avro");
        refuseIf(
                format != Format.TEXT
                        && (fields.size() != 2 || fields.getFirst().equals(fields.getLast())),
                "--fields must name two different fields, as in caller,callee");
        refuseIf(
                Stream.of(avroSchema, schemaRegistry).filter(Objects::nonNull).count()
                        != (format == Format.AVRO ? 1 : 0),
                "--format avro, and no other, needs either --avro-schema or --schema-registry");
        PhoneNumbers numbers = region == null ? null : new PhoneNumbers(region, national);
        SiteCountries countries = fields.isEmpty() || region != null || international ? SiteCountries.NONE : site.get();
        return switch (format) {
            case TEXT ->
                numbers == null
                        ? CsvRecords::read
                        : (value, sink) -> readLines(value, new RowParser(numbers, countries, sink));
            case JSON -> new MappedFields(MappedFields::json, fields, numbers, countries);
            case AVRO -> new MappedFields(avro(), fields, numbers, countries);
        };
    }

    private MappedFields.Decoder avro() throws IOException {
        if (schemaRegistry != null) {
            return new SchemaRegistry(schemaRegistry);
        }
        try {
            return new AvroDecoder(new Schema.Parser().parse(Files.readString(Objects.requireNonNull(avroSchema))));
        } catch (AvroRuntimeException e) {
            throw new TercetException(ErrorCode.BAD_REQUEST, avroSchema + " is not an Avro schema: " + e.getMessage());
        }
    }

    private static void readLines(byte[] value, RowParser parser) {
        String[] lines = new String(value, StandardCharsets.UTF_8).split("\n");
        for (int i = 0; i < lines.length; i++) {
            try {
                parser.addLine(lines[i]);
            } catch (Rejected e) {
                throw new BadRecord(i + 1, i + 1L, e.reason());
            }
        }
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new TercetException(ErrorCode.BAD_REQUEST, why);
        }
    }
}
