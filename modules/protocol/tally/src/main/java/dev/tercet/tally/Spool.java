package dev.tercet.tally;

import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;

/** The blocks of a large entry, in a file of their own until the log has them. Its calls may wait for the disk. */
final class Spool implements AutoCloseable {
    private final Scheduler scheduler;
    private final Disk disk;
    private final String path;
    private final Disk.File file;

    /** @param user no two spools of one user may be open */
    Spool(Platform platform, Identity identity, String user) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.path = identity.tablePath(Store.LOG) + "/" + user + ChangeLog.DRAFT;
        delete();
        this.file = scheduler.offload(() -> disk.open(path));
    }

    void append(byte[] bytes) {
        scheduler.offload(() -> file.append(bytes, 0, bytes.length));
    }

    EntryBytes as(Entry entry) {
        return EntryBytes.in(file, -Entry.HEADER_BYTES, entry);
    }

    @Override
    public void close() {
        file.close();
        delete();
    }

    private void delete() {
        scheduler.offload(() -> disk.delete(path));
    }
}
