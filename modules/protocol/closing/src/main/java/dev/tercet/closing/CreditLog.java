package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.EpochBuffer;
import dev.tercet.feed.FeedSource;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Holding;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.function.LongConsumer;

/**
 * A part's credits, until every tally has them on disk at two sites. Under a light load they are all in memory.
 * Under a heavy one, and while a site is away, all but the newest are in {@link CreditFiles}.
 *
 * <p>The lanes keep the same epochs, so lost credits can be computed again. But that rewinds the shards of a whole team,
 * and a rewind takes memory for all the changes that it undoes. So the files are synced, and a power loss costs only the
 * credits that were in memory.
 */
final class CreditLog implements FeedSource {
    private final ClusterState state;
    private final ClosingTuning tuning;
    private final long lateMillis;
    private final long costlyBytes;
    private final Counters counters;
    private final LongConsumer heap;
    private final EpochBuffer recent;
    private final CreditFiles older;

    CreditLog(Platform platform, Scope scope, ClusterState state, CreditFiles older) {
        this.heap = platform.heap().gauge(scope);
        this.state = state;
        this.tuning = platform.tuning().closing();
        this.lateMillis = platform.tuning().deadlines().lateMillis;
        this.costlyBytes = Math.min(tuning.costlyCreditBytes, platform.memoryBytes() / tuning.costlyCreditDivisor);
        this.counters = platform.counters();
        this.recent = new EpochBuffer(platform, state.record().firstEpoch());
        this.older = older;
    }

    /** Must come before any other call. */
    void open() {
        recent.dropThrough(older.open(state.progress().archived()));
    }

    long through() {
        return recent.through();
    }

    /** Skips the epochs that the log already has. After DISK_FULL nothing has changed. */
    void append(Chunk chunk) {
        dropThrough(state.progress().archived());
        long waitMillis = recent.bytes() > costlyBytes ? lateMillis : tuning.creditMemoryMillis;
        boolean haveWaited = through() - recent.start() > state.record().epochs(waitMillis);
        if (recent.bytes() > tuning.creditMemoryBytes || haveWaited) {
            spill();
        }
        long had = through();
        long hadBytes = recent.bytes();
        recent.append(new Chunk(
                chunk.through(),
                chunk.items().stream().filter(item -> item.epoch() > had).toList()));
        heap.accept(recent.bytes());
        counters.hold(Holding.CREDITS, recent.bytes(), recent.bytes() - hadBytes);
    }

    /** Lets the epochs through this one go. It may lie beyond the end. */
    void dropThrough(long epoch) {
        recent.dropThrough(epoch);
        older.dropThrough(epoch);
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        if (after < recent.start()) {
            return older.read(after).select(tags);
        }
        try {
            return recent.read(after, tags, referencesFor);
        } catch (TercetException leftMemoryMeanwhile) {
            return Chunk.empty(after);
        }
    }

    private void spill() {
        try {
            // Under a steady load the files are never all dropped, and an erased number must not stay in them.
            older.endFileBegunBefore(
                    state.progress().archived() - state.record().epochs(tuning.creditMemoryMillis));
            while (recent.start() < through()) {
                Chunk chunk = recent.read(recent.start(), Sections.ALL, NO_SITE);
                older.append(recent.start(), chunk);
                recent.dropThrough(chunk.through());
            }
            older.syncSoon();
        } catch (TercetException e) {
            if (e.code() != ErrorCode.DISK_FULL || recent.bytes() > tuning.creditMemoryBytes) {
                throw e;
            }
        }
    }
}
