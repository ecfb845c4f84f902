package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.feed.Bulk;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.EpochBuffer;
import dev.tercet.feed.FeedSource;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Holding;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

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

    private final int regions;
    private final Scheduler scheduler;
    private final Consumer<String> differs;
    private final Mutex changing;

    /** @param differs is told of an epoch that has come twice, with other credits */
    CreditLog(Platform platform, Scope scope, ClusterState state, CreditFiles older, Consumer<String> differs) {
        this.scheduler = platform.scheduler();
        this.regions = state.homes().regions();
        this.differs = differs;
        this.changing = new Mutex(scheduler);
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

    BulkFiles bulk() {
        return older.bulk();
    }

    void serveBulk(Bulk.Ask ask, Consumer<Bulk.Piece> out) {
        bulk().serve(ask, () -> state.progress().archived() < ask.epoch() && ask.epoch() <= through(), out);
    }

    long through() {
        return recent.through();
    }

    /**
     * The epochs that the log already has are compared instead, so a replica may compute credits while it also copies
     * them. After DISK_FULL nothing has changed.
     *
     * @param after the epoch that the chunk follows
     */
    void append(long after, Chunk chunk) {
        long had = changing.get(() -> appendNew(chunk));
        // Archived epochs may have been skipped.
        long from = Math.max(after, state.progress().archived());
        long to = Math.min(had, chunk.through());
        if (from < to) {
            compare(
                    from,
                    to,
                    chunk.through(to).items().stream()
                            .filter(item -> item.epoch() > from)
                            .toList());
        }
    }

    /** Lets the archived epochs go. They may lie beyond the end. */
    void dropArchived() {
        changing.run(() -> dropThrough(state.progress().archived()));
    }

    private void compare(long after, long through, List<Chunk.Item> again) {
        List<Chunk.Item> logged = new ArrayList<>();
        try {
            for (long cursor = after; cursor < through; ) {
                Chunk chunk = read(cursor, Sections.ALL, NO_SITE).through(through);
                logged.addAll(chunk.items());
                cursor = chunk.through();
            }
        } catch (TercetException goneOrDamaged) {
            return;
        }
        if (!haveSameBytes(logged, again) && scheduler.offload(() -> sumOf(logged) != sumOf(again))) {
            differs.accept("it has had two kinds of credits after epoch " + after + " and through " + through);
        }
    }

    private static boolean haveSameBytes(List<Chunk.Item> some, List<Chunk.Item> others) {
        return some.size() == others.size()
                && IntStream.range(0, some.size())
                        .allMatch(i -> some.get(i).epoch() == others.get(i).epoch()
                                && Arrays.equals(
                                        some.get(i).payload(), others.get(i).payload()));
    }

    private long sumOf(List<Chunk.Item> items) {
        return items.stream()
                .mapToLong(item -> CreditCodec.fingerprint(item.payload(), regions, item.epoch())
                        + Bulk.Note.in(item.payload()).stream()
                                .mapToLong(Bulk.Note::fingerprint)
                                .sum())
                .sum();
    }

    /** Returns where the log ended before. */
    private long appendNew(Chunk chunk) {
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
        return had;
    }

    private void dropThrough(long epoch) {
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
