package dev.tercet.bookkeeper;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * An entry in BookKeeper's format, with the CRC32C digest.
 *
 * <pre>
 * ledger: 8 | entry: 8 | last confirmed entry: 8 | ledger's length: 8 | CRC32C of all the rest: 4 | payload
 * </pre>
 */
record StoredEntry(long ledger, long entry, long confirmed, long ledgerBytes, byte[] payload) {
    private static final int HEADER_BYTES = 32;
    private static final int PAYLOAD_OFFSET = HEADER_BYTES + Integer.BYTES;

    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(PAYLOAD_OFFSET + payload.length);
        buffer.putLong(ledger).putLong(entry).putLong(confirmed).putLong(ledgerBytes);
        buffer.put(PAYLOAD_OFFSET, payload);
        return buffer.putInt(checksum(buffer.array())).array();
    }

    /** Empty if the bytes are damaged. */
    static Optional<StoredEntry> decode(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length < PAYLOAD_OFFSET || buffer.getInt(HEADER_BYTES) != checksum(bytes)) {
            return Optional.empty();
        }
        byte[] payload = Arrays.copyOfRange(bytes, PAYLOAD_OFFSET, bytes.length);
        return Optional.of(
                new StoredEntry(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong(), payload));
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, HEADER_BYTES);
        crc.update(bytes, PAYLOAD_OFFSET, bytes.length - PAYLOAD_OFFSET);
        return (int) crc.getValue();
    }
}
