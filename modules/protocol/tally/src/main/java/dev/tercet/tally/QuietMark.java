package dev.tercet.tally;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import java.nio.ByteBuffer;

/**
 * Records that nothing changed between the log's last entry and a later epoch. Each mark replaces the last, so idle
 * time takes no room. A mark that is damaged, or belongs to another entry, is ignored. All calls block on the
 * disk.
 *
 * <pre>
 * version (4) | the last entry's epoch (8) | quiet through (8) | checksum (4)
 * </pre>
 */
final class QuietMark {
    private static final int VERSION = 1;
    private static final int BYTES = 24;

    private QuietMark() {}

    static void write(Disk disk, String path, long lastEntry, long through) {
        byte[] mark = ByteBuffer.allocate(BYTES)
                .putInt(VERSION)
                .putLong(lastEntry)
                .putLong(through)
                .array();
        disk.replace(path, Checksums.withChecksum(mark));
    }

    /** The epoch through which the log is known to be complete. */
    static long read(Disk disk, String path, long lastEntry) {
        try (Disk.File file = disk.open(path)) {
            byte[] mark = file.read(0, BYTES);
            Checksums.verify(mark, 0, BYTES, path);
            ByteBuffer in = ByteBuffer.wrap(mark);
            return in.getInt() == VERSION && in.getLong() == lastEntry ? in.getLong() : lastEntry;
        } catch (TercetException unreadable) {
            return lastEntry;
        }
    }
}
