package dev.tercet.route;

import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One file of an {@link EpochLog}, and where its records lie. Calls that take a file block.
 *
 * <pre>
 * file   = magic (4) | format (4) | record*
 * record = epoch (8) | length (4) | CRC of payload (4) | CRC of the 16 bytes before (4) | payload
 * </pre>
 *
 * A record without payload only says that the log reaches its epoch.
 */
final class LogSegment {
    private static final long SIGNATURE = 0x5445504c_00000001L;
    private static final int HEADER_BYTES = 20;

    record Place(long epoch, long offset, int length) {
        long end() {
            return offset + HEADER_BYTES + length;
        }
    }

    private LogSegment() {}

    static long end(List<Place> places) {
        return places.isEmpty() ? Long.BYTES : places.getLast().end();
    }

    /** The records up to the first that is torn or damaged. Payloads are checked only if asked. */
    static List<Place> scan(Disk.File file, boolean checkPayloads) {
        List<Place> places = new ArrayList<>();
        long size = file.size();
        if (size < Long.BYTES || ByteBuffer.wrap(file.read(0, Long.BYTES)).getLong() != SIGNATURE) {
            return places;
        }
        for (long offset = Long.BYTES; offset + HEADER_BYTES <= size; offset = end(places)) {
            ByteBuffer header = ByteBuffer.wrap(file.read(offset, HEADER_BYTES));
            Place place = new Place(header.getLong(0), offset, header.getInt(8));
            if (header.getInt(16) != Crc.of(header.array(), 0, 16) || place.end() > size) {
                break;
            }
            if (checkPayloads
                    && header.getInt(12) != Crc.of(file.read(offset + HEADER_BYTES, place.length), 0, place.length)) {
                break;
            }
            places.add(place);
        }
        return places;
    }

    /** Writes at the given end of the good records, over whatever a failed attempt or a power cut left there. */
    static List<Place> write(Disk.File file, long end, List<Chunk.Item> items) {
        boolean isFirst = end == Long.BYTES;
        long keep = isFirst ? 0 : end;
        if (file.size() > keep) {
            file.truncate(keep);
        }
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES
                + items.stream()
                        .mapToInt(item -> HEADER_BYTES + item.payload().length)
                        .sum());
        if (isFirst) {
            out.putLong(SIGNATURE);
        }
        List<Place> places = new ArrayList<>();
        for (Chunk.Item item : items) {
            int at = out.position();
            byte[] payload = item.payload();
            out.putLong(item.epoch()).putInt(payload.length).putInt(Crc.of(payload, 0, payload.length));
            out.putInt(Crc.of(out.array(), at, 16)).put(payload);
            places.add(new Place(item.epoch(), keep + at, payload.length));
        }
        file.append(out.array(), 0, out.position());
        return places;
    }

    /** Reads neighbouring records at once. */
    static List<Chunk.Item> read(Disk.File file, String path, List<Place> places) {
        long base = places.getFirst().offset;
        byte[] bytes = file.read(base, (int) (end(places) - base));
        List<Chunk.Item> items = new ArrayList<>();
        for (Place place : places) {
            int at = (int) (place.offset - base) + HEADER_BYTES;
            if (ByteBuffer.wrap(bytes).getInt(at - 8) != Crc.of(bytes, at, place.length)) {
                throw new TercetException(ErrorCode.CORRUPT, path + " is damaged at byte " + place.offset);
            }
            if (place.length > 0) {
                items.add(new Chunk.Item(place.epoch, Arrays.copyOfRange(bytes, at, at + place.length)));
            }
        }
        return items;
    }
}
