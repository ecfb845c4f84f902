package dev.tercet.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.tercet.api.BadRecord;
import dev.tercet.api.RecordSink;
import dev.tercet.kafka.MessageFormat;
import dev.tercet.model.Json;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.SubscriberReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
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

    /** Debezium's words for a delete, a truncation and a note in the database's log. */
    private static final Set<String> WITHOUT_A_ROW = Set.of("d", "t", "m");

    /** Where Debezium's envelope has the row. Plain records have fields such as {@code op} and {@code source} too. */
    private static final Pattern IN_THE_ROW = Pattern.compile("(payload\\.)?(after|before)\\..*");

    /** The bytes of a telephone number. */
    private static final Pattern BASE_64 = Pattern.compile("[A-Za-z0-9+/]{6,11}={1,2}|A[A-Za-z0-9+/]{7}");

    private final Decoder decoder;
    private final List<String> fields;
    private final boolean readsChangedRows;
    private final SubscriberReader numbers;
    private final @Nullable MessageTimes time;

    MappedFields(Decoder decoder, List<String> fields, SubscriberReader numbers, @Nullable MessageTimes time) {
        this.time = time;
        this.decoder = decoder;
        this.fields = fields;
        this.readsChangedRows = fields.stream().allMatch(IN_THE_ROW.asMatchPredicate());
        this.numbers = numbers;
    }

    static @Nullable Object json(byte[] value) throws Rejected {
        try {
            return ConnectTypes.inJson(JSON.readValue(value));
        } catch (IOException e) {
            throw new Rejected("the message is not one JSON object with distinct fields");
        }
    }

    @Override
    public boolean read(ConsumerRecord<byte[], byte[]> message, RecordSink sink) {
        try {
            Object object = decoder.decode(message);
            Object event =
                    Objects.requireNonNullElse(member(object, "payload"), Objects.requireNonNullElse(object, ""));
            boolean isEnvelope = readsChangedRows && has(event, "op");
            boolean hasNoRow = isEnvelope && WITHOUT_A_ROW.contains(String.valueOf(member(event, "op")));
            // Debezium's unwrapped deletes keep the row, which is no call either.
            if (hasNoRow || String.valueOf(member(event, "__deleted")).equals("true")) {
                return false;
            }
            RecordSink dated = time == null
                    ? sink
                    : sink.at(time.read(
                            time.column().names().stream()
                                    .map(name -> find(object, name))
                                    .toList(),
                            isEnvelope));
            dated.add(subscriber(object, fields.getFirst()), subscriber(object, fields.getLast()));
            return true;
        } catch (Rejected e) {
            throw new BadRecord(1, null, e.reason());
        }
    }

    private static boolean has(Object object, String name) {
        return object instanceof Map<?, ?> map
                ? map.containsKey(name)
                : object instanceof GenericRecord record && record.hasField(name);
    }

    private long subscriber(@Nullable Object object, String field) throws Rejected {
        Object found = find(object, field);
        if (found == null) {
            throw new Rejected("the field " + field + " is missing");
        }
        try {
            return numbers.read(found);
        } catch (Rejected e) {
            throw found instanceof String text && BASE_64.matcher(text).matches()
                    ? new Rejected(
                            "the field " + field + " may be a decimal in base64, which cannot be read without"
                                    + " its schema; give Kafka Connect's converter decimal.format=NUMERIC or schemas.enable=true")
                    : e;
        }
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

    static @Nullable Object member(@Nullable Object object, String name) {
        return switch (object) {
            // The keys of an Avro map are Utf8, unless its schema asks for strings.
            case Map<?, ?> map -> map.containsKey(name) ? map.get(name) : map.get(new Utf8(name));
            case GenericRecord record when record.hasField(name) -> ConnectTypes.inAvro(record, name);
            case List<?> list
            when name.matches("[0-9]{1,9}") && Integer.parseInt(name) < list.size() -> list.get(Integer.parseInt(name));
            case null, default -> null;
        };
    }
}
