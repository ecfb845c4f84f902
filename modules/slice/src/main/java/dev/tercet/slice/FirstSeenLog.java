package dev.tercet.slice;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.route.Chunk;
import dev.tercet.route.EpochBuffer;
import dev.tercet.route.EpochLog;
import dev.tercet.route.FeedSource;
import dev.tercet.runtime.Scheduler;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The edges that this slice saw first, epoch by epoch: the permanent record, with its newest part also in memory. */
final class FirstSeenLog implements FeedSource {
    private static final Logger LOG = LoggerFactory.getLogger(FirstSeenLog.class);
    private static final long RECENT_BYTES = 16 << 20;
    private static final long RECENT_EPOCHS = 200;
    private static final long SYNC_MILLIS = 1_000;

    private final Scheduler scheduler;
    private final EpochLog log;
    private final EpochBuffer recent;
    private final Consumer<TercetException> onDamage;
    private boolean full;

    FirstSeenLog(Scheduler scheduler, EpochLog log, Consumer<TercetException> onDamage) {
        this.scheduler = scheduler;
        this.log = log;
        this.recent = new EpochBuffer(scheduler, log.through());
        this.onDamage = onDamage;
    }

    long through() {
        return recent.through();
    }

    long durable() {
        return log.durable();
    }

    /** Counts only what was appended since the log was opened. */
    long bytesAfter(long applied) {
        return recent.bytesAfter(applied);
    }

    /** Waits out a full disk. Epochs after {@code applied} stay in memory. */
    void append(Chunk chunk, long applied) {
        while (!succeeds(() -> log.append(chunk))) {
            scheduler.sleep(SYNC_MILLIS);
        }
        recent.append(chunk);
        recent.dropThrough(applied - RECENT_EPOCHS);
        recent.shrink(RECENT_BYTES, applied);
    }

    void keepSyncing() {
        while (true) {
            scheduler.sleep(SYNC_MILLIS);
            succeeds(log::sync);
        }
    }

    /** Reads the start of the log, so that its checksums are checked. */
    void verify(long through) {
        for (long cursor = log.start(); cursor < through; ) {
            cursor = read(cursor, 0, NO_SITE).through();
        }
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        try {
            return after >= recent.start()
                    ? recent.read(after, tags, referencesFor)
                    : log.read(after, Chunk.TARGET_BYTES).select(tags);
        } catch (TercetException e) {
            if (e.code() == ErrorCode.TRIMMED) {
                // The epochs left memory during the wait. The next read finds them on disk.
                return Chunk.empty(after);
            }
            onDamage.accept(e);
            throw e;
        }
    }

    private boolean succeeds(Runnable write) {
        try {
            write.run();
            full = false;
            return true;
        } catch (TercetException e) {
            if (e.code() == ErrorCode.DISK_FULL) {
                if (!full) {
                    LOG.warn("The disk is full; the first-seen log waits");
                }
                full = true;
            } else {
                onDamage.accept(e);
            }
            return false;
        }
    }
}
