package dev.tercet.http;

import dev.tercet.model.Numbers;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Pairs of little-endian 64-bit integers. */
final class BinaryFormat {
    private BinaryFormat() {}

    static void read(InputStream in, Records into) throws IOException {
        byte[] bytes = new byte[Body.CHUNK_BYTES];
        ByteBuffer view = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int length; (length = in.readNBytes(bytes, 0, bytes.length)) > 0; ) {
            int left = length % Records.RECORD_BYTES;
            for (int at = 0; at < length - left; at += Records.RECORD_BYTES) {
                long first = view.getLong(at);
                long second = view.getLong(at + Long.BYTES);
                if (!Numbers.isValid(first) || !Numbers.isValid(second)) {
                    throw new BadRecord(into.next(), null, BadRecord.RANGE);
                }
                into.add(first, second);
            }
            if (left != 0) {
                throw new BadRecord(into.next(), null, "the body ends after " + left + " of its 16 bytes");
            }
        }
    }
}
