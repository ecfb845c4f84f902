package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Every stored unit ends in the CRC-32C of the bytes before it. */
final class Checksums {
    static final int BYTES = Integer.BYTES;

    private Checksums() {}

    /** Fills in the last four bytes. */
    static byte[] seal(byte[] unit) {
        ByteBuffer.wrap(unit).putInt(unit.length - BYTES, of(unit, 0, unit.length - BYTES));
        return unit;
    }

    static void verify(byte[] bytes, int offset, int length, String what) {
        int body = length - BYTES;
        if (body < 0 || ByteBuffer.wrap(bytes).getInt(offset + body) != of(bytes, offset, body)) {
            throw corrupt(what + " fails its checksum");
        }
    }

    static TercetException corrupt(String message) {
        return new TercetException(ErrorCode.CORRUPT, message);
    }

    private static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
