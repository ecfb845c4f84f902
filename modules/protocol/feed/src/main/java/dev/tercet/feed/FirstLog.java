package dev.tercet.feed;

import dev.tercet.platform.Disk;
import java.util.List;

/** Writes an {@link EpochLog} before any node runs. It blocks on the disk. */
public final class FirstLog {
    private FirstLog() {}

    /** @param items by ascending epochs, all after the start */
    public static void write(Disk disk, String folder, long start, int salt, List<Chunk.Item> items) {
        try (Disk.File file = disk.open(folder + "/" + start)) {
            long after = start;
            for (Chunk.Item item : items) {
                byte[] record = new LogRecords(salt).encode(after, new Chunk(item.epoch(), List.of(item)));
                file.append(record, 0, record.length);
                after = item.epoch();
            }
            file.sync();
        }
    }
}
