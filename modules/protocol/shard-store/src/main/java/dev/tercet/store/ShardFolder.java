package dev.tercet.store;

import static dev.tercet.graph.PageReader.PAGE_BYTES;

import dev.tercet.graph.DamagedPageException;
import dev.tercet.graph.ShardFile;
import dev.tercet.graph.ShardWriter;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's shard files. Each shard has one <i>current</i> file, named {@code SHARD-EPOCH}. A new one is written as
 * a draft, with a suffix, and gets its name only once it has been synced and read back.
 *
 * <p>A shard without a file counts as empty at the origin. If its file was lost, that is still true, but of no use
 * unless the log goes back to the origin as well.
 */
final class ShardFolder {
    static final String REWRITE = ".new";
    static final String COPY = ".copy";
    static final String TAKE = ".take";
    static final String SALVAGE = ".salvage";
    static final String SPILL = ".spill";

    private static final Pattern NAME = Pattern.compile("(\\d{1,9})-(\\d{1,18})(\\..+)?");
    private static final int CHECK_PAGES = 256;

    private final Scheduler scheduler;
    private final Disk disk;
    private final DiskPages pages;
    private final PartShape shape;
    private final String path;
    private final Permits naming;
    private final TreeMap<Integer, StoredFile> current = new TreeMap<>();
    /** No longer current, but still open. */
    private final List<StoredFile> replaced = new ArrayList<>();
    /** The names of files that are neither current nor drafts. */
    private final TreeSet<String> leftovers = new TreeSet<>();

