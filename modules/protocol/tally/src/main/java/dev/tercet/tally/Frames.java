package dev.tercet.tally;

import dev.tercet.model.PackedReader;
import dev.tercet.model.PackedWriter;
import dev.tercet.platform.Disk;
import java.nio.ByteBuffer;

/**
 * Reads the frames of a snapshot in order. Blocks on the disk.
 *
 * <pre>
 * frame = magic (4) | length of the rest (4) | varints | checksum (4)
 * </pre>
 */
final class Frames {
    /** "TSN2". A reader finds its way past damage by looking for it. */
    static final int MAGIC = 0x54534e32;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int MAX_BYTES = 1 << 20;

    private final Disk.File file;
    private long offset;

    Frames(Disk.File file, long offset) {
        this.file = file;
        this.offset = offset;
    }

    static byte[] encode(long... values) {
        PackedWriter body = new PackedWriter(5 * values.length);
        for (long value : values) {
            body.varint(value);
        }
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.size() + Checksums.BYTES);
        out.putInt(MAGIC).putInt(body.size() + Checksums.BYTES).put(body.toArray());
        return Checksums.withChecksum(out.array());
    }

    long offset() {
        return offset;
    }

    PackedReader next() {
        ByteBuffer header = ByteBuffer.wrap(file.read(offset, HEADER_BYTES));
        int length = header.getInt() == MAGIC ? header.getInt() : -1;
        if (length < Checksums.BYTES || length > MAX_BYTES) {
            throw Checksums.corrupt("the tally's snapshot has a damaged frame, or is in an unknown format");
        }
        byte[] frame = file.read(offset, HEADER_BYTES + length);
        Checksums.verify(frame, 0, frame.length, "the tally's snapshot");
        offset += frame.length;
        return new PackedReader(frame, HEADER_BYTES, length - Checksums.BYTES);
    }
}
