package dev.tercet.api;

import dev.tercet.model.Numbers;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The parser of binary records, which are pairs of little-endian 64-bit integers. */
public final class BinaryRecords {
    public static final int RECORD_BYTES = 2 * Long.BYTES;
    private static final int BUFFER_BYTES = 16 << 10;

    private BinaryRecords() {}

    /** Fails with a {@link BadRecord}. The records before that one have reached the sink. */
    public static void read(InputStream in, RecordSink sink) throws IOException {
        byte[] bytes = new byte[BUFFER_BYTES];
        ByteBuffer view = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        long record = 1;
        int held = 0;
        for (int count; (count = in.read(bytes, held, bytes.length - held)) >= 0; ) {
            held += count;
            int wholeBytes = held - held % RECORD_BYTES;
            for (int at = 0; at < wholeBytes; at += RECORD_BYTES, record++) {
                long first = view.getLong(at);
                long second = view.getLong(at + Long.BYTES);
                if (!Numbers.isValid(first) || !Numbers.isValid(second)) {
                    throw new BadRecord(record, null, BadRecord.RANGE);
                }
                sink.add(first, second);
            }
            held -= wholeBytes;
            System.arraycopy(bytes, wholeBytes, bytes, 0, held);
        }
        if (held != 0) {
            throw new BadRecord(record, null, "the input ends after " + held + " of its 16 bytes");
        }
    }
}
