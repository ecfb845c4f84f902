package dev.tercet.cli;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Gives values the meaning that a schema of Kafka Connect or Debezium names. By themselves they would be misread. */
final class ConnectTypes {
    private static final LocalDateTime START_OF_1970 = LocalDateTime.ofInstant(Instant.EPOCH, ZoneOffset.UTC);

    private ConnectTypes() {}

    /** Connect's JSON has the schema beside the payload. Anything else is returned as it is. */
    static @Nullable Object inJson(@Nullable Object message) {
        if (message instanceof Map<?, ?> whole
                && whole.get("schema") instanceof Map<?, ?> schema
                && whole.get("payload") instanceof Map<?, ?> payload) {
            return Map.of("payload", typed(schema, payload));
        }
        return message;
    }

    static @Nullable Object inAvro(GenericRecord record, String field) {
        Object value = record.get(field);
        Schema declared = record.getSchema().getField(field).schema();
        List<Schema> types = (declared.isUnion() ? declared.getTypes() : List.of(declared))
                .stream().filter(type -> !type.isNullable()).toList();
        if (value == null || types.size() != 1) {
            return value;
        }
        return meaningOf(
                Objects.requireNonNullElse(
                        types.getFirst().getProp("connect.name"),
                        Objects.toString(types.getFirst().getProp("logicalType"))),
                null,
                value);
    }

    private static Object typed(Map<?, ?> schema, Object value) {
        Object scale = schema.get("parameters") instanceof Map<?, ?> parameters ? parameters.get("scale") : null;
        Object meant = meaningOf(Objects.toString(schema.get("name")), scale, value);
        if (meant instanceof Map<?, ?> members && schema.get("fields") instanceof List<?> fields) {
            Map<Object, Object> typed = new HashMap<>(members);
            for (Object field : fields) {
                if (field instanceof Map<?, ?> described) {
                    typed.computeIfPresent(described.get("field"), (_, member) -> typed(described, member));
                }
            }
            return typed;
        } else if (meant instanceof List<?> items && schema.get("items") instanceof Map<?, ?> described) {
            return items.stream()
                    .map(item -> item == null ? null : typed(described, item))
                    .toList();
        }
        return meant;
    }

    /** A value that does not fit its type is left for its reader to reject, since its field may not be needed. */
    private static Object meaningOf(String type, @Nullable Object scale, Object value) {
        try {
            return switch (type) {
                // A column without a zone is written as if its clock had shown UTC.
                case "io.debezium.time.Timestamp" -> sinceStart(value, ChronoUnit.MILLIS);
                case "io.debezium.time.MicroTimestamp" -> sinceStart(value, ChronoUnit.MICROS);
                case "io.debezium.time.NanoTimestamp" -> sinceStart(value, ChronoUnit.NANOS);
                case "io.debezium.time.IsoTimestamp" ->
                    LocalDateTime.ofInstant(Instant.parse(value.toString()), ZoneOffset.UTC);
                case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
                    value instanceof Integer day ? LocalDate.ofEpochDay(day) : value;
                case "io.debezium.time.Time" ->
                    sinceStart(value, ChronoUnit.MILLIS).toLocalTime();
                case "io.debezium.time.MicroTime" ->
                    sinceStart(value, ChronoUnit.MICROS).toLocalTime();
                case "io.debezium.time.NanoTime" ->
                    sinceStart(value, ChronoUnit.NANOS).toLocalTime();
                case "timestamp-millis" -> sinceStart(value, ChronoUnit.MILLIS).toInstant(ZoneOffset.UTC);
                case "timestamp-micros" -> sinceStart(value, ChronoUnit.MICROS).toInstant(ZoneOffset.UTC);
                case "timestamp-nanos" -> sinceStart(value, ChronoUnit.NANOS).toInstant(ZoneOffset.UTC);
                case "org.apache.kafka.connect.data.Decimal" -> value instanceof Number ? value : decimal(value, scale);
                case "io.debezium.data.VariableScaleDecimal" ->
                    decimal(MappedFields.member(value, "value"), MappedFields.member(value, "scale"));
                default -> value;
            };
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException misfit) {
            return value;
        }
    }

    private static LocalDateTime sinceStart(Object value, ChronoUnit unit) {
        return START_OF_1970.plus(Long.parseLong(value.toString()), unit);
    }

    /** The scale is bounded, since a number with a huge one would take for ever to write out. */
    private static BigDecimal decimal(@Nullable Object unscaled, @Nullable Object scale) {
        byte[] bytes = unscaled instanceof ByteBuffer buffer
                ? Utils.toArray(buffer)
                : Base64.getDecoder().decode(Objects.toString(unscaled, ""));
        return new BigDecimal(new BigInteger(bytes), Byte.parseByte(Objects.toString(scale)));
    }
}
