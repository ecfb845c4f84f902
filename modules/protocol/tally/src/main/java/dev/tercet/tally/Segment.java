package dev.tercet.tally;

import dev.tercet.platform.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link ChangeLog}, named after its first epoch. It is not dropped while anyone has it pinned. Its newest
 * entries may still be <i>held</i> in memory, and the file exists only once the first has been written.
 */
final class Segment implements AutoCloseable {
    final String name;
    final String path;
    final long firstEpoch;

    /** With those that are held. */
    long bytes;

    int pins;

    private final Disk disk;

    /** By offset. */
    private final Map<Long, byte[]> held = new ConcurrentHashMap<>();

    /** Handles from before a repair. They stay open, because a reader may still be using one. */
    private final List<Disk.File> replaced = new ArrayList<>();

    private volatile Disk.@Nullable File file;

    Segment(Disk disk, String folder, long firstEpoch) {
        this.disk = disk;
        this.name = String.format(Locale.ROOT, "%019d", firstEpoch);
        this.path = folder + "/" + name;
        this.firstEpoch = firstEpoch;
    }

    static boolean isName(String name) {
        return name.matches("[0-8][0-9]{18}");
    }

    Disk.File file() {
        return Objects.requireNonNull(file);
    }

    /** Adds an entry at the end, in memory, and returns its offset. */
    long hold(byte[] entry) {
        held.put(bytes, entry);
        bytes += entry.length;
        return bytes - entry.length;
    }

    /** The entry at this offset, unless it is in the file. Any thread may ask. */
    byte @Nullable [] held(long offset) {
        return held.get(offset);
    }

    /**
     * Writes the first entry that is held. A full disk may have left half an entry there, which is cut off. If the
     * file has been cut short instead, it is padded, so that the entry has its proper offset and only the hole needs
     * repair.
     */
    void write(long offset) {
        byte[] entry = Objects.requireNonNull(held.get(offset));
        endingAt(offset).append(entry, 0, entry.length);
        held.remove(offset);
    }

    /** Begins the file with an entry that is too large to be held. {@link #bytes} is left to the caller. */
    void write(EntryBytes large) {
        large.appendTo(endingAt(0));
    }

    private Disk.File endingAt(long offset) {
        if (file == null) {
            open();
        }
        long size = file().size();
        if (size > offset) {
            file().truncate(offset);
        } else if (size < offset) {
            file().append(new byte[(int) (offset - size)], 0, (int) (offset - size));
        }
        return file();
    }

    /** It must be called again once a repaired file has taken this one's name. */
    void open() {
        Disk.File opened = disk.open(path);
        if (file != null) {
            replaced.add(file);
        }
        file = opened;
    }

    @Override
    public void close() {
        replaced.forEach(Disk.File::close);
        if (file != null) {
            file.close();
        }
    }
}
