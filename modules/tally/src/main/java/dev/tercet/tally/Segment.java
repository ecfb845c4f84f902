package dev.tercet.tally;

import dev.tercet.runtime.Disk;
import java.util.Locale;

/** One file of a {@link ChangeLog}, named after its first epoch. It is not dropped while anyone has it pinned. */
final class Segment {
    final String name;
    final Disk.File file;
    final long firstEpoch;
    long bytes;
    int pins;

    Segment(Disk disk, String folder, long firstEpoch) {
        this.name = String.format(Locale.ROOT, "%019d", firstEpoch);
        this.file = disk.open(folder + "/" + name);
        this.firstEpoch = firstEpoch;
    }
}