    /** Waits for the disk. Of several files for a shard, it takes the newest that the log reaches. */
    ShardFolder(Platform platform, DiskPages pages, PartShape shape, String path, long logged) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.pages = pages;
        this.shape = shape;
        this.path = path;
        this.naming = new Permits(scheduler, 1);
        scheduler.offload(() -> {
            List<String> names = disk.list(path);
            List<String> setAside = disk.list(LabelledDisk.SET_ASIDE + "/" + path);
            for (int shard : shape.shards()) {
                List<Long> epochs = epochsOf(names, shard, "");
                epochs.forEach(epoch -> leftovers.add(StoredFile.name(shard, epoch)));
                StoredFile file = (epochs.isEmpty() ? epochsOf(setAside, shard, "") : epochs)
                        .stream()
                                .max(Comparator.comparing((Long epoch) -> epoch <= logged)
                                        .thenComparing(Comparator.naturalOrder()))
                                .map(epoch -> open(shard, epoch, ""))
                                .orElseGet(() -> emptyAtOrigin(shard));
                leftovers.remove(file.name());
                current.put(shard, file);
                for (String suffix : List.of(REWRITE, TAKE, SALVAGE, SPILL)) {
                    epochsOf(names, shard, suffix).forEach(epoch -> disk.delete(path(shard, epoch, suffix)));
                }
            }
        });
    }

    StoredFile current(int shard) {
        return Objects.requireNonNull(current.get(shard), "the shard is of another part");
    }

    Collection<StoredFile> all() {
        return current.values();
    }

    /** The current file with this content, or one that was replaced and is still open. */
    Optional<StoredFile> find(int shard, long epoch) {
        return Stream.concat(current.values().stream(), replaced.reversed().stream())
                .filter(file -> file.shard == shard && file.epoch == epoch && file.isSource())
                .findFirst();
    }

    long bytes() {
        return current.values().stream().mapToLong(StoredFile::bytes).sum();
    }

    long oldestEpoch() {
        return current.values().stream().mapToLong(file -> file.epoch).min().orElseThrow();
    }

    String path(int shard, long epoch, String suffix) {
        return path + "/" + StoredFile.name(shard, epoch) + suffix;
    }

    /** As they are on the disk, unchecked. */
    byte[] read(StoredFile file, int firstPage, int count) {
        return file.using(() -> scheduler.offload(() -> pages.read(file.handle, firstPage, count)));
    }

    /** Reads the whole file from the device, and says whether every page is intact. */
    boolean check(StoredFile file, LongConsumer throttle) {
        return !file.isOnDisk() || !file.isDamaged && file.using(() -> readsBack(file, throttle));
    }

    /** Whether a restart would find the file. Its open handle notices neither a lost name nor a damaged label. */
    boolean wouldOpen(StoredFile file) {
        return naming.get(() -> !file.isOnDisk()
                || !current(file.shard).equals(file)
                || scheduler.offload(() -> {
                    try (Disk.File afresh = disk.open(path(file.shard, file.epoch, ""))) {
                        return afresh.size() == file.bytes();
                    }
                }));
    }

    /**
     * Makes a synced draft the shard's current file, if that is still {@code old}. The old file becomes a leftover.
     *
     * @return the new file, or nothing if the draft came too late
     * @throws TercetException CORRUPT if the draft does not read back
     */
    Optional<StoredFile> place(StoredFile old, long epoch, String suffix) {
        return place(old, epoch, suffix, _ -> true);
    }

    /** The same for a draft whose content has yet to be accepted. */
    Optional<StoredFile> place(StoredFile old, long epoch, String suffix, Predicate<StoredFile> isAccepted) {
        StoredFile draft = scheduler.offload(() -> open(old.shard, epoch, suffix));
        try {
            if (!check(draft, _ -> {})) {
                throw new TercetException(ErrorCode.CORRUPT, path(old.shard, epoch, suffix) + " does not read back");
            }
            if (!isAccepted.test(draft)) {
                throw new TercetException(ErrorCode.CORRUPT, path(old.shard, epoch, suffix) + " does not fit the log");
            }
            return naming.get(() -> {
                if (!current(old.shard).equals(old)) {
                    return Optional.empty();
                }
                scheduler.offload(() -> disk.rename(path(old.shard, epoch, suffix), path(old.shard, epoch, "")));
                makeCurrent(draft);
                return Optional.of(draft);
            });
        } finally {
            if (!current(old.shard).equals(draft)) {
                scheduler.offload(() -> pages.close(draft.handle));
            }
        }
    }

    /** Opens a finished spill for one user. It never becomes current, and is no source for a copy or a repair. */
    StoredFile openSpilled(int shard, long epoch) {
        StoredFile file = scheduler.offload(() -> open(shard, epoch, SPILL));
        file.users++;
        file.isWrong = true;
        replaced.add(file);
        return file;
    }

    /** For a shard that is to be built again from a log that goes back to the origin. */
    void startFromOrigin(StoredFile old) {
        StoredFile empty = scheduler.offload(() -> emptyAtOrigin(old.shard));
        naming.run(() -> {
            if (current(old.shard).equals(old)) {
                makeCurrent(empty);
            }
        });
    }

    List<String> leftovers() {
        return List.copyOf(leftovers);
    }

    /** Does nothing if a file of that name has become current again. */
    void deleteLeftover(String name) {
        naming.run(() -> {
            if (leftovers.contains(name)) {
                scheduler.offload(() -> disk.delete(path + "/" + name));
                leftovers.remove(name);
            }
        });
    }

    /** Deletes the shard's drafts with the suffix, except those of the given epochs. */
    void deleteDrafts(int shard, String suffix, Collection<Long> keptEpochs) {
        scheduler.offload(() -> epochsOf(disk.list(path), shard, suffix).stream()
                .filter(epoch -> !keptEpochs.contains(epoch))
                .forEach(epoch -> disk.delete(path(shard, epoch, suffix))));
    }

    /** For a replica that lacks nothing. A copy is left unfinished when a repair of the log makes it needless. */
    void deleteCopies() {
        shape.shards().forEach(shard -> deleteDrafts(shard, COPY, List.of()));
    }

    /** A deleted file's room on the disk is free only once it is closed. */
    void closeUnused() {
        for (StoredFile file : List.copyOf(replaced)) {
            if (file.users == 0 && file.wantedUntilMillis < scheduler.monotonicMillis() && replaced.remove(file)) {
                scheduler.offload(() -> pages.close(file.handle));
            }
        }
    }

    private void makeCurrent(StoredFile file) {
        StoredFile old = current(file.shard);
        current.put(file.shard, file);
        if (old.isOnDisk()) {
            replaced.add(old);
            leftovers.add(old.name());
        }
        if (file.isOnDisk()) {
            leftovers.remove(file.name());
        }
    }

    private boolean readsBack(StoredFile file, LongConsumer throttle) {
        scheduler.offload(() -> pages.file(file.handle).dropCache());
        for (int from = 0; from < file.pages; from += CHECK_PAGES) {
            int first = from;
            int count = Math.min(CHECK_PAGES, file.pages - from);
            if (!scheduler.offload(
                    () -> file.content().scrub(pages, first, first + count).isEmpty())) {
                return false;
            }
            throttle.accept((long) count * PAGE_BYTES);
        }
        return true;
    }

    /** A file that is not what its name says, such as that of another duty, counts as damaged. */
    private StoredFile open(int shard, long epoch, String suffix) {
        int handle = pages.open(path(shard, epoch, suffix));
        long bytes = pages.file(handle).size();
        if (bytes == 0 && suffix.isEmpty()) {
            String aside = LabelledDisk.SET_ASIDE + "/" + path(shard, epoch, "");
            List<String> unlabelled = disk.list(aside);
            if (!unlabelled.isEmpty()) {
                // It counts as damaged, but its pages can still mend it, or another replica's.
                pages.close(handle);
                int raw = pages.openUnlabelled(aside + "/" + unlabelled.getLast());
                int count = (int) Math.max(0, pages.file(raw).size() / PAGE_BYTES - 1);
                return new StoredFile(shard, epoch, raw, count, null);
            }
        }
        ShardFile content = readContent(handle, bytes, shard);
        return content != null && content.identity().equals(shape.identity(shard, epoch))
                ? new StoredFile(shard, epoch, handle, content.pages(), content)
                : new StoredFile(shard, epoch, handle, (int) (bytes / PAGE_BYTES), null);
    }

    private @Nullable ShardFile readContent(int handle, long bytes, int shard) {
        try {
            return ShardFile.open(pages, handle, bytes, shape.sharding(), shard);
        } catch (DamagedPageException damage) {
            return null;
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return null;
        }
    }

    /** Such a file is only a trailer, which is never read again. */
    private StoredFile emptyAtOrigin(int shard) {
        List<byte[]> written = new ArrayList<>();
        new ShardWriter(shape.identity(shard, shape.origin()), written::add).finish();
        ShardFile content = ShardFile.open(
                batch -> batch.forEach(read -> read.into().copyFrom(MemorySegment.ofArray(written.get(read.page())))),
                StoredFile.NO_HANDLE,
                (long) written.size() * PAGE_BYTES,
                shape.sharding(),
                shard);
        return new StoredFile(shard, shape.origin(), StoredFile.NO_HANDLE, 0, content);
    }

    private static List<Long> epochsOf(List<String> names, int shard, String suffix) {
        return names.stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .filter(name -> Integer.parseInt(name.group(1)) == shard
                        && Objects.requireNonNullElse(name.group(3), "").equals(suffix))
                .map(name -> Long.valueOf(name.group(2)))
                .toList();
    }
}
