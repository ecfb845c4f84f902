package dev.tercet.tally;

import dev.tercet.model.TercetException;
import dev.tercet.model.offheap.Cells;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A tally's recent entries, on disk, with their {@link Headers} at hand. It serves as the redo log, as the history of
 * every subscriber, and as the input for surges. The operating system's cache keeps the newest part warm.
 *
 * <p>A new entry can be read at once, and is written with the next {@link #sync}, so T never waits for this disk. Until
 * then the graphs keep its credits.
 *
 * <p>{@link #scan} and {@link #cut} are for recovery, inside an offload. The rest is called by tasks, and only one
 * appends.
 */
final class ChangeLog implements AutoCloseable {
    static final String DRAFT = ".new";

    /** Whole files are dropped, so the log keeps up to a sixteenth more history than it must. */
    private static final int SEGMENTS_PER_HISTORY = 16;

    /** The pages of headers that stay on the heap. Together they hold the default history several times. */
    private static final int RECENT_PAGES = 16;

    /** A log has this many files only while T is frozen. Each stays open, so further ones end only when they are full. */
    private static final int MANY_SEGMENTS = 256;

    private final Scheduler scheduler;
    private final Disk disk;
    private final String folder;
    private final long segmentEpochs;
    private final long segmentBytes;
    private final long mostHeldBytes;
    private final int pageEntries;
    private final Pool memory;
    private final Mutex writer;
    private final List<Segment> segments = new ArrayList<>();
    private final Deque<Stored> held = new ArrayDeque<>();
    private final Deque<Cells> spareCells = new ArrayDeque<>();
    private long heldBytes;
    private Span span;

    /**
     * @param memory is for this log alone, and must outlast it
     * @param floor every entry is after this epoch
     */
    ChangeLog(Platform platform, Identity identity, Pool memory, long floor) {
        this.memory = memory;
        this.pageEntries = platform.tuning().tally().pageEntries;
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.folder = identity.tablePath(Store.LOG);
        this.segmentEpochs = Math.ceilDiv(identity.historyEpochs(), SEGMENTS_PER_HISTORY);
        this.segmentBytes = platform.tuning().tally().segmentBytes;
        this.mostHeldBytes = platform.tuning().tally().stepBytes;
        this.writer = new Mutex(scheduler);
        this.span = new Span(floor, pageEntries);
    }

    /** Reads the headers up to the first that is torn or out of sequence. Must be followed by {@link #cut}. */
    void scan() {
        for (String name : disk.list(folder)) {
            if (Segment.isName(name)) {
                segments.add(new Segment(disk, folder, Long.parseLong(name)));
                segments.getLast().open();
            } else if (name.endsWith(DRAFT)) {
                disk.delete(folder + "/" + name);
            }
        }
        for (Segment segment : segments) {
            for (long offset = 0, size = segment.file().size(); offset < size; ) {
                Entry entry = headerAt(segment, offset);
                if (entry != null && span.all().isEmpty()) {
                    span = new Span(entry.previous(), pageEntries);
                }
                if (entry == null || entry.previous() != span.lastEpoch() || offset + entry.bytes() > size) {
                    return;
                }
                span = span.plus(new Stored(entry, segment, offset));
                dueForShelf().ifPresent(page -> page.shelve(memory, spareCells));
                offset += entry.bytes();
            }
        }
    }

    /** Removes all that lies after the epoch's entry, and makes the rest durable. Whole entries are set aside. */
    void cut(long epoch) {
        span.between(span.floor(), epoch)
                .forEach(stored -> stored.segment().bytes =
                        stored.offset() + stored.entry().bytes());
        span = span.through(epoch);
        while (!segments.isEmpty() && segments.getLast().bytes == 0) {
            SetAside.end(disk, segments.getLast(), 0);
            drop(segments.removeLast());
        }
        // The oldest file may have been lost, and be empty now. The log then simply starts later.
        while (!segments.isEmpty() && segments.getFirst().bytes == 0) {
            drop(segments.removeFirst());
        }
        if (!segments.isEmpty()) {
            SetAside.end(disk, segments.getLast(), segments.getLast().bytes);
            segments.getLast().file().truncate(segments.getLast().bytes);
            segments.getLast().file().sync();
        }
    }

    Span span() {
        return span;
    }

    /** The epoch of the last entry that is in a file. */
    long written() {
        return held.isEmpty() ? span.lastEpoch() : held.getFirst().entry().previous();
    }

    /** The entries after the epoch that share a file with the first of them. */
    List<Stored> writtenInNextSegment(long after) {
        List<Stored> later = span.between(after, written());
        return later.stream()
                .takeWhile(stored -> stored.segment().equals(later.getFirst().segment()))
                .toList();
    }

    /** To be called before each entry is added, so that neither a slow or full disk nor a frozen T can fill the heap. */
    void makeRoom() {
        if (heldBytes >= mostHeldBytes) {
            write();
        }
        if (dueForShelf().isPresent()) {
            writer.run(() -> dueForShelf().ifPresent(page -> scheduler.offload(() -> page.shelve(memory, spareCells))));
        }
    }

    private Optional<Headers> dueForShelf() {
        int place = span.pages().size() - 1 - RECENT_PAGES;
        return place < 0
                ? Optional.empty()
                : Optional.of(span.pages().get(place)).filter(page -> !page.isShelved());
    }

    /** The header of a whole entry. Fails with CORRUPT unless that can be the next. */
    Entry next(byte[] bytes) {
        Entry entry = Entry.decode(bytes);
        requireNext(entry, last -> entry.continues(last, bytes));
        return entry;
    }

    private void requireNext(Entry entry, Predicate<Entry> continues) {
        boolean follows = span.all().isEmpty()
                ? entry.previous() == span.floor()
                : continues.test(span.all().getLast().entry());
        if (!follows) {
            throw Checksums.corrupt("the entry for epoch " + entry.epoch() + " does not follow from " + folder);
        }
    }

    /** It neither waits nor fails. */
    void add(Entry entry, byte[] bytes) {
        Segment last = segments.isEmpty() ? null : segments.getLast();
        if (last == null
                || last.bytes >= segmentBytes
                || (entry.epoch() - last.firstEpoch >= segmentEpochs && segments.size() < MANY_SEGMENTS)) {
            segments.add(new Segment(disk, folder, entry.epoch()));
        }
        Stored stored = new Stored(entry, segments.getLast(), segments.getLast().hold(bytes));
        held.add(stored);
        heldBytes += bytes.length;
        span = span.plus(stored);
    }

    /**
     * Writes the next entry, which is too large to be held, and which {@link #add(Stored)} must then add. Fails with CORRUPT
     * unless it can be the next. After DISK_FULL it may be called again.
     */
    Stored writeLarge(EntryBytes large) {
        Entry entry = large.entry();
        IntFunction<byte[]> checksumBefore = end -> large.bytes(end - Checksums.BYTES, Checksums.BYTES);
        requireNext(entry, last -> scheduler.offload(() -> entry.continues(last, checksumBefore)));
        makeRoom();
        sync();
        // It begins a file, so that no repair can replace that before it is added.
        Segment segment = new Segment(disk, folder, entry.epoch());
        try {
            scheduler.offload(() -> segment.write(large));
        } catch (TercetException e) {
            scheduler.offload(() -> drop(segment));
            throw e;
        }
        return new Stored(entry, segment, 0);
    }

    /** It neither waits nor fails. */
    void add(Stored written) {
        written.segment().bytes = written.entry().bytes();
        segments.add(written.segment());
        span = span.plus(written);
    }

    /** Writes the entries that are held. A file is synced before the next begins. After DISK_FULL it may be called again. */
    private void write() {
        writer.run(() -> {
            List<Stored> entries = List.copyOf(held);
            Stored lastWritten = span.atOrBefore(written());
            try {
                if (!entries.isEmpty()) {
                    scheduler.offload(() -> write(lastWritten, entries));
                }
            } finally {
                while (!held.isEmpty() && !held.getFirst().isHeld()) {
                    heldBytes -= held.removeFirst().entry().bytes();
                }
            }
        });
    }

    private static void write(@Nullable Stored lastWritten, List<Stored> entries) {
        Stored last = lastWritten;
        for (Stored stored : entries) {
            if (last != null && stored.offset() == 0) {
                last.segment().file().sync();
            }
            stored.segment().write(stored.offset());
            last = stored;
        }
    }

    /**
     * Replaces a pinned segment's file with one that has good copies of some damaged entries, and all the rest as it
     * was.
     *
     * @param replacements by epoch. Each appends its entry.
     */
    void rewrite(Segment segment, Map<Long, Consumer<Disk.File>> replacements) {
        writer.run(() -> rewrite(segment, writtenInNextSegment(segment.firstEpoch - 1), replacements));
    }

    private void rewrite(Segment segment, List<Stored> entries, Map<Long, Consumer<Disk.File>> replacements) {
        scheduler.offload(() -> {
            try (Disk.File draft = disk.open(segment.path + DRAFT)) {
                draft.truncate(0);
                for (Stored stored : entries) {
                    replacements
                            .getOrDefault(stored.epoch(), stored::appendAsItLies)
                            .accept(draft);
                }
                draft.sync();
                disk.rename(segment.path + DRAFT, segment.path);
            } catch (TercetException e) {
                disk.delete(segment.path + DRAFT);
                throw e;
            }
            segment.open();
        });
    }

    /** Returns the epoch through which the entries are now durable. */
    long sync() {
        write();
        long written = written();
        return reading(written - 1, pinned -> {
            Stored last = pinned.atOrBefore(written);
            if (last != null) {
                scheduler.offload(last.segment().file()::sync);
            }
            return written;
        });
    }

    /** Keeps the entries after the epoch readable, and any that are added, until the reader returns. */
    <T> T reading(long after, Function<Span, T> reader) {
        List<Stored> needed = span.between(Math.min(after, span.lastEpoch() - 1), span.lastEpoch());
        Segment first = needed.isEmpty() ? null : needed.getFirst().segment();
        if (first == null) {
            return reader.apply(span);
        }
        first.pins++;
        try {
            return reader.apply(span);
        } finally {
            first.pins--;
        }
    }

    /** The oldest segment's entries, if none is after the epoch and a newer segment has begun. Otherwise none. */
    List<Stored> expired(long through) {
        if (segments.size() < 2 || segments.get(1).bytes == 0 || segments.getFirst().pins > 0) {
            return List.of();
        }
        List<Stored> oldest = span.between(span.floor(), segments.get(1).firstEpoch - 1);
        return oldest.getLast().epoch() <= through ? oldest : List.of();
    }

    /** Drops what {@link #expired} returned before the last {@link #sync}, unless it has been pinned since. */
    void dropOldest(List<Stored> expired) {
        if (segments.getFirst().pins == 0) {
            Segment oldest = segments.removeFirst();
            List<Headers> pages = span.pages();
            span = span.after(expired.getLast().epoch());
            List<Headers> dropped = pages.subList(0, pages.size() - span.pages().size());
            scheduler.offload(() -> drop(oldest));
            if (!dropped.isEmpty()) {
                writer.run(() -> scheduler.offload(() -> dropped.forEach(page -> page.release(spareCells))));
            }
        }
    }

    @Override
    public void close() {
        segments.forEach(Segment::close);
    }

    private void drop(Segment segment) {
        segment.close();
        disk.delete(segment.path);
    }

    private static @Nullable Entry headerAt(Segment segment, long offset) {
        try {
            return Entry.decode(segment.file().read(offset, Entry.HEADER_BYTES));
        } catch (TercetException torn) {
            return null;
        }
    }
}
