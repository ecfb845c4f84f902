package dev.tercet.feed;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Signal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * The epochs after {@link #start} and through {@link #through}, in checksummed files on this node's disk.
 *
 * <p>One task appends, while any others read, sync and trim; all of these may wait. A file is named for the epoch that
 * the one before it ends with, and that one is synced first, so only the last can be torn.
 *
 * <p>Damage costs only the records that it touches. They become {@link #gaps}, where reads fail with CORRUPT until a
 * {@link LogRepair} has filled them. The log itself never overwrites or deletes damaged bytes.
 */
public final class EpochLog {
    private static final int MARK_EVERY_EPOCHS = 10;

    private final LogFolder folder;
    private final long segmentBytes;
    private final int cachedIndexes;
    private final TreeSet<Long> segments = new TreeSet<>();
    private final LinkedHashMap<Long, LogSegment> intact = new LinkedHashMap<>();
    /** Never the last file, so that a repair can rewrite them while appends go on. */
    private final TreeMap<Long, LogSegment> damaged = new TreeMap<>();

    private final TreeMap<Long, Long> closedBytes = new TreeMap<>();
    private final Signal gapsChanged;
    private final Signal tailFreed;
    private LogSegment tail;
    private boolean isTailBusy;
    private long through;
    private long durable;
    private int replacements;
    private long forgotten;

    /** For a log that is never repaired. */
    public EpochLog(Platform platform, String path, long start) {
        this(platform, path, start, 0);
    }

    /**
     * Reads only the last file. The log starts after the given epoch, so missing first files are a gap.
     *
     * @param salt the same for all replicas of this log, and different for all other logs
     */
    public EpochLog(Platform platform, String path, long start, int salt) {
        this.folder = new LogFolder(platform.scheduler(), platform.disk(), path, new LogRecords(salt));
        this.segmentBytes = platform.tuning().feed().logFileBytes;
        this.cachedIndexes = platform.tuning().feed().cachedLogIndexes;
        this.gapsChanged = new Signal(platform.scheduler());
        this.tailFreed = new Signal(platform.scheduler());
        folder.list().stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .forEach(segments::add);
        segments.add(start);
        tail = scan(segments.last(), _ -> {});
        folder.sync(name(tail.start()));
        through = tail.through();
        durable = through;
        if (!tail.gaps(through).isEmpty()) {
            startNewFile();
        }
    }

    public long start() {
        return Math.max(forgotten, segments.first());
    }

    /** Of the files that it has read or written since it was opened. */
    public long bytes() {
        return tail.bytes()
                + closedBytes.values().stream().mapToLong(Long::longValue).sum();
    }

    public long through() {
        return through;
    }

    /** The log is on disk through this epoch, with no known gap. */
    public long durable() {
        return damaged.isEmpty() ? durable : Math.min(durable, gaps().getFirst().after());
    }

    /** Those found so far, oldest first. */
    public List<Gap> gaps() {
        return damaged.values().stream()
                .flatMap(segment -> gapsIn(segment).stream())
                .toList();
    }

    /** After a failure, such as DISK_FULL, the same chunk may be appended again. */
    public void append(Chunk chunk) {
        if (chunk.through() < through
                || !chunk.items().isEmpty() && chunk.items().getFirst().epoch() <= through) {
            throw new IllegalStateException(folder + " already reaches epoch " + through);
        }
        withTail(() -> {
            if (tail.bytes() >= segmentBytes) {
                startNewFile();
            }
            // Empty epochs at the end get a record only now and then, so that an idle log hardly grows.
            long lastHeld = chunk.items().isEmpty()
                    ? tail.through()
                    : chunk.items().getLast().epoch();
            long written = chunk.through() >= lastHeld + MARK_EVERY_EPOCHS ? chunk.through() : lastHeld;
            if (written > tail.through()) {
                tail.append(tail.through(), new Chunk(written, chunk.items()));
            }
            through = chunk.through();
        });
    }

    /** Moves {@link #durable} up to {@link #through}, less a few empty epochs. */
    public void sync() {
        long target = tail.through();
        if (target > durable) {
            folder.sync(name(tail.start()));
            durable = Math.max(durable, target);
        }
    }

    /** Makes an epoch durable that the log has reached, even an empty one at its end. */
    public void syncThrough(long epoch) {
        withTail(() -> {
            if (tail.through() < epoch) {
                tail.append(tail.through(), Chunk.empty(through));
            }
        });
        if (durable < epoch) {
            sync();
        }
    }

    /** Goes on after a later epoch, and {@link #forget forgets} all before it. */
    public void skipTo(long epoch) {
        withTail(() -> {
            sync();
            folder.sync(name(epoch));
            LogSegment closed = tail;
            tail = new LogSegment(folder, name(epoch), epoch);
            segments.add(epoch);
            through = epoch;
            durable = epoch;
            forget(epoch);
            remember(closed);
        });
    }

    /** Moves the start, until the log is opened again. Gaps before it no longer count. No file is deleted. */
    public void forget(long epoch) {
        forgotten = Math.max(forgotten, epoch);
        damaged.values().removeIf(segment -> gapsIn(segment).isEmpty());
        gapsChanged.fire();
    }

    /** Starts a new file if the last one began before the epoch, so that even a log that hardly grows can be trimmed. */
    public void endFileBegunBefore(long epoch) {
        if (tail.start() < epoch) {
            withTail(this::startNewFile);
        }
    }

    /** The next epochs, ending with the one that takes them past {@code maxBytes}. Does not wait for new ones. */
    public Chunk read(long after, int maxBytes) {
        if (after < start()) {
            throw new TercetException(ErrorCode.TRIMMED, folder + " starts after epoch " + start());
        }
        if (after >= tail.through()) {
            return Chunk.empty(Math.max(after, through));
        }
        Long nextFile = segments.higher(after);
        Chunk chunk = read(segment(segments.floor(after)), after, maxBytes);
        // An append that was cancelled just before its file ended has left records there which the log never counted.
        return nextFile == null
                ? chunk
                : Patch.of(new Gap(after, nextFile), chunk).chunk();
    }

    /** Deletes whole files that hold nothing after the epoch. Skips its turn while files are in use. */
    public void trim(long epoch) {
        trim(epoch, () -> true);
    }

    /** @param isAllowed is asked before each file */
    public void trim(long epoch, BooleanSupplier isAllowed) {
        while (isAllowed.getAsBoolean()
                && !folder.isInUse()
                && segments.size() > 1
                && segments.higher(segments.first()) <= epoch) {
            long oldest = segments.removeFirst();
            closedBytes.remove(oldest);
            intact.remove(oldest);
            damaged.remove(oldest);
            folder.delete(name(oldest));
        }
    }

    /** Reads every file from the device, and adds what is damaged to the {@link #gaps}. Not for a log that is being trimmed. */
    public void verify(LongConsumer throttle) {
        for (long start : List.copyOf(segments)) {
            folder.dropCache(name(start));
            if (start != tail.start()) {
                reindex(start, throttle);
                continue;
            }
            LogSegment open = tail;
            long end = open.through();
            if (end > start && !scan(start, throttle).gaps(end).isEmpty()) {
                findGaps(open);
            }
        }
    }

    Chunk read(LogSegment segment, long after, int maxBytes) {
        try {
            return segment.read(after, maxBytes);
        } catch (TercetException e) {
            if (e.code() == ErrorCode.CORRUPT && segment.resumesAfter(after) == after) {
                findGaps(segment);
            }
            throw e;
        }
    }

    LogFolder folder() {
        return folder;
    }

    Signal gapsChanged() {
        return gapsChanged;
    }

    List<LogSegment> damagedSegments() {
        return List.copyOf(damaged.values());
    }

    /** Where the next file after the one with this start begins; or the start itself, if there is no later file. */
    long endOfFile(long start) {
        return start < tail.start() ? segments.higher(start) : start;
    }

    List<Gap> gapsIn(LogSegment closed) {
        return closed.gaps(segments.higher(closed.start())).stream()
                .filter(gap -> gap.through() > forgotten)
                .toList();
    }

    /** Puts a synced copy in the place of a file that is not the last, and keeps that file under another name. */
    void replace(long start, String copy, String keptAs) {
        // With a later file on disk, a crash between the two renames leaves a gap instead of a shorter log.
        folder.sync(name(segments.higher(start)));
        folder.replace(name(start), copy, keptAs);
        replacements++;
        reindex(start, _ -> {});
    }

    private void findGaps(LogSegment suspect) {
        if (suspect == tail) {
            withTail(() -> {
                if (suspect == tail) {
                    startNewFile();
                }
            });
        }
        reindex(suspect.start(), _ -> {});
    }

    private LogSegment segment(long start) {
        LogSegment known = start == tail.start() ? tail : damaged.getOrDefault(start, intact.get(start));
        return known != null ? known : reindex(start, _ -> {});
    }

    private LogSegment reindex(long start, LongConsumer throttle) {
        while (true) {
            int replacedBefore = replacements;
            LogSegment segment = scan(start, throttle);
            if (replacements == replacedBefore) {
                remember(segment);
                return segment;
            }
        }
    }

    private LogSegment scan(long start, LongConsumer throttle) {
        return LogSegment.scan(folder, name(start), start, throttle);
    }

    private void remember(LogSegment closed) {
        closedBytes.put(closed.start(), closed.bytes());
        if (!gapsIn(closed).isEmpty()) {
            intact.remove(closed.start());
            damaged.put(closed.start(), closed);
        } else {
            damaged.remove(closed.start());
            intact.put(closed.start(), closed);
            if (intact.size() > cachedIndexes) {
                intact.pollFirstEntry();
            }
        }
        gapsChanged.fire();
    }

    private void startNewFile() {
        LogSegment closed = tail;
        if (closed.through() > closed.start()) {
            sync();
            tail = new LogSegment(folder, name(closed.through()), closed.through());
            segments.add(tail.start());
            remember(closed);
        }
    }

    private void withTail(Runnable change) {
        tailFreed.await(() -> !isTailBusy);
        isTailBusy = true;
        try {
            change.run();
        } finally {
            isTailBusy = false;
            tailFreed.fire();
        }
    }

    private static String name(long start) {
        return Long.toString(start);
    }
}
