package dev.tercet.tally;

import dev.tercet.model.DayWindow;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.TallyTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a tally's subscribers closed on each of the last UTC days. Before entries leave the log, they are <i>folded</i> into
 * {@link DayFile}s. So the days at any epoch that can be asked about are a {@link DayList} and the log after it.
 *
 * <p>They are <i>in step</i> while the log has all entries after the list. A replica that was copied or has lost its list is
 * not, and its {@link DayScrub} takes another's. Its log is not trimmed meanwhile, so that the other's list will fit.
 */
final class Days {
    /** A fold rewrites today's files, and the log must be kept until the next. This weighs the one against the other. */
    private static final int FOLDS_PER_HISTORY = 4;

    private static final class Version {
        private final DayList list;
        private int readers;

        Version(DayList list) {
            this.list = list;
        }
    }

    private final Scheduler scheduler;
    private final Disk disk;
    private final Identity identity;
    private final Settings settings;
    private final Store store;
    private final Supplier<OptionalLong> clusterBegan;
    private final long firstEpoch;
    private final long lagEpochs;
    private final long periodEpochs;

    /** Held while the list changes. */
    private final Mutex writer;

    /** Held while files are deleted, or read without a list. */
    private final Mutex folder;

    /** The last is the present one. The others stay while a reader or an export needs them. */
    private final List<Version> versions = new ArrayList<>();

    private Optional<DayList> stored = Optional.empty();

    /** The list that another replica is fetching. Its files stay for as long as it keeps asking for them. */
    private Optional<DayList> lent = Optional.empty();

    private long lentMillis;
    private boolean mayHaveUnusedFiles = true;
    private long sweptThrough;
    private long unreadableThrough;
    private boolean hasDamage;

    /**
     * @param clusterBegan the stamp after which the cluster keeps days, if it does
     * @param firstEpoch the cluster's. Days from before it have come from a backup.
     */
    Days(Platform platform, Store store, Supplier<OptionalLong> clusterBegan, long firstEpoch) {
        TallyTuning tuning = platform.tuning().tally();
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.identity = store.identity();
        this.settings = identity.settings();
        this.store = store;
        this.clusterBegan = clusterBegan;
        this.firstEpoch = firstEpoch;
        long history = identity.historyEpochs();
        lagEpochs = history + Math.min(history / 2, identity.epochs(tuning.historySlackMillis));
        periodEpochs =
                Math.min(history, Math.max(history / FOLDS_PER_HISTORY, identity.epochs(tuning.leastFoldMillis)));
        writer = new Mutex(scheduler);
        folder = new Mutex(scheduler);
    }

    /** Must come before any other call. */
    void load() {
        stored = scheduler.offload(() -> DayList.read(disk, identity));
        stored.ifPresent(list -> versions.add(new Version(list)));
    }

    boolean areKept() {
        return clusterBegan.get().isPresent() || !versions.isEmpty();
    }

    /** Empty if no days are kept, or if this replica lacks those that came from a backup. */
    Optional<DayList> present() {
        Optional<DayList> last = versions.isEmpty() ? Optional.empty() : Optional.of(versions.getLast().list);
        Optional<DayList> due = fitted(last);
        if (!due.equals(last)) {
            versions.add(new Version(due.orElseThrow()));
        }
        return due;
    }

    /** The list without the days that the cluster does not keep. Where those are all, none is needed to begin with. */
    Optional<DayList> fitted(Optional<DayList> list) {
        OptionalLong began = clusterBegan.get();
        if (began.isEmpty()
                || list.filter(some -> some.began() >= began.getAsLong()).isPresent()) {
            return list;
        }
        long start = settings.epochAt(began.getAsLong());
        return start >= firstEpoch
                        && list.filter(some -> some.through() > start).isEmpty()
                ? Optional.of(new DayList(began.getAsLong(), start, List.of()))
                : list.map(some -> some.from(began.getAsLong()));
    }

    /** The log here fits any list that reaches this epoch. */
    long neededThrough() {
        return Math.max(store.log().span().floor(), unreadableThrough);
    }

    boolean isInStep() {
        return present().filter(list -> list.through() >= neededThrough()).isPresent();
    }

    boolean hasDamage() {
        return hasDamage;
    }

    void noteDamage(boolean hasDamagedFile) {
        hasDamage = hasDamagedFile;
    }

    /** @param epoch of the last entry that is due to be folded and cannot be read, or 0 */
    void noteUnreadable(long epoch) {
        unreadableThrough = epoch;
    }

