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
import org.apache.avro.util.Utf8;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A message that holds one object, two of whose fields are the numbers. A dot leads into a nested object or an array. */
final class MappedFields implements MessageFormat {
    interface Decoder {
        @Nullable
        Object decode(ConsumerRecord<byte[], byte[]> message) throws Rejected;
    }

    /** A field that is given twice has two readings, and a second object would be lost unseen. */
    private static final ObjectReader JSON = Json.MAPPER
            .readerFor(Object.class)
            .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final Decoder decoder;
    private final List<String> fields;
    private final SubscriberReader numbers;
    private final @Nullable TimeColumn time;

    MappedFields(Decoder decoder, List<String> fields, SubscriberReader numbers, @Nullable TimeColumn time) {
        this.time = time;
        this.decoder = decoder;
        this.fields = fields;
        this.numbers = numbers;
    }

    static @Nullable Object json(byte[] value) throws Rejected {
        try {
            return JSON.readValue(value);
        } catch (IOException e) {
            throw new Rejected("the message is not one JSON object with distinct fields");
        }
    }

    @Override
    public void read(ConsumerRecord<byte[], byte[]> message, RecordSink sink) {
        try {
            Object object = decoder.decode(message);
            RecordSink dated = time == null
                    ? sink
                    : sink.at(time.read(time.names().stream()
                            .map(name -> find(object, name))
                            .toList()));
            dated.add(subscriber(object, fields.getFirst()), subscriber(object, fields.getLast()));
        } catch (Rejected e) {
            throw new BadRecord(1, null, e.reason());
        }
    }

    private long subscriber(@Nullable Object object, String field) throws Rejected {
        Object found = find(object, field);
        if (found == null) {
            throw new Rejected("the field " + field + " is missing");
        }
        return numbers.read(found);
    }

    /** A name may itself have dots, as in logs that have been flattened. */
    private static @Nullable Object find(@Nullable Object object, String path) {
        for (int dot = path.indexOf('.'); dot >= 0 && object != null; dot = path.indexOf('.', dot + 1)) {
            Object found = find(member(object, path.substring(0, dot)), path.substring(dot + 1));
            if (found != null) {
                return found;
            }
        }
        return member(object, path);
    }

    private static @Nullable Object member(@Nullable Object object, String name) {
        return switch (object) {
            // The keys of an Avro map are Utf8, unless its schema asks for strings.
            case Map<?, ?> map -> map.containsKey(name) ? map.get(name) : map.get(new Utf8(name));
            case GenericRecord record when record.hasField(name) -> record.get(name);
            case List<?> list
            when name.matches("[0-9]{1,9}") && Integer.parseInt(name) < list.size() -> list.get(Integer.parseInt(name));
            case null, default -> null;
        };
    }
}
