package dev.tercet.tally;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import java.nio.ByteBuffer;

/**
 * Records that nothing changed between an entry and a later epoch. Each mark replaces the last, so idle time takes no
 * room. It is true whatever the log holds, and is stored twice, since the credits that it stands for may be gone. All
 * calls block on the disk.
 *
 * <pre>
 * version (4) | the entry's epoch (8) | quiet through (8) | checksum (4)
 * </pre>
 */
record QuietMark(long entry, long through) {
    static final QuietMark NONE = new QuietMark(0, 0);

    private static final String FILE = "quiet";
    private static final int VERSION = 1;
    private static final int BYTES = 24;
    private static final int COPIES = 2;

    static QuietMark read(Disk disk, Identity identity) {
        try (Disk.File file = disk.open(identity.tablePath(FILE))) {
            file.dropCache();
            byte[] stored = file.read(0, Math.toIntExact(file.size()));
            for (int offset = 0; offset + BYTES <= stored.length; offset += BYTES) {
                ByteBuffer in = ByteBuffer.wrap(stored, offset, BYTES);
                if (Checksums.isIntact(stored, offset, BYTES) && in.getInt() == VERSION) {
                    return new QuietMark(in.getLong(), in.getLong());
                }
            }
            return NONE;
        } catch (TercetException unreadable) {
            return NONE;
        }
    }

    void write(Disk disk, Identity identity) {
        byte[] copy = Checksums.withChecksum(ByteBuffer.allocate(BYTES)
                .putInt(VERSION)
                .putLong(entry)
                .putLong(through)
                .array());
        ByteBuffer out = ByteBuffer.allocate(COPIES * BYTES);
        while (out.hasRemaining()) {
            out.put(copy);
        }
        disk.replace(identity.tablePath(FILE), out.array());
    }

    /** The epoch through which a log that ends with this entry is known to be complete. */
    long completeThrough(long lastEntry) {
        return lastEntry == entry ? through : lastEntry;
    }
}
