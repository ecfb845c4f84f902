package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One ledger entry. A record is cut into parts, one to an entry. Entries can be copied to another ledger unchanged.
 *
 * <pre>
 * entry = version (1 byte) | part (2) | parts (2) | mark (8) | log offset (8) | body
 * </pre>
 *
 * Every ledger begins with an <i>opening</i>, which has no parts. Its body is the last entry that counts in the ledger
 * before, and its mark and offset are that entry's. A ledger that is made while the one before is still in use has a
 * <i>reservation</i> ahead of its opening: the same, with -1 for that entry.
 *
 * @param offsetBytes the size of all that was ever appended to the log, this entry included
 */
record Entry(int part, int parts, long mark, long offsetBytes, byte[] encoded) {
    static final int HEADER_BYTES = 21;
    private static final byte VERSION = 1;

    /** Cuts a record into entries that follow the given offset. */
    static List<Entry> split(byte[] record, long mark, long afterBytes, int maxBodyBytes) {
        // The header has two bytes for the number of parts.
        int bodyBytes = Math.max(maxBodyBytes, Math.ceilDiv(record.length, Short.MAX_VALUE));
        int parts = Math.max(1, Math.ceilDiv(record.length, bodyBytes));
        List<Entry> entries = new ArrayList<>(parts);
        long offsetBytes = afterBytes;
        for (int part = 0; part < parts; part++) {
            int from = part * bodyBytes;
            int length = Math.min(bodyBytes, record.length - from);
            offsetBytes += HEADER_BYTES + length;
            entries.add(of(part, parts, mark, offsetBytes, ByteBuffer.wrap(record, from, length)));
        }
        return entries;
    }

    static Entry opening(Segment previous) {
        return of(
                0,
                0,
                previous.mark(),
                previous.offsetBytes(),
                ByteBuffer.allocate(8).putLong(0, previous.last()));
    }

    static Entry reservation() {
        return of(0, 0, ReplicatedLog.NO_MARK, 0, ByteBuffer.allocate(8).putLong(0, -1));
    }

    private static Entry of(int part, int parts, long mark, long offsetBytes, ByteBuffer body) {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.remaining());
        out.put(VERSION)
                .putShort((short) part)
                .putShort((short) parts)
                .putLong(mark)
                .putLong(offsetBytes)
                .put(body);
        return new Entry(part, parts, mark, offsetBytes, out.array());
    }

    static Entry decode(byte[] encoded) {
        ByteBuffer in = ByteBuffer.wrap(encoded);
        if (encoded.length >= HEADER_BYTES && in.get() == VERSION) {
            Entry entry = new Entry(in.getShort(), in.getShort(), in.getLong(), in.getLong(), encoded);
            if (entry.isOpening() ? in.remaining() == 8 : entry.part >= 0 && entry.part < entry.parts) {
                return entry;
            }
        }
        throw new TercetException(ErrorCode.CORRUPT, "not a log entry of version " + VERSION);
    }

    /** The record that these parts were cut from. */
    static byte[] join(List<Entry> parts) {
        ByteBuffer out = ByteBuffer.allocate(parts.stream()
                .mapToInt(part -> part.encoded.length - HEADER_BYTES)
                .sum());
        for (int index = 0; index < parts.size(); index++) {
            Entry part = parts.get(index);
            if (part.part != index || part.parts != parts.size()) {
                throw new TercetException(ErrorCode.CORRUPT, "the entries are not the parts of one record");
            }
            out.put(part.encoded, HEADER_BYTES, part.encoded.length - HEADER_BYTES);
        }
        return out.array();
    }

    /** The same entry at another place in the log. */
    Entry movedAfter(long afterBytes) {
        ByteBuffer body = ByteBuffer.wrap(encoded, HEADER_BYTES, encoded.length - HEADER_BYTES);
        return of(part, parts, mark, afterBytes + encoded.length, body);
    }

    /** Also true of a reservation. */
    boolean isOpening() {
        return parts == 0;
    }

    boolean isReservation() {
        return isOpening() && previousLast() < 0;
    }

    /** False if entries between the two are lost. */
    boolean follows(Entry other) {
        return offsetBytes == other.offsetBytes + encoded.length;
    }

    boolean endsRecord() {
        return part == parts - 1;
    }

    long previousLast() {
        return ByteBuffer.wrap(encoded).getLong(HEADER_BYTES);
    }
}
