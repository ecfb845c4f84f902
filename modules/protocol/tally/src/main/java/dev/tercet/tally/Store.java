package dev.tercet.tally;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.TallyTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's table and files, and the order in which they change.
 *
 * <p>One task applies epochs, one syncs, one takes snapshots and trims, one scrubs, and any number serve queries. The
 * table changes on another thread. So tasks read the table through {@link #settled},
 * and the past from a {@link Span}.
 */
final class Store implements AutoCloseable {
    static final String SNAPSHOT = "snapshot";
    static final String NEW_SNAPSHOT = "snapshot.new";
    static final String LOG = "log";

    private final Scheduler scheduler;
    private final Disk disk;
    private final TallyTuning tuning;
    private final Identity identity;
    private final Table table;
    private final ChangeLog log;
    private final List<Runnable> waitingForChange = new ArrayList<>();
    private final GlobalHistory globalHistory;
    private final Mutex tableWriter;
    private final Mutex snapshotWriter;
    private final Mutex historyWriter;
    private final Mutex markWriter;
    private QuietMark mark = QuietMark.NONE;
    private boolean hasSnapshot;
    private boolean changing;
    private long applied;
    private long durable;
    private long snapshotEpoch;
    private long oldestTombstoneInSnapshot = Long.MAX_VALUE;
    private long oldestZeroInSnapshot = Long.MAX_VALUE;
    private long tableBytes;

    Store(Platform platform, MemoryShare share, Identity identity) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.tuning = platform.tuning().tally();
        this.identity = identity;
        table = new Table(identity, share, platform.threads());
        log = new ChangeLog(platform, identity, table.newPool(), identity.origin());
        globalHistory = new GlobalHistory(disk, identity);
        tableWriter = new Mutex(scheduler);
        snapshotWriter = new Mutex(scheduler);
        historyWriter = new Mutex(scheduler);
        markWriter = new Mutex(scheduler);
    }

    /**
     * Loads the newest epoch that the files give intact, or fails with CORRUPT. Nothing else may be called meanwhile.
     */
    void recover() {
        scheduler.offload(() -> {
            globalHistory.scan();
            log.scan();
            List<Snapshot.Section> sections = loadSnapshot();
            long began = began(sections);
            long floor = log.span().floor();
            if (floor > began) {
                throw Checksums.corrupt(identity.folder() + " has no snapshot as new as the start of its log");
            }
            oldestTombstoneInSnapshot = table.oldestTombstone();
            long reached = replay(sections);
            if (sections.stream().anyMatch(section -> section.ended() > reached)
                    || (reached == floor && floor != identity.origin())) {
                throw Checksums.corrupt(identity.folder() + " has a log that ends too early");
            }
            log.cut(reached);
            table.finishLoading(reached);
            oldestZeroInSnapshot = oldestZero();
            snapshotEpoch = began;
            mark = QuietMark.read(disk, identity);
            applied = mark.completeThrough(reached);
        });
        durable = applied;
        tableBytes = table.bytes();
    }

    Identity identity() {
        return identity;
    }

    TallyTuning tuning() {
        return tuning;
    }

    long applied() {
        return applied;
    }

    long durable() {
        return durable;
    }

    long lastEntryEpoch() {
        return log.span().lastEpoch();
    }

    long snapshotEpoch() {
        return snapshotEpoch;
    }

    /** Whether the snapshot still names somebody who has since been forgotten. */
    boolean snapshotNamesTheForgotten() {
        return oldestTombstoneInSnapshot <= log.span().floor();
    }

    long tableBytes() {
        return tableBytes;
    }

    /** The epoch through which neither the table nor its files name anybody whose counts have fallen to zero. */
    long purgedThrough() {
        long inTable = settled(this::oldestZero);
        List<Stored> sinceSnapshot = log.span().between(snapshotEpoch, lastEntryEpoch());
        long inSnapshot = sinceSnapshot.isEmpty()
                ? Long.MAX_VALUE
                : sinceSnapshot.getFirst().epoch();
        return Math.min(applied, Math.min(Math.min(inSnapshot, oldestZeroInSnapshot), inTable) - 1);
    }

    private long oldestZero() {
        return Math.min(table.oldestTombstone(), table.nextLeaving() - identity.lingerEpochs());
    }

    Table table() {
        return table;
    }

    ChangeLog log() {
        return log;
    }

    GlobalHistory globalHistory() {
        return globalHistory;
    }

    /** Applies all the credits of the next epoch that has any. After DISK_FULL it may be called again. */
    void apply(long epoch, List<byte[]> credits) {
        if (epoch <= applied) {
            throw new IllegalStateException("epoch " + epoch + " has already been applied to " + identity.folder());
        }
        advance(epoch - 1);
        Entry previous = log.span().entryAt(applied);
        change(epoch, () -> table.add(epoch, credits, previous));
    }

    /** Applies the next entry of another replica. After DISK_FULL it may be called again. */
    void append(byte[] bytes) {
        Entry entry = requireLater(log.next(bytes));
        change(entry.epoch(), () -> {
            table.commit(entry, entry.blocks(bytes));
            return bytes;
        });
    }

    /** The same for an entry that is too large for the heap. It must have been verified. */
    void append(EntryBytes large) {
        Entry entry = requireLater(large.entry());
        Stored written = log.writeLarge(large);
        change(
                entry.epoch(),
                () -> {
                    table.commit(large);
                    return written;
                },
                log::add);
    }

    private Entry requireLater(Entry entry) {
        if (entry.epoch() <= applied) {
            throw Checksums.corrupt("the entry for epoch " + entry.epoch() + " does not follow " + identity.folder());
        }
        return entry;
    }

    /** @param work changes the table, and returns the epoch's entry if it has one */
    private void change(long epoch, Supplier<byte @Nullable []> work) {
        log.makeRoom();
        change(epoch, work, entry -> {
            if (entry != null) {
                log.add(Entry.decode(entry), entry);
            }
        });
    }

    private <T extends @Nullable Object> void change(long epoch, Supplier<T> work, Consumer<T> logResult) {
        tableWriter.run(() -> {
            changing = true;
            // Work that fails leaves the table half changed, so `changing` then stays set for good.
            T result = scheduler.offload(work);
            changing = false;
            logResult.accept(result);
            applied = epoch;
            tableBytes = table.bytes();
            waitingForChange.forEach(Runnable::run);
            waitingForChange.clear();
        });
    }

    /** Records that no further credits will come through this epoch. An epoch in which somebody leaves gets an entry. */
    void advance(long epoch) {
        while (table.nextLeaving() <= epoch) {
            apply(table.nextLeaving(), List.of());
        }
        applied = Math.max(applied, epoch);
    }

    /** Runs a short read of the table at a moment when it matches the log. */
    <T> T settled(Supplier<T> read) {
        if (!changing) {
            return read.get();
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        waitingForChange.add(() -> result.complete(read.get()));
        return scheduler.await(result);
    }

    void sync() {
        long lastEntry = lastEntryEpoch();
        long through = applied;
        if (lastEntry > durable) {
            durable = Math.max(log.sync(), durable);
        } else if (through - Math.max(durable, mark.through()) >= identity.epochs(tuning.quietMarkMillis)) {
            writeQuietMark(() -> new QuietMark(lastEntry, through));
            durable = through;
        }
    }

    boolean isQuietMarkIntact() {
        return markWriter.get(
                () -> scheduler.offload(() -> QuietMark.read(disk, identity)).equals(mark));
    }

    void rewriteQuietMark() {
        writeQuietMark(() -> mark);
    }

    private void writeQuietMark(Supplier<QuietMark> next) {
        markWriter.run(() -> {
            QuietMark written = next.get();
            scheduler.offload(() -> written.write(disk, identity));
            mark = written;
        });
    }

    /** Does nothing if the disk has no room for one: trying would only use up the room that the logs need. */
    void takeSnapshot() {
        if (scheduler.offload(disk::freeBytes) >= tableBytes) {
            snapshotWriter.run(this::writeSnapshot);
        }
    }

    /** Fails with CORRUPT if a restart could not load the snapshot. */
    void verifySnapshot(LongConsumer throttle) {
        if (hasSnapshot) {
            try (Disk.File file = scheduler.offload(() -> disk.open(identity.tablePath(SNAPSHOT)))) {
                Snapshot.verify(file, scheduler, throttle);
            }
        }
    }

    private void writeSnapshot() {
        long oldestZero = settled(this::oldestZero);
        String path = identity.tablePath(NEW_SNAPSHOT);
        try (Disk.File file = scheduler.offload(() -> disk.open(path))) {
            scheduler.offload(() -> file.truncate(0));
            Consumer<byte[]> out = frame -> scheduler.offload(() -> file.append(frame, 0, frame.length));
            List<Snapshot.Section> sections = IntStream.range(0, Table.SHARDS)
                    .mapToObj(shard -> Snapshot.take(this, shard, scheduler, out))
                    .toList();
            log.sync();
            scheduler.offload(() -> {
                file.sync();
                disk.rename(path, identity.tablePath(SNAPSHOT));
            });
            snapshotEpoch = began(sections);
            oldestZeroInSnapshot = oldestZero;
            oldestTombstoneInSnapshot = table.oldestTombstone();
            hasSnapshot = true;
        } catch (TercetException e) {
            scheduler.offload(() -> disk.delete(path));
            throw e;
        }
    }

    /** Drops subscribers' history through the horizon, but nothing that a restart from the snapshot would replay. */
    void trim(long horizon, Retention retention) {
        long through = Math.min(horizon, snapshotEpoch);
        for (List<Stored> expired = log.expired(through); !expired.isEmpty(); expired = log.expired(through)) {
            Span span = log.span();
            long until = span.after(expired.getLast().epoch()).historyEnd(identity.origin());
            // Recovery learns the floor from the first entry that remains, so that one must be durable.
            log.sync();
            addToHistory(span, until, retention);
            log.dropOldest(expired);
        }
        long floor = log.span().floor();
        if (table.oldestTombstone() <= floor) {
            // Never during a change, which uses the same pools.
            tableWriter.run(() -> scheduler.offload(() -> table.forgetThrough(floor)));
        }
    }

    /** Copies the log's global counts to the history, before the log is deleted. It works after a failed recovery too. */
    void saveGlobalCounts(Retention retention) {
        Span span = log.span();
        if (!span.all().isEmpty()) {
            addToHistory(span, span.lastEpoch() + 1, retention);
        }
    }

    private void addToHistory(Span span, long until, Retention retention) {
        if (identity.keepsGlobalHistory()) {
            changeHistory(history -> history.add(span.intervals(identity.origin(), until), retention));
        }
    }

    void changeHistory(Consumer<GlobalHistory> change) {
        historyWriter.run(() -> scheduler.offload(() -> change.accept(globalHistory)));
    }

    GlobalHistory.Tidied tidyHistory(long period, Retention retention) {
        return historyWriter.get(() -> scheduler.offload(() -> globalHistory.tidy(period, retention)));
    }

    /** The first intervals in a range of epochs that the history has, or else those that the log has. */
    List<Interval> intervals(long from, long until) {
        Span span = log.span();
        long known = Math.min(until, applied + 1);
        return scheduler.offload(() -> {
            List<Interval> older = globalHistory.firstIn(from, until);
            return older.isEmpty() ? Interval.clip(span.intervals(identity.origin(), known), from, until) : older;
        });
    }

    /** May be called only once every task that used the store has ended. */
    @Override
    public void close() {
        table.close();
        log.close();
    }

    private List<Snapshot.Section> loadSnapshot() {
        hasSnapshot = disk.list(identity.tableFolder()).contains(SNAPSHOT);
        if (!hasSnapshot) {
            return IntStream.range(0, Table.SHARDS)
                    .mapToObj(shard -> new Snapshot.Section(shard, identity.origin(), identity.origin()))
                    .toList();
        }
        try (Disk.File file = disk.open(identity.tablePath(SNAPSHOT))) {
            return Snapshot.load(file, table);
        }
    }

    private static long began(List<Snapshot.Section> sections) {
        return sections.stream().mapToLong(Snapshot.Section::began).min().orElseThrow();
    }

    /** Returns the epoch of the last entry that is whole. */
    private long replay(List<Snapshot.Section> sections) {
        for (Stored stored : log.span().between(began(sections), lastEntryEpoch())) {
            if (!stored.isIntact()) {
                return stored.entry().previous();
            }
            stored.forEachRun(blocks -> table.replay(stored.entry(), blocks, sections));
        }
        return lastEntryEpoch();
    }
}
