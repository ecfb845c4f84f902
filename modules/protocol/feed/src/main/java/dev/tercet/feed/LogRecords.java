package dev.tercet.feed;

import dev.tercet.model.Crc;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The bytes in the files of an {@link EpochLog}.
 *
 * <pre>
 * file   = record*
 * record = after (8) | epoch (8) | length (4) | CRC of payload (4) | CRC of the 24 bytes before (4) | payload
 * </pre>
 *
 * A record says that the epochs between {@code after} and {@code epoch} are empty, and that the latter holds the payload,
 * which may be empty too. So every intact record is true by itself, and a lost one leaves a gap with known bounds.
 *
 * @param salt is XORed into the header's CRC, so that a record of another log is never taken for one of this log, even
 *     in a file that has lost its label
 */
record LogRecords(int salt) {
    static final int HEADER_BYTES = 28;
    private static final int CHECKED_BYTES = 24;

    record Header(long after, long epoch, int length, int payloadCrc) {
        int recordBytes() {
            return HEADER_BYTES + length;
        }

        /** @param at where the record starts */
        boolean hasIntactPayload(byte[] bytes, int at) {
            return length <= bytes.length - at - HEADER_BYTES && payloadCrc == Crc.of(bytes, at + HEADER_BYTES, length);
        }

        byte[] payload(byte[] bytes, int at) {
            return Arrays.copyOfRange(bytes, at + HEADER_BYTES, at + recordBytes());
        }
    }

    /** Empty unless an intact header starts there. */
    Optional<Header> header(byte[] bytes, int at) {
        if (bytes.length - at < HEADER_BYTES) {
            return Optional.empty();
        }
        ByteBuffer in = ByteBuffer.wrap(bytes, at, HEADER_BYTES);
        Header header = new Header(in.getLong(), in.getLong(), in.getInt(), in.getInt());
        boolean isPlausible = 0 <= header.after && header.after < header.epoch && header.length >= 0;
        return isPlausible && in.getInt() == (salt ^ Crc.of(bytes, at, CHECKED_BYTES))
                ? Optional.of(header)
                : Optional.empty();
    }

    /** The records for the epochs after the given one, through the chunk's last. */
    byte[] encode(long after, Chunk chunk) {
        return Pieces.concatenate(encodeInPieces(after, chunk));
    }

    /** The same as a header, a payload, the next header and so on. The payloads are not copied. */
    List<byte[]> encodeInPieces(long after, Chunk chunk) {
        List<Chunk.Item> items = new ArrayList<>(chunk.items());
        if (items.isEmpty() || items.getLast().epoch() < chunk.through()) {
            items.add(new Chunk.Item(chunk.through(), new byte[0]));
        }
        List<byte[]> pieces = new ArrayList<>();
        long previous = after;
        for (Chunk.Item item : items) {
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                    .putLong(previous)
                    .putLong(item.epoch())
                    .putInt(item.payload().length)
                    .putInt(Crc.of(item.payload()));
            pieces.add(header.putInt(salt ^ Crc.of(header.array(), 0, CHECKED_BYTES))
                    .array());
            pieces.add(item.payload());
            previous = item.epoch();
        }
        return pieces;
    }
}
