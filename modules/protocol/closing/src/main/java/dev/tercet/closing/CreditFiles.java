package dev.tercet.closing;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.EpochLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Signal;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The credits that have left memory. One task changes the files, and any number read them. */
final class CreditFiles {
    private final Platform platform;
    private final String folder;
    private final int salt;
    private final Signal readEnded;
    private @Nullable EpochLog log;
    private int reads;
    private boolean isDamaged;

    CreditFiles(Platform platform, String folder, int salt) {
        this.platform = platform;
        this.folder = folder;
        this.salt = salt;
        this.readEnded = new Signal(platform.scheduler());
    }

    /** Keeps the files of an earlier start if they continue the given epoch, and returns the epoch that they reach. */
    long open(long after) {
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
            log = new EpochLog(platform, folder, after, salt);
        }
        log.append(chunk);
    }

    void sync() {
        if (log != null) {
            log.syncThrough(log.through());
        }
    }

    void dropThrough(long epoch) {
        if (log != null && log.through() <= epoch) {
            delete();
        } else if (log != null) {
            log.trim(epoch);
        }
    }

    Chunk read(long after) {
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
            readEnded.fire();
        }
    }

    /** If so, the replica must delete the files and start again, to fetch or compute their credits anew. */
    boolean isDamaged() {
        return isDamaged;
    }

    /** Waits for the reads under way, since a read would create its file again. */
    void delete() {
        log = null;
        readEnded.await(() -> reads == 0);
        platform.scheduler().offload(() -> platform.disk().delete(folder));
    }
}
