package dev.tercet.jvm.calls;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Names the handler of a call. It is not CBOR, since every call has one.
 *
 * @param timeoutMillis after which the caller has gone, even if it cannot say so
 */
record Opening(String name, long timeoutMillis) {
    static final int MAX_BYTES = 1 << 10;

    byte[] encode() {
        byte[] text = name.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(Long.BYTES + text.length)
                .putLong(timeoutMillis)
                .put(text)
                .array();
    }

    static Opening decode(byte[] bytes) {
        return new Opening(
                new String(bytes, Long.BYTES, bytes.length - Long.BYTES, StandardCharsets.UTF_8),
                ByteBuffer.wrap(bytes).getLong());
    }
}
