package dev.tercet.tally;

import dev.tercet.platform.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** One file of a {@link ChangeLog}, named after its first epoch. It is not dropped while anyone has it pinned. */
final class Segment implements AutoCloseable {
    final String name;
    final String path;
    final long firstEpoch;
    long bytes;
    int pins;

    private final Disk disk;

    /** Handles from before a repair. They stay open, because a reader may still be using one. */
    private final List<Disk.File> replaced = new ArrayList<>();

    private volatile Disk.File file;

    Segment(Disk disk, String folder, long firstEpoch) {
        this.disk = disk;
        this.name = String.format(Locale.ROOT, "%019d", firstEpoch);
        this.path = folder + "/" + name;
        this.firstEpoch = firstEpoch;
        this.file = disk.open(path);
    }

    static boolean isName(String name) {
        return name.matches("[0-8][0-9]{18}");
    }

    Disk.File file() {
        return file;
    }

    /**
     * Writes an entry after the last good one. A full disk may have left half an entry there, which is cut off. If the
     * file has been cut short instead, it is padded, so that the entry has its proper offset and only the hole needs
     * repair.
     */
    void write(long offset, byte[] entry) {
        long size = file.size();
        if (size > offset) {
            file.truncate(offset);
        } else if (size < offset) {
            file.append(new byte[(int) (offset - size)], 0, (int) (offset - size));
        }
        file.append(entry, 0, entry.length);
    }

    /** To be called once a repaired file has taken this one's name. */
    void reopen() {
        Disk.File repaired = disk.open(path);
        replaced.add(file);
        file = repaired;
    }

    @Override
    public void close() {
        replaced.forEach(Disk.File::close);
        file.close();
    }
}
