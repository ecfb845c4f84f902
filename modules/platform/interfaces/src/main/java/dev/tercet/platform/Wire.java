package dev.tercet.platform;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Messages as bytes: CBOR, with unknown fields ignored so that two releases can run side by side. */
public final class Wire {
    private static final ObjectMapper MAPPER = CBORMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .addModule(new SimpleModule().addDeserializer(byte[].class, new Payloads()))
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();

    private Wire() {}

    public static byte[] encode(Object message) {
        try {
            return MAPPER.writeValueAsBytes(message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void encode(Object message, OutputStream out) throws IOException {
        MAPPER.writeValue(out, message);
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        try {
            T message = MAPPER.readValue(bytes, type);
            if (message == null) {
                throw new IOException("it is null");
            }
            return message;
        } catch (IOException e) {
            throw new TercetException(ErrorCode.CORRUPT, "not a valid " + type.getSimpleName() + ": " + e.getMessage());
        }
    }

    /** Copies a payload once. Jackson gathers a large one in pieces, and then copies those again. */
    private static final class Payloads extends JsonDeserializer<byte[]> {
        @Override
        public byte[] deserialize(JsonParser parser, DeserializationContext context) throws IOException {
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
