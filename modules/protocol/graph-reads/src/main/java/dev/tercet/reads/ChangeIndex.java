package dev.tercet.reads;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.SharedWork;
import dev.tercet.store.PartStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Shows one replica's logged changes to the {@link Visit}s that need them.
 *
 * <p>Usually the way back is a few epochs, which are simply read. But the graph may be hours ahead of a frozen T, and a
 * listing stays at one epoch for all of its pages. So for a long way the log is indexed, in blocks of epochs, as
 * {@link SortedRun}s. The first reader pays for that, and the blocks that nobody goes back to are dropped again. While
 * the disk has no room to spare, there is no index, and every reader goes through the log.
 */
final class ChangeIndex {
    private final Scheduler scheduler;
    private final SharedWork indexing;
    private final Scope scope;
    private final Disk disk;
    private final long spareDiskBytes;
    private final long blockEpochs;
    private final long idleMillis;
    private final boolean withAges;

    /** Held while runs are built, read or dropped. */
    private final Mutex mutex;

    /** The changes in (from, to], by the last epochs of their blocks. */
    private final NavigableMap<Long, List<SortedRun>> runs = new TreeMap<>();

    private long from;
    private long to;

    /** How far back readers have gone since the index was last tidied. */
    private long oldestUsed = Long.MAX_VALUE;

    private boolean isTidying;

    /** After an index did not fit the disk, none is built before this time. */
    private long noRoomUntilMillis = Long.MIN_VALUE;

    /** @param withAges whether its visits have ages, whose changes are most of the log */
    ChangeIndex(Platform platform, ReadBudget budget, boolean withAges) {
        this.withAges = withAges;
        this.indexing = new SharedWork(platform, budget);
        this.scheduler = platform.scheduler();
        this.scope = platform.scope();
        this.disk = platform.disk();
        this.spareDiskBytes = platform.tuning().engine().spareDiskBytes;
        this.blockEpochs = platform.tuning().query().indexBlockEpochs;
        this.idleMillis = platform.tuning().query().indexIdleMillis;
        this.mutex = new Mutex(scheduler);
    }

    /** Fails with HISTORY_GONE if the log starts too late. */
    void show(PartStore store, Read read, List<Visit> visits) {
        long after = visits.stream().mapToLong(Visit::after).min().orElseThrow();
        long through = visits.stream().mapToLong(Visit::through).max().orElseThrow();
        if (after < store.start()) {
            throw new TercetException(ErrorCode.HISTORY_GONE, "the graph's changes are not kept that far back");
        }
        long indexed = through - after <= 2 * blockEpochs ? after : through - Math.floorMod(through, blockEpochs);
        boolean usedIndex = indexed > after
                && indexing.answer(
                        read,
                        () -> mutex.get(() -> {
                            // A reader whose caller went while it waited for the lock must not begin to build.
                            read.requireAwaited(true);
                            if (!tryToCover(store, after, indexed)) {
                                return false;
                            }
                            showRuns(read, after, indexed, visits);
                            return true;
                        }));
        Map<Integer, List<Visit>> byShard = visits.stream().collect(Collectors.groupingBy(Visit::shard));
        store.scan(
                usedIndex ? indexed : after,
                through,
                byShard::containsKey,
                read,
                changes -> byShard.getOrDefault(changes.shard(), List.of()).forEach(visit -> visit.see(changes)));
    }

    /** After damage the caller turns to another replica, and the next one here builds the index anew. */
    private void showRuns(Read read, long after, long through, List<Visit> visits) {
        try {
            read.run(runs.subMap(after, false, through, true).values().stream()
                    .flatMap(List::stream)
                    .<Read.Job>map(
                            run -> _ -> visits.stream().mapToLong(run::showTo).sum())
                    .toList());
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            clear();
            throw new TercetException(ErrorCode.NOT_READY, "the index of changes was damaged: " + e.getMessage());
        }
    }

    private void clear() {
        drop(runs);
        from = 0;
        to = 0;
    }

    private boolean tryToCover(PartStore store, long after, long through) {
        if (scheduler.monotonicMillis() < noRoomUntilMillis) {
            return false;
        }
        try {
            cover(store, after, through);
            return true;
        } catch (TercetException e) {
            if (e.code() != ErrorCode.DISK_FULL) {
                throw e;
            }
            noRoomUntilMillis = scheduler.monotonicMillis() + idleMillis;
            clear();
            return false;
        }
    }

    private void cover(PartStore store, long after, long through) {
        oldestUsed = Math.min(oldestUsed, after);
        if (!isTidying) {
            isTidying = true;
            scope.spawn("tidy the index of changes", this::tidyUntilUnused);
        }
        if (after > to) {
            drop(runs);
            from = through;
            to = through;
        }
        if (after < from) {
            build(store, after, from);
            from = after;
        }
        if (through > to) {
            build(store, to, through);
            to = through;
        }
    }

    private void build(PartStore store, long after, long through) {
        Map<Long, List<SortedRun>> built = new TreeMap<>();
        SortedRun.Builder builder = new SortedRun.Builder(
                bytes -> disk.scratch(bytes, spareDiskBytes),
                blockEpochs,
                withAges,
                (end, run) -> listOf(built, end).add(run));
        Read read = indexing.begin();
        try {
            store.scan(after, through, _ -> true, read, builder::add);
            read.offload(builder::flush);
        } catch (TercetException e) {
            drop(built);
            throw e;
        }
        built.forEach((end, more) -> listOf(runs, end).addAll(more));
    }

    private void tidyUntilUnused() {
        while (true) {
            scheduler.sleep(idleMillis);
            if (!mutex.get(this::tidy)) {
                return;
            }
        }
    }

    /** Returns whether the index is still in use. */
    private boolean tidy() {
        if (oldestUsed == Long.MAX_VALUE) {
            clear();
            isTidying = false;
            return false;
        }
        from = Math.clamp(oldestUsed - Math.floorMod(oldestUsed, blockEpochs), from, to);
        oldestUsed = Long.MAX_VALUE;
        drop(runs.headMap(from, true));
        return true;
    }

    private void drop(Map<Long, List<SortedRun>> unused) {
        if (!unused.isEmpty()) {
            scheduler.offload(() -> unused.values().forEach(block -> block.forEach(SortedRun::close)));
            unused.clear();
        }
    }

    private static List<SortedRun> listOf(Map<Long, List<SortedRun>> runs, long end) {
        return runs.computeIfAbsent(end, _ -> new ArrayList<>());
    }
}
