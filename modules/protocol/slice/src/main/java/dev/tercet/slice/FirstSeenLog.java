package dev.tercet.slice;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.EpochBuffer;
import dev.tercet.feed.EpochLog;
import dev.tercet.feed.FeedSource;
import dev.tercet.feed.Gap;
import dev.tercet.feed.LogRepair;
import dev.tercet.feed.Patch;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.FeedTuning;
import dev.tercet.platform.tuning.SliceTuning;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The edges that this slice saw first, epoch by epoch: the permanent record, with its newest part also in memory. */
final class FirstSeenLog implements FeedSource {
    private static final Logger LOG = LoggerFactory.getLogger(FirstSeenLog.class);

    private final Scheduler scheduler;
    private final SliceTuning tuning;
    private final FeedTuning feedTuning;
    private final EpochLog log;
    private final LogRepair repair;
    private final EpochBuffer recent;
    private boolean isFailing;

    FirstSeenLog(Platform platform, EpochLog log, LogRepair repair) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().slice();
        this.feedTuning = platform.tuning().feed();
        this.log = log;
        this.repair = repair;
        this.recent = new EpochBuffer(platform, log.through());
    }

    long through() {
        return recent.through();
    }

    /** The log is on disk through this epoch, with no known gap. */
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
            scheduler.sleep(tuning.syncMillis);
        }
        recent.append(chunk);
        recent.dropThrough(applied - tuning.recentEpochs);
        recent.shrink(tuning.recentBytes, applied);
    }

    void keepSyncing() {
        while (true) {
            scheduler.sleep(tuning.syncMillis);
            succeeds(log::sync);
        }
    }

    /** Fails with NOT_READY in a gap, so that the reader turns to the other replica until this one is repaired. */
    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        try {
            return after >= recent.start()
                    ? recent.read(after, tags, referencesFor)
                    : log.read(after, feedTuning.chunkBytes).select(tags);
        } catch (TercetException e) {
            if (e.code() == ErrorCode.TRIMMED) {
                // The epochs left memory during the wait. The next read finds them on disk.
                return Chunk.empty(after);
            }
            throw new TercetException(ErrorCode.NOT_READY, "the log is being repaired: " + e.getMessage());
        }
    }

    /** As {@link #read}, for a reader that has no other replica to turn to. In a gap it waits for the repair. */
    Chunk readPatiently(long after, long tags, int referencesFor) {
        try {
            return read(after, tags, referencesFor);
        } catch (TercetException inGap) {
            scheduler.sleep(feedTuning.heartbeatMillis);
            return Chunk.empty(after);
        }
    }

    /** What this replica has of another's gap, or of its own. */
    Patch patch(Gap gap) {
        return recent.start() <= gap.after() && gap.after() < recent.through()
                ? Patch.of(gap, recent.read(gap.after(), Sections.ALL, NO_SITE))
                : repair.patch(gap);
    }

    private boolean succeeds(Runnable write) {
        try {
            write.run();
            isFailing = false;
        } catch (TercetException e) {
            if (!isFailing) {
                LOG.warn("The first-seen log waits for the disk: {}", e.getMessage());
            }
            isFailing = true;
        }
        return !isFailing;
    }
}
