package dev.tercet.store;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.EpochBuffer;
import dev.tercet.feed.EpochLog;
import dev.tercet.feed.FeedSource;
import dev.tercet.feed.Gap;
import dev.tercet.feed.LogRepair;
import dev.tercet.feed.Patch;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** A replica's changes after {@link #start} and through {@link #through}: all on disk, and the newest in memory too. */
final class ChangeLog implements FeedSource {
    private static final String CUT = ".cut-";

    private final StoreTuning tuning;
    private final int chunkBytes;
    private final long recentBytes;
    private final long latestBytes;
    private final EpochLog log;
    private final LogRepair repair;
    private final EpochBuffer recent;
    /** Nothing is trimmed while any task reads or repairs the files. */
    private int users;

    /** Waits for the disk. The log starts wherever its first file does, so one that has lost that file is just shorter. */
    ChangeLog(Platform platform, PartShape shape, String folder) {
        tuning = platform.tuning().store();
        chunkBytes = platform.tuning().feed().chunkBytes;
        recentBytes = Math.min(tuning.recentBytes, platform.memoryBytes() / tuning.recentDivisor);
        latestBytes = Math.max(
                recentBytes, Math.min(tuning.latestBytes, platform.heap().heapBytes() / tuning.recentDivisor));
        long start = platform.scheduler().offload(() -> platform.disk().list(folder)).stream()
                .filter(name -> name.matches("\\d{1,18}(\\..+)?"))
                .mapToLong(name -> Long.parseLong(name.replaceFirst("\\..+", "")))
                .min()
                .orElse(shape.origin());
        log = new EpochLog(platform, folder, start, (int) shape.hash());
        repair = new LogRepair(platform, log);
        for (Patch rest = restSetAside(); rest.after() == log.through(); rest = restSetAside()) {
            log.append(rest.chunk());
        }
        if (log.through() > shape.origin() && log.through() < shape.firstEpoch()) {
            // The graph on which the cluster was founded has not changed since it arrived.
            log.append(Chunk.empty(shape.firstEpoch()));
            log.syncThrough(shape.firstEpoch());
        }
        recent = new EpochBuffer(platform, log.through());
    }

    /**
     * Cuts a log that is not open. The files from the epoch on are only set aside, and the next opening takes back their
     * records up to the first gap.
     */
    static void cut(Disk disk, String folder, long epoch) {
        List<String> names = disk.list(folder);
        List<Long> newestFirst = names.stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .sorted(Comparator.reverseOrder())
                .toList();
        for (long start : newestFirst) {
            int number = 1;
            while (names.contains(start + CUT + number)) {
                number++;
            }
            disk.rename(folder + "/" + start, folder + "/" + start + CUT + number);
            if (start <= epoch) {
                return;
            }
        }
    }

    long start() {
        return log.start();
    }

    long through() {
        return log.through();
    }

    long durable() {
        return log.durable();
    }

    long diskBytes() {
        return log.bytes();
    }

    long memoryBytes() {
        return recent.bytes();
    }

    List<Gap> gaps() {
        return log.gaps();
    }

    /** No gap is known after this epoch. */
    long unbrokenAfter() {
        List<Gap> gaps = log.gaps();
        return gaps.isEmpty() ? log.start() : gaps.getLast().through();
    }

    void append(Chunk chunk) {
        log.append(chunk);
        recent.append(chunk);
        recent.shrink(recentBytes, chunk.through() - tuning.latestEpochs);
        recent.shrink(latestBytes, chunk.through());
        recent.dropThrough(chunk.through() - tuning.recentEpochs);
    }

    /** Goes on after a later epoch, for a replica whose peers no longer have the ones in between. */
    void skipTo(long epoch) {
        try {
            log.skipTo(epoch);
        } finally {
            if (log.through() == epoch) {
                recent.dropThrough(epoch);
            }
        }
    }

    void sync() {
        log.sync();
    }

    /** @param epoch at most {@link #through} */
    void syncThrough(long epoch) {
        log.syncThrough(epoch);
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        if (after >= recent.start()) {
            try {
                return recent.read(after, tags, referencesFor);
            } catch (TercetException leftMemoryMeanwhile) {
                // An epoch that is too large for the memory leaves it before the reader that waited for it wakes.
            }
        }
        return using(() -> log.read(after, chunkBytes)).select(tags);
    }

    /** Visits the epochs in the range that hold something, oldest first. */
    void forEach(long after, long through, Consumer<List<Chunk.Item>> visitor) {
        if (through > through()) {
            throw new IllegalArgumentException("the change log does not reach epoch " + through);
        }
        for (long cursor = after; cursor < through; ) {
            Chunk chunk = read(cursor, Sections.ALL, NO_SITE);
            List<Chunk.Item> items = chunk.items().stream()
                    .filter(item -> item.epoch() <= through)
                    .toList();
            if (!items.isEmpty()) {
                visitor.accept(items);
            }
            cursor = chunk.through();
        }
    }

    /** What this node has of a gap in any replica's log. */
    Patch patch(Gap gap) {
        if (gap.after() >= recent.start() && gap.after() < recent.through()) {
            return Patch.of(gap, recent.read(gap.after(), Sections.ALL, NO_SITE));
        }
        Patch patch = using(() -> repair.patch(gap));
        return gap.after() < start() ? patch.or(Patch.askAgainAfter(start())) : patch;
    }

    void fillGaps(Function<Gap, Patch> source) {
        using(() -> {
            repair.fillGaps(source);
            return true;
        });
    }

    void verify(LongConsumer throttle) {
        using(() -> {
            log.verify(throttle);
            return true;
        });
    }

    /** The damaged files that repairs have replaced. */
    List<String> setAside() {
        return repair.setAside();
    }

    void deleteSetAside(List<String> names) {
        repair.delete(names);
    }

    /** Gives up the epochs through the given one, and any gaps among them. Their files stay until they are trimmed. */
    void forget(long epoch) {
        log.forget(epoch);
    }

    void trim(long epoch, long fileEpochs) {
        log.endFileBegunBefore(log.through() - fileEpochs);
        log.trim(epoch, () -> users == 0);
    }

    private Patch restSetAside() {
        return repair.setAside().isEmpty() ? Patch.NONE : repair.patch(new Gap(log.through(), Long.MAX_VALUE));
    }

    private <T> T using(Supplier<T> work) {
        users++;
        try {
            return work.get();
        } finally {
            users--;
        }
    }
}
