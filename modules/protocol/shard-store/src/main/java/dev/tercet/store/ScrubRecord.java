package dev.tercet.store;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scrubber;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * Keeps on disk when a replica was last read back intact, so that a node with much data counts as a copy again soon after
 * a restart, while it reads everything back once more. It is deleted as soon as anything is found to be damaged or missing.
 */
final class ScrubRecord {
    static final String NAME = "checked";

    private final Scheduler scheduler;
    private final Disk disk;
    private final String path;
    private boolean exists;

    /** Waits for the disk. */
    ScrubRecord(Platform platform, String folder) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.path = folder + "/" + NAME;
        exists = scheduler.offload(() -> disk.list(folder)).contains(NAME);
    }

    /** For a replica that has all its files, and a log that fits them. */
    void recall(Scrubber.Item item) {
        if (exists && item.isUnchecked()) {
            read().ifPresent(beganMillis -> item.recall(scheduler.wallMillis() - beganMillis));
        }
    }

    /** @param beganMillis by the wall clock, of a check that has just succeeded */
    void save(Scrubber.Item item, long beganMillis) {
        if (!item.isInDoubt()) {
            byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(beganMillis)
                    .putLong(~beganMillis)
                    .array();
            try {
                scheduler.offload(() -> disk.replace(path, bytes));
            } catch (TercetException full) {
                // The check stands, and an older record only makes the next restart wait.
            }
            exists = true;
        }
    }

    void deleteIfInDoubt(Scrubber.Item item) {
        if (exists && item.isInDoubt()) {
            exists = false;
            scheduler.offload(() -> disk.delete(path));
        }
    }

    private OptionalLong read() {
        try {
            ByteBuffer bytes = ByteBuffer.wrap(scheduler.offload(() -> disk.readAll(path)));
            boolean isIntact = bytes.limit() == 2 * Long.BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES);
            return isIntact ? OptionalLong.of(bytes.getLong(0)) : OptionalLong.empty();
        } catch (TercetException unreadable) {
            return OptionalLong.empty();
        }
    }
}
