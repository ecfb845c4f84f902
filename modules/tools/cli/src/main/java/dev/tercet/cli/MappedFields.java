package dev.tercet.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.tercet.api.BadRecord;
import dev.tercet.api.RecordSink;
import dev.tercet.kafka.MessageFormat;
import dev.tercet.model.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** A message that holds one object, two of whose fields are the numbers. A dot leads into a nested object. */
final class MappedFields implements MessageFormat {
    interface Decoder {
        @Nullable
        Object decode(byte[] value) throws Rejected;
    }

    /** A field that is given twice has two readings, and a second object would be lost unseen. */
    private static final ObjectReader JSON = Json.MAPPER
            .readerFor(Object.class)
            .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final Decoder decoder;
    private final List<String> fields;
    private final @Nullable PhoneNumbers region;
    private final SiteCountries countries;

    MappedFields(Decoder decoder, List<String> fields, @Nullable PhoneNumbers region, SiteCountries countries) {
        this.countries = countries;
        this.decoder = decoder;
        this.fields = fields;
        this.region = region;
    }

    static @Nullable Object json(byte[] value) throws Rejected {
        try {
            return JSON.readValue(value);
        } catch (IOException e) {
            throw new Rejected("the message is not one JSON object with distinct fields");
        }
    }

    @Override
    public void read(byte[] value, RecordSink sink) {
        try {
            Object message = decoder.decode(value);
            new RowParser(region, countries, sink)
                    .addValues(find(message, fields.getFirst()), find(message, fields.getLast()));
        } catch (Rejected e) {
            throw new BadRecord(1, null, e.reason());
        }
    }

    private static Object find(@Nullable Object message, String field) throws Rejected {
        Object found = message;
        for (String name : field.split("\\.")) {
            found = switch (found) {
                case Map<?, ?> object -> object.get(name);
                case GenericRecord record when record.hasField(name) -> record.get(name);
                case null, default -> null;
            };
        }
        if (found == null) {
            throw new Rejected("the field " + field + " is missing");
        }
        return found;
    }
}
