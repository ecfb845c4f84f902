package dev.tercet.tally;

import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.ByteBuffer;

/** Every stored unit ends in the CRC-32C of the bytes before it. */
final class Checksums {
    static final int BYTES = Integer.BYTES;

    private Checksums() {}

    /** Writes the checksum into the last four bytes, and returns the same array. */
    static byte[] withChecksum(byte[] unit) {
        ByteBuffer.wrap(unit).putInt(unit.length - BYTES, Crc.of(unit, 0, unit.length - BYTES));
        return unit;
    }

    static boolean isIntact(byte[] bytes, int offset, int length) {
        int body = length - BYTES;
        return body >= 0 && ByteBuffer.wrap(bytes).getInt(offset + body) == Crc.of(bytes, offset, body);
    }

    static void verify(byte[] bytes, int offset, int length, String what) {
        if (!isIntact(bytes, offset, length)) {
            throw corrupt(what + " fails its checksum");
        }
    }

    static TercetException corrupt(String message) {
        return new TercetException(ErrorCode.CORRUPT, message);
    }
}
