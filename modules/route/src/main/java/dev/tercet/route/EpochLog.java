package dev.tercet.route;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Disk;
import dev.tercet.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The epochs after {@link #start} and through {@link #through}, in checksummed files on this node's disk.
 *
 * <p>One task appends, while any others read, sync and trim; all of these may wait. A file is named for the epoch that
 * the one before it ends with, and that one is synced first, so only the last can be torn. Damage shows as CORRUPT when
 * it is read.
 */
public final class EpochLog {
    private static final long SEGMENT_BYTES = 64 << 20;
    private static final int SEGMENT_RECORDS = 4096;
    private static final int CACHED_INDEXES = 8;
    private static final int MARK_EVERY_EPOCHS = 10;

    private final Scheduler scheduler;
    private final Disk disk;
    private final String folder;
    private final TreeSet<Long> segments = new TreeSet<>();
    private final LinkedHashMap<Long, List<LogSegment.Place>> indexes = new LinkedHashMap<>();
    private List<LogSegment.Place> tail;
    private long through;
    private long durable;
    private int openFiles;

    /** Reads what the folder holds. A new log starts after {@code startIfNew}. */
    public EpochLog(Scheduler scheduler, Disk disk, String folder, long startIfNew) {
        this.scheduler = scheduler;
        this.disk = disk;
        this.folder = folder;
        scheduler.offload(() -> disk.list(folder)).stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .forEach(segments::add);
        if (segments.isEmpty()) {
            segments.add(startIfNew);
        }
        tail = withFile(segments.last(), file -> {
            List<LogSegment.Place> places = LogSegment.scan(file, true);
            file.sync();
            return places;
        });
        through = written();
        durable = through;
    }

    public long start() {
        return segments.first();
    }

    public long through() {
        return through;
    }

    public long durable() {
        return durable;
    }

    /** After a failure, such as DISK_FULL, the same chunk may be appended again. */
    public void append(Chunk chunk) {
        if (chunk.through() < through
                || !chunk.items().isEmpty() && chunk.items().getFirst().epoch() <= through) {
            throw new IllegalStateException(folder + " already reaches epoch " + through);
        }
        if (tail.size() >= SEGMENT_RECORDS || LogSegment.end(tail) >= SEGMENT_BYTES) {
            sync();
            remember(segments.last(), tail);
            segments.add(written());
            tail = new ArrayList<>();
        }
        List<Chunk.Item> records = new ArrayList<>(chunk.items());
        if (chunk.through()
                >= (records.isEmpty() ? written() : records.getLast().epoch()) + MARK_EVERY_EPOCHS) {
            records.add(new Chunk.Item(chunk.through(), new byte[0]));
        }
        if (!records.isEmpty()) {
            long end = LogSegment.end(tail);
            tail.addAll(withFile(segments.last(), file -> LogSegment.write(file, end, records)));
        }
        through = chunk.through();
    }

    /** Moves {@link #durable} up to {@link #through}, less a few empty epochs. */
    public void sync() {
        long target = written();
        if (target > durable) {
            withFile(segments.last(), file -> {
                file.sync();
                return null;
            });
            durable = Math.max(durable, target);
        }
    }

    /** The next epochs, ending with the one that takes them past {@code maxBytes}. Does not wait for new ones. */
    public Chunk read(long after, int maxBytes) {
        if (after < start()) {
            throw new TercetException(ErrorCode.TRIMMED, folder + " starts after epoch " + start());
        }
        if (after >= written()) {
            return Chunk.empty(Math.max(after, through));
        }
        long segment = segments.floor(after);
        List<LogSegment.Place> index = index(segment);
        int found = Collections.binarySearch(
                index, new LogSegment.Place(after, 0, 0), Comparator.comparingLong(LogSegment.Place::epoch));
        int from = found >= 0 ? found + 1 : -found - 1;
        int to = from + 1;
        while (to < index.size() && index.get(to).offset() - index.get(from).offset() < maxBytes) {
            to++;
        }
        List<LogSegment.Place> places = List.copyOf(index.subList(from, to));
        return new Chunk(
                places.getLast().epoch(), withFile(segment, file -> LogSegment.read(file, path(segment), places)));
    }

    /** Deletes whole files that hold nothing after the epoch. Skips its turn while files are in use. */
    public void trim(long epoch) {
        while (openFiles == 0 && segments.size() > 1 && segments.higher(start()) <= epoch) {
            long oldest = segments.removeFirst();
            indexes.remove(oldest);
            scheduler.offload(() -> disk.delete(path(oldest)));
        }
    }

    private List<LogSegment.Place> index(long segment) {
        if (segment == segments.last()) {
            return tail;
        }
        List<LogSegment.Place> index = indexes.get(segment);
        if (index == null) {
            long last = segments.higher(segment);
            index = withFile(segment, file -> LogSegment.scan(file, false));
            if (index.isEmpty() || index.getLast().epoch() != last) {
                throw new TercetException(ErrorCode.CORRUPT, path(segment) + " does not end with epoch " + last);
            }
            remember(segment, index);
        }
        return index;
    }

    private void remember(long segment, List<LogSegment.Place> index) {
        indexes.put(segment, index);
        if (indexes.size() > CACHED_INDEXES) {
            indexes.pollFirstEntry();
        }
    }

    private long written() {
        return tail.isEmpty() ? segments.last() : tail.getLast().epoch();
    }

    private <T> T withFile(long segment, Function<Disk.File, T> work) {
        openFiles++;
        try {
            return scheduler.offload(() -> {
                try (Disk.File file = disk.open(path(segment))) {
                    return work.apply(file);
                }
            });
        } finally {
            openFiles--;
        }
    }

    private String path(long segment) {
        return folder + "/" + segment;
    }
}