    /** The log must keep all entries after this epoch. */
    long heldAfter() {
        return present().isPresent()
                ? versions.stream()
                        .mapToLong(version -> version.list.through())
                        .min()
                        .orElseThrow()
                : areKept() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    /** The epoch through which no file names somebody who was erased by then, and has closed nothing since. */
    long purgedThrough() {
        return areKept() ? sweptThrough : Long.MAX_VALUE;
    }

    /** The epoch through which they should be folded. It is the same at all replicas for a while, and so are their files. */
    long due(long watermark) {
        long horizon = Math.min(store.applied(), watermark - lagEpochs);
        return horizon - Math.floorMod(horizon, periodEpochs);
    }

    /** Keeps the newest list that is not after the epoch readable, and the log after it, until the reader returns. */
    <T> T reading(long epoch, Function<DayList, T> reader) {
        boolean isInStep = isInStep();
        Version version = versions.reversed().stream()
                .filter(some -> isInStep && some.list.through() <= epoch)
                .findFirst()
                .filter(some -> some.list.through() >= store.log().span().floor())
                .orElseThrow(() -> isInStep
                        ? new TercetException(
                                ErrorCode.HISTORY_GONE, "the days are not kept as they were that far back")
                        : new TercetException(ErrorCode.NOT_READY, identity.folder() + " is still fetching its days"));
        version.readers++;
        try {
            return store.log().reading(version.list.through(), _ -> reader.apply(version.list));
        } finally {
            version.readers--;
        }
    }

    /** Blocks on the disk. */
    byte[] rowsOf(DayList list, long day, int shard) {
        return list.fileOf(day, shard).map(file -> file.read(disk, identity)).orElse(new byte[0]);
    }

    /** The file's bytes if it is here and intact, whether or not any list has it. */
    Optional<byte[]> intact(DayFile file) {
        return folder.get(() -> scheduler.offload(() -> {
            if (!disk.list(identity.dayFolder()).contains(file.name())) {
                return Optional.empty();
            }
            try (Disk.File opened = disk.open(identity.dayPath(file.name()))) {
                opened.dropCache();
                return Optional.of(file.read(disk, identity));
            } catch (TercetException damaged) {
                return Optional.empty();
            }
        }));
    }

    /**
     * A list for another replica, which reaches the given epoch if the log here does. A copied log may begin later than any
     * list ends, so this may fold ahead, without changing the present list. The days must be whole.
     */
    DayList lend(long through) {
        return writer.get(() -> reading(Long.MAX_VALUE, present -> {
            DayList list = lent.filter(some ->
                            some.began() == present.began() && some.through() >= Math.max(through, present.through()))
                    .orElse(present);
            while (list.through() < through && through <= store.applied()) {
                list = folded(list, through);
            }
            mayHaveUnusedFiles |= lent.isPresent();
            lent = Optional.of(list);
            lentMillis = scheduler.monotonicMillis();
            return list;
        }));
    }

    /** Like {@link #intact}, for another replica. If a file of the lent list is damaged, the next is made afresh. */
    Optional<byte[]> lend(DayFile file) {
        Optional<byte[]> rows = intact(file);
        if (lent.filter(list -> list.files().contains(file)).isPresent()) {
            lentMillis = scheduler.monotonicMillis();
            if (rows.isEmpty()) {
                writer.run(() -> {
                    lent = Optional.empty();
                    mayHaveUnusedFiles = true;
                });
            }
        }
        return rows;
    }

    /** Writes the list again if its file is damaged, and returns whether it was. */
    boolean mendList() {
        return writer.get(() -> {
            if (stored.isEmpty() || stored.equals(scheduler.offload(() -> DayList.read(disk, identity)))) {
                return false;
            }
            commit(stored.get(), false);
            return true;
        });
    }

    /** Lets the work {@link #save} files. If it returns a list, that must have only intact ones, and becomes the present one. */
    boolean adopt(Supplier<Optional<DayList>> work) {
        return writer.get(() -> {
            mayHaveUnusedFiles = true;
            Optional<DayList> list = work.get();
            list.ifPresent(found -> commit(found, true));
            return list.isPresent();
        });
    }

    /** Blocks on the disk. */
    void save(DayFile file, byte[] rows) {
        file.write(disk, identity, rows);
    }

    /** Folds what is due, and deletes what nobody needs any more. After DISK_FULL it may be called again. */
    void keepUp(long watermark, long oldestExported) {
        writer.run(() -> {
            long due = due(watermark);
            while (isInStep() && !hasDamage && present().orElseThrow().through() < due) {
                reading(Long.MAX_VALUE, list -> advance(list, folded(list, due)));
                dropVersions(oldestExported);
            }
            dropVersions(oldestExported);
            if (lent.isPresent() && scheduler.monotonicMillis() - lentMillis > store.tuning().lingerMillis) {
                lent = Optional.empty();
                mayHaveUnusedFiles = true;
            }
            if (isInStep() && !hasDamage) {
                sweep();
            }
        });
    }

    /** Writes the files of a later list. After an outage that would be too much for the heap, so it may stop short. */
    private DayList folded(DayList list, long due) {
        Span span = store.log().span();
        List<Stored> entries = span.between(list.through(), due);
        long through =
                entries.isEmpty() ? due : Math.min(due, entries.getFirst().epoch() + identity.lingerEpochs());
        long firstDay = DayList.dayOf(through, settings) - DayWindow.MOST_DAYS;
        List<DayFile> files = new ArrayList<>(list.after(firstDay * DayWindow.DAY_MILLIS));
        if (!entries.isEmpty()) {
            files.clear();
            mayHaveUnusedFiles = true;
            for (int shard = 0; shard < Table.SHARDS; shard++) {
                int index = shard;
                files.addAll(store.table()
                        .withPool(memory -> scheduler.offload(() -> foldShard(
                                list,
                                index,
                                firstDay,
                                Closings.of(store, span, index, list.through(), through, memory)))));
            }
        }
        return new DayList(list.began(), through, files);
    }

    private DayList advance(DayList list, DayList next) {
        boolean wasQuiet =
                store.log().span().between(list.through(), next.through()).isEmpty();
        if (wasQuiet && stored.map(DayList::files).orElse(List.of()).equals(next.files())) {
            // The stored list still fits the log, so a quiet tally writes nothing.
            versions.add(new Version(next));
        } else {
            commit(next, true);
        }
        return next;
    }

    private List<DayFile> foldShard(DayList list, int shard, long firstDay, List<Closings> closings) {
        Set<Long> days = Stream.concat(
                        list.files().stream()
                                .filter(file -> file.shard() == shard)
                                .map(DayFile::day),
                        closings.stream().map(Closings::day))
                .filter(day -> day >= firstDay)
                .collect(Collectors.toCollection(TreeSet::new));
        List<DayFile> files = new ArrayList<>();
        for (long day : days) {
            Optional<DayFile> old = list.fileOf(day, shard);
            if (!Closings.concern(closings, day)) {
                old.ifPresent(files::add);
                continue;
            }
            byte[] rows = Closings.applyTo(rowsOf(list, day, shard), day, closings);
            if (rows.length > 0) {
                files.add(DayFile.of(day, shard, rows));
                if (!old.equals(Optional.of(files.getLast()))) {
                    save(files.getLast(), rows);
                }
            }
        }
        return files;
    }

    private void commit(DayList list, boolean isNewVersion) {
        scheduler.offload(() -> list.write(disk, identity));
        stored = Optional.of(list);
        mayHaveUnusedFiles = true;
        if (isNewVersion) {
            versions.add(new Version(list));
        }
    }

    /** An export stays at its epoch for hours, and goes on reading the list that was the newest for it. */
    private void dropVersions(long oldestExported) {
        for (int index = versions.size() - 2; index >= 0; index--) {
            Version old = versions.get(index);
            DayList next = versions.get(index + 1).list;
            boolean isExported = next.through() > oldestExported
                    && old.list.through() >= neededThrough()
                    && old.list.through() < next.through()
                    && old.list.began() == next.began();
            if (old.readers == 0 && !isExported) {
                versions.remove(index);
                mayHaveUnusedFiles |= !old.list.files().equals(next.files());
            }
        }
    }

    private void sweep() {
        long through = Math.min(heldAfter(), lent.map(DayList::through).orElse(Long.MAX_VALUE));
        if (mayHaveUnusedFiles) {
            Set<String> used = Stream.concat(
                            Stream.concat(stored.stream(), lent.stream()),
                            versions.stream().map(version -> version.list))
                    .flatMap(list -> list.files().stream())
                    .map(DayFile::name)
                    .collect(Collectors.toSet());
            folder.run(() -> scheduler.offload(() -> disk.list(identity.dayFolder()).stream()
                    .filter(name -> !name.equals(DayList.FILE) && !used.contains(name))
                    .forEach(name -> disk.delete(identity.dayPath(name)))));
            mayHaveUnusedFiles = false;
        }
        if (stored.map(DayList::files)
                .orElse(List.of())
                .equals(present().orElseThrow().files())) {
            sweptThrough = through;
        }
    }
}
