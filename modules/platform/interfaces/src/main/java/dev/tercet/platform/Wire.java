package dev.tercet.platform;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Messages as bytes: CBOR, with unknown fields ignored so that two releases can run side by side. */
public final class Wire {
    private static final ObjectMapper MAPPER = CBORMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .addModule(new SimpleModule()
                    .addSerializer(byte[].class, new ArrayWriter())
                    .addDeserializer(byte[].class, new ArrayReader()))
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();

    /** A smaller array costs less to copy than to carry apart. */
    private static final int LEAST_PAYLOAD_BYTES = 2 << 10;

    /**
     * A message whose large arrays have not been copied.
     *
     * @param body has the index of each payload in its place
     */
    public record Parts(List<byte[]> payloads, byte[] body) {
        public long bytes() {
            long bytes = body.length;
            for (byte[] payload : payloads) {
                bytes += payload.length;
            }
            return bytes;
        }
    }

    private Wire() {}

    public static byte[] encode(Object message) {
        try {
            return MAPPER.writeValueAsBytes(message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Parts encodeInParts(Object message) {
        Body body = new Body();
        try {
            MAPPER.writeValue(body, message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Parts(body.payloads, body.toByteArray());
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        return decode(new Parts(List.of(), bytes), type);
    }

    public static <T> T decode(Parts parts, Class<T> type) {
        try {
            T message = parts.payloads.isEmpty()
                    ? MAPPER.readValue(parts.body, type)
                    : MAPPER.readerFor(type).withAttribute(Parts.class, parts).readValue(parts.body);
            if (message == null) {
                throw new IOException("it is null");
            }
            return message;
        } catch (IOException e) {
            throw new TercetException(ErrorCode.CORRUPT, "not a valid " + type.getSimpleName() + ": " + e.getMessage());
        }
    }

    private static final class Body extends ByteArrayOutputStream {
        final List<byte[]> payloads = new ArrayList<>(0);
    }

    private static final class ArrayWriter extends JsonSerializer<byte[]> {
        @Override
        public void serialize(byte[] array, JsonGenerator out, SerializerProvider provider) throws IOException {
            if (array.length >= LEAST_PAYLOAD_BYTES && out.getOutputTarget() instanceof Body body) {
                out.writeNumber(body.payloads.size());
                body.payloads.add(array);
            } else {
                out.writeBinary(array);
            }
        }

        @Override
        public boolean isEmpty(SerializerProvider provider, byte[] array) {
            return array.length == 0;
        }
    }

    /** Copies an array at most once. Jackson gathers a large one in pieces, and then copies those again. */
    private static final class ArrayReader extends JsonDeserializer<byte[]> {
        @Override
        public byte[] deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (parser.isExpectedNumberIntToken()
                    && context.getAttribute(Parts.class) instanceof Parts parts
                    && Integer.compareUnsigned(parser.getIntValue(), parts.payloads.size()) < 0) {
                return parts.payloads.get(parser.getIntValue());
            }
            var payload = new ByteArrayOutputStream(0) {
                byte[] take() {
                    return count == buf.length ? buf : toByteArray();
                }
            };
            parser.readBinaryValue(payload);
            return payload.take();
        }
    }
}
