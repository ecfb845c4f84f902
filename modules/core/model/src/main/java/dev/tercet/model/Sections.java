package dev.tercet.model;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The framing of everything that travels by epoch. Two payloads joined end to end are a payload again, and a sender
 * picks what a site needs without decoding it.
 *
 * <pre>
 * payload = section*
 * section = tag (1 byte, 0 to 63) | length (4 bytes, big-endian) | body
 * </pre>
 *
 * The tag of edges is their class; the tag of credits is the site that they go to.
 */
public final class Sections {
    public static final long ALL = -1L;
    public static final int HEADER_BYTES = 5;

    public interface Visitor {
        void section(int tag, byte[] payload, int offset, int length);
    }

    private Sections() {}

    public static byte[] of(int tag, byte[] body, int length) {
        return put(ByteBuffer.allocate(HEADER_BYTES + length), tag, body, length)
                .array();
    }

    public static ByteBuffer put(ByteBuffer payload, int tag, byte[] body, int length) {
        return payload.put((byte) tag).putInt(length).put(body, 0, length);
    }

    public static void forEach(byte[] payload, long tags, Visitor visitor) {
        ByteBuffer in = ByteBuffer.wrap(payload);
        while (in.hasRemaining()) {
            int tag = in.remaining() < HEADER_BYTES ? -1 : in.get();
            int length = tag < 0 || tag > 63 ? -1 : in.getInt();
            if (length < 0 || length > in.remaining()) {
                throw new TercetException(ErrorCode.CORRUPT, "a section is cut short or has no valid tag");
            }
            if ((tags >>> tag & 1) != 0) {
                visitor.section(tag, payload, in.position(), length);
            }
            in.position(in.position() + length);
        }
    }

    public static byte[] select(byte[] payload, long tags) {
        return select(List.of(payload), tags);
    }

    /** Joins the sections that have one of the tags. */
    public static byte[] select(List<byte[]> payloads, long tags) {
        int[] size = {0};
        payloads.forEach(payload -> forEach(payload, tags, (_, _, _, length) -> size[0] += HEADER_BYTES + length));
        if (payloads.size() == 1 && payloads.getFirst().length == size[0]) {
            return payloads.getFirst();
        }
        ByteBuffer out = ByteBuffer.allocate(size[0]);
        for (byte[] payload : payloads) {
            forEach(
                    payload,
                    tags,
                    (_, bytes, offset, length) -> out.put(bytes, offset - HEADER_BYTES, HEADER_BYTES + length));
        }
        return out.array();
    }
}
