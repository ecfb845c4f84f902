package dev.tercet.tally;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/** The pieces that are still intact in one damaged file of a tally: entries of its log, or sections of its snapshot. */
record Salvage(List<Piece<Entry>> entries, List<Piece<Snapshot.Section>> sections) {
    /** A disk loses a sector at a time, so the search for the next piece reads no more at once. */
    private static final int SECTOR_BYTES = 4096;

    record Piece<T>(T value, long offset, long bytes) {}

    /** Blocks on the disk. */
    static Salvage ofLog(Disk.File file, long from) {
        return new Salvage(find(file, from, Entry.MAGIC, offset -> entryAt(file, offset)), List.of());
    }

    /** Blocks on the disk. */
    static Salvage ofSnapshot(Disk.File file) {
        return new Salvage(List.of(), find(file, 0, Frames.MAGIC, offset -> sectionAt(file, offset)));
    }

    private static Piece<Entry> entryAt(Disk.File file, long offset) {
        Entry entry = EntryBytes.verifiedIn(file, offset).entry();
        return new Piece<>(entry, offset, entry.bytes());
    }

    private static Piece<Snapshot.Section> sectionAt(Disk.File file, long offset) {
        Frames frames = new Frames(file, offset);
        return new Piece<>(Snapshot.skip(frames), offset, frames.offset() - offset);
    }

    private static <T> List<Piece<T>> find(Disk.File file, long from, int magic, LongFunction<Piece<T>> pieceAt) {
        List<Piece<T>> pieces = new ArrayList<>();
        for (long offset = from, size = file.size(); offset < size; ) {
            try {
                pieces.add(pieceAt.apply(offset));
                offset += pieces.getLast().bytes;
            } catch (TercetException damaged) {
                offset = nextMagic(file, offset + 1, size, magic);
            }
        }
        return pieces;
    }

    private static long nextMagic(Disk.File file, long from, long size, int magic) {
        for (long start = from; start < size; start += SECTOR_BYTES) {
            try {
                int length = (int) Math.min(size - start, SECTOR_BYTES + Integer.BYTES - 1);
                ByteBuffer bytes = ByteBuffer.wrap(file.read(start, length));
                for (int at = 0; at + Integer.BYTES <= length; at++) {
                    if (bytes.getInt(at) == magic) {
                        return start + at;
                    }
                }
            } catch (TercetException badSector) {
                // The next may be readable.
            }
        }
        return size;
    }
}
