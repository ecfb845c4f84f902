package dev.tercet.closing;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.EpochLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The credits that have left memory. One task changes the files, and any number read them. */
final class CreditFiles {
    private final Platform platform;
    private final Scope scope;
    private final String folder;
    private final int salt;
    private final Signal useEnded;
    private final BulkFiles bulk;
    private @Nullable EpochLog log;
    /** Reads take turns, and the last is kept. So all who need one epoch's credits share them, however large they are. */
    private final Mutex reading;

    private @Nullable Chunk lastRead;
    private long lastReadAfter;
    private int reads;
    private boolean isSyncDue;
    private boolean isSyncing;
    private boolean isDamaged;

    CreditFiles(Platform platform, Scope scope, String folder, int salt) {
        this.platform = platform;
        this.scope = scope;
        this.folder = folder;
        this.salt = salt;
        this.reading = new Mutex(platform.scheduler());
        this.useEnded = new Signal(platform.scheduler());
        this.bulk = new BulkFiles(platform, folder + "-in-bulk", () -> isDamaged = true);
    }

    BulkFiles bulk() {
        return bulk;
    }

    /** Keeps the files of an earlier start if they continue the given epoch, and returns the epoch that they reach. */
    long open(long after) {
        bulk.open();
        OptionalLong start = platform.scheduler()
                .offload(() -> platform.disk().list(folder).stream()
                        .filter(name -> name.matches("\\d{1,18}"))
                        .mapToLong(Long::parseLong)
                        .min());
        if (start.isPresent() && start.getAsLong() <= after) {
            EpochLog found = new EpochLog(platform, folder, start.getAsLong(), salt);
            if (found.through() > after && found.gaps().isEmpty()) {
                log = found;
                return found.through();
            }
        }
        delete();
        return after;
    }

    /** @param after where the files end, if there are any */
    void append(long after, Chunk chunk) {
        if (log == null) {
            useEnded.await(() -> !isSyncing);
            log = new EpochLog(platform, folder, after, salt);
        }
        log.append(chunk);
    }

    void endFileBegunBefore(long epoch) {
        if (log != null) {
            log.endFileBegunBefore(epoch);
        }
    }

    /** Does not wait, so that a slow disk holds up no epoch. */
    void syncSoon() {
        isSyncDue = true;
        if (log != null && !isSyncing) {
            isSyncing = true;
            scope.spawn("sync " + folder, this::syncWhileDue);
        }
    }

    void dropThrough(long epoch) {
        lastRead = epoch > lastReadAfter ? null : lastRead;
        if (log != null && log.through() <= epoch) {
            log = null;
            if (!isSyncing) {
                deleteFiles();
            }
        } else if (log != null) {
            log.trim(epoch);
        }
        bulk.dropThrough(epoch);
    }

    Chunk read(long after) {
        return reading.get(() -> {
            if (lastRead == null || lastReadAfter != after || log == null) {
                lastRead = null;
                lastRead = readFiles(after);
                lastReadAfter = after;
            }
            return lastRead;
        });
    }

    private Chunk readFiles(long after) {
        if (log == null) {
            throw new TercetException(ErrorCode.TRIMMED, "the credits after epoch " + after + " are gone");
        }
        reads++;
        try {
            return log.read(after, platform.tuning().feed().chunkBytes);
        } catch (TercetException e) {
            isDamaged |= e.code() == ErrorCode.CORRUPT;
            throw e;
        } finally {
            reads--;
            useEnded.fire();
        }
    }

    /** If so, the replica must delete the files and start again, to fetch or compute their credits anew. */
    boolean isDamaged() {
        return isDamaged;
    }

    void delete() {
        log = null;
        useEnded.await(() -> !isSyncing);
        deleteFiles();
    }

    /** If the log is dropped meanwhile, its files are left for this task to delete. */
    private void syncWhileDue() {
        try {
            while (log != null && isSyncDue) {
                isSyncDue = false;
                trySync(log);
            }
            if (log == null) {
                deleteFiles();
            }
        } finally {
            isSyncing = false;
            useEnded.fire();
        }
    }

    private static void trySync(EpochLog log) {
        try {
            log.sync();
        } catch (TercetException full) {
            // These credits can be computed again, and the next append reports a disk that is still full.
        }
    }

    /** Waits for the reads under way, since a read would create its file again. */
    private void deleteFiles() {
        useEnded.await(() -> reads == 0);
        platform.scheduler().offload(() -> platform.disk().delete(folder));
    }
}
