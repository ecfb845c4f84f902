package dev.tercet.cli;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The name of a message's schema, as Confluent's serializers write it: in a header, or else before the value's content.
 *
 * <pre>
 * id = 0 | number (4 bytes, big-endian)    or    1 | GUID (16 bytes)
 * </pre>
 */
sealed interface SchemaId {
    String HEADER = "__value_schema_id";

    /** Each of a registry's contexts has its own numbers, and the topic tells which is meant. */
    record Numbered(int number, String topic) implements SchemaId {}

    record Guid(UUID guid) implements SchemaId {}

    /** @param id null if the message has none */
    @SuppressWarnings("ArrayRecordComponent")
    record Framed(@Nullable SchemaId id, byte[] content) {}

    static Framed split(ConsumerRecord<byte[], byte[]> message) {
        Header header = message.headers().lastHeader(HEADER);
        if (header != null && header.value() != null) {
            return new Framed(take(ByteBuffer.wrap(header.value()), message.topic()), message.value());
        }
        ByteBuffer value = ByteBuffer.wrap(message.value());
        SchemaId id = take(value, message.topic());
        return new Framed(id, Arrays.copyOfRange(message.value(), value.position(), value.limit()));
    }

    private static @Nullable SchemaId take(ByteBuffer bytes, String topic) {
        if (bytes.remaining() > Integer.BYTES && bytes.get(0) == 0) {
            return new Numbered(bytes.position(1).getInt(), topic);
        } else if (bytes.remaining() > 2 * Long.BYTES && bytes.get(0) == 1) {
            return new Guid(new UUID(bytes.position(1).getLong(), bytes.getLong()));
        }
        return null;
    }
}
