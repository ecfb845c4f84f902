package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads confirmed records in order. A record that a crash left without its last parts is skipped. */
public final class LogReader {
    private final Platform platform;
    private final Bookies bookies;
    private final Catalog catalog;
    private final Supplier<Segment> open;
    private final long fromMark;
    private final long firstAheadBytes;
    /** The short segments that come next, by their numbers. All their entries have been asked for. */
    private final NavigableMap<Long, SegmentReader> prefetched = new TreeMap<>();

    private final List<Entry> parts = new ArrayList<>();
    private @Nullable SegmentReader reader;
    private long number;
    private long entryId;
    /** Whether it has passed the entries before its first mark. */
    private boolean hasArrived;

    /**
     * @param open the last segment, as far as it may be read
     * @param firstAheadBytes how much of a segment it asks for before any reply has come
     */
    LogReader(
            Platform platform,
            Bookies bookies,
            Catalog catalog,
            Supplier<Segment> open,
            long fromMark,
            long firstAheadBytes) {
        this.platform = platform;
        this.bookies = bookies;
        this.catalog = catalog;
        this.open = open;
        this.fromMark = fromMark;
        this.firstAheadBytes = firstAheadBytes;
        number = catalog.closed().values().stream()
                .filter(segment -> segment.mark() >= fromMark)
                .findFirst()
                .orElse(open.get())
                .number();
    }

    /**
     * The next record, or null if none is confirmed yet. Fails with TRIMMED if trimming has overtaken the reader, with NOT_FOUND if all
     * its bookies have lost the record, and otherwise if no copy can be read just now; it may then be called again.
     */
    public @Nullable LogRecord next() {
        for (Segment segment = locate(); segment != null; segment = locate()) {
            if (reader == null || reader.ledger() != segment.ledger()) {
                if (segment.nodes().stream().allMatch(bookies::isDown)
                        && !segment.nodes().stream().allMatch(bookies::isGone)) {
                    throw new TercetException(ErrorCode.NOT_READY, segment.nodes() + " hold the records, and are down");
                }
                SegmentReader ready = prefetched.remove(segment.number());
                reader = ready != null && ready.ledger() == segment.ledger() ? ready : readerOf(segment);
                prefetchAfter(segment);
            }
            Entry entry;
            try {
                if (entryId == 0) {
                    entryId = fromMark > catalog.trimmed().mark() ? reader.seek(fromMark, segment.last()) : 1;
                }
                entry = readPastUnwantedLosses(reader, segment);
            } catch (TercetException failed) {
                if (catalog.lists(segment.ledger())) {
                    throw failed;
                }
                // A repair or a trim has deleted the ledger meanwhile, so the failure says nothing about the record.
                continue;
            }
            entryId++;
            if (entry.isOpening()) {
                continue;
            }
            if (entry.part() != parts.size() || (!parts.isEmpty() && !entry.follows(parts.getLast()))) {
                parts.clear();
            }
            hasArrived |= entry.mark() >= fromMark;
            if (entry.part() == parts.size() && entry.mark() >= fromMark) {
                parts.add(entry);
                if (entry.endsRecord()) {
                    byte[] record = Entry.join(parts);
                    parts.clear();
                    return new LogRecord(entry.mark(), record, LogRecord.Place.of(segment, entryId - 1, entry.parts()));
                }
            }
        }
        return null;
    }

    private Entry readPastUnwantedLosses(SegmentReader entries, Segment segment) {
        try {
            return entries.read(entryId, segment.last());
        } catch (TercetException failed) {
            if (failed.code() != ErrorCode.NOT_FOUND
                    || hasArrived
                    || catalog.before(segment).mark() >= fromMark) {
                throw failed;
            }
            entryId = entries.skipLost(entryId, fromMark, segment.last()).orElseThrow(() -> failed);
            return entries.read(entryId, segment.last());
        }
    }

    /** Gives up the rest of the segment whose next record is lost, and returns the last mark in it. */
    public long skipSegment() {
        parts.clear();
        entryId = current().last() + 1;
        return current().mark();
    }

    /** That of the segment which holds the next record. It is positive. */
    public long segmentNumber() {
        return number;
    }

    /** The last mark in that segment. */
    public long segmentMark() {
        return current().mark();
    }

    /** The nodes that hold the next record, or did. */
    public List<String> nodes() {
        return current().nodes();
    }

    /** Those that are down and may return, of the nodes that hold the next record. */
    public List<String> absentNodes() {
        return current().nodes().stream()
                .filter(node -> !bookies.isReachable(node) && !bookies.isGone(node))
                .toList();
    }

    private SegmentReader readerOf(Segment segment) {
        return new SegmentReader(platform, bookies, catalog, segment, firstAheadBytes, Long.MAX_VALUE);
    }

    /** A log that has moved often has many short segments, each of which would otherwise cost a round trip. */
    private void prefetchAfter(Segment present) {
        prefetched.headMap(present.number()).clear();
        long bytes = 0;
        long entries = 0;
        for (Segment later : catalog.closed().tailMap(present.number(), false).values()) {
            bytes += catalog.bytesOf(later);
            entries += later.last();
            if (bytes > platform.tuning().log().gentleCopyBytes || entries > SegmentReader.MAX_READ_AHEAD) {
                return;
            }
            prefetched.computeIfAbsent(later.number(), _ -> readerOf(later)).prefetch(later.last());
        }
    }

    private Segment current() {
        return catalog.closed().getOrDefault(number, open.get());
    }

    /** The segment that holds the next entry, or null at the end of the log. */
    private @Nullable Segment locate() {
        while (true) {
            if (number <= catalog.trimmed().number()) {
                throw new TercetException(
                        ErrorCode.TRIMMED,
                        "the log is trimmed through mark " + catalog.trimmed().mark());
            }
            Map.Entry<Long, Segment> closed = catalog.closed().ceilingEntry(number);
            Segment segment = closed == null ? open.get() : closed.getValue();
            if (segment.number() != number) {
                number = segment.number();
                entryId = 1;
            }
            if (Math.max(entryId, 1) <= segment.last()) {
                return segment;
            } else if (closed == null) {
                return null;
            }
            number++;
            entryId = 1;
        }
    }
}
