package dev.tercet.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Signal;
import dev.tercet.platform.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A log's document in the registry, as its writer wants it to be.
 *
 * <p>Every write is a compare-and-set of the whole state, signed with a token that only this writer has. So a write
 * whose outcome is unknown is simply made again: if it lands late, either it comes first, and is recognised by its
 * token, or its version is stale.
 */
final class Catalog {
    private static final int FORMAT = 1;

    /**
     * @param trimmed the last segment that was trimmed away
     * @param open the segment being written and, while the writer moves, the next one; both as they were when empty
     * @param garbage ledgers that no segment needs any more
     * @param excusedMark records through this mark may be missing, and a takeover has accepted that
     * @param areBegun the open ledgers had an entry before they were listed, which earlier releases did not see to
     * @param losses those that were accepted, of which earlier releases kept only the excused mark
     */
    record Document(
            int format,
            long term,
            long token,
            Segment trimmed,
            List<Segment> closed,
            List<Segment> open,
            List<Long> garbage,
            long excusedMark,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean areBegun,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Loss> losses) {
        Document {
            losses = Objects.requireNonNullElse(losses, List.of());
        }
    }

    private final Platform platform;
    private final String key;
    private final long storedTerm;
    private final long term;
    private final long token;
    private final Signal idle;
    private final TreeMap<Long, Segment> closed = new TreeMap<>();
    private final List<Long> garbage;
    private final List<Loss> losses;
    private List<Segment> open;
    private Segment trimmed;
    private long deletedMark = ReplicatedLog.NO_MARK;
    private long excusedMark;
    private boolean areBegun;
    private int version;
    private boolean saving;

    /**
     * Reads the document. The first {@link #save} claims it, unless somebody has changed it in between.
     *
     * @param afterTerm this writer's term is higher than both that and the document's
     */
    Catalog(Platform platform, String key, long afterTerm) {
        this.platform = platform;
        this.key = key;
        this.idle = new Signal(platform.scheduler());
        Registry.Document stored =
                platform.scheduler().await(platform.registry().read(key));
        Document document = decode(stored);
        version = stored.version();
        storedTerm = document.term();
        term = Math.max(storedTerm, afterTerm) + 1;
        token = platform.scheduler().random().nextLong();
        trimmed = document.trimmed();
        document.closed().forEach(segment -> closed.put(segment.number(), segment));
        open = document.open();
        excusedMark = document.excusedMark();
        areBegun = document.areBegun();
        losses = new ArrayList<>(document.losses());
        garbage = new ArrayList<>(document.garbage());
    }

    private Document decode(Registry.Document stored) {
        if (stored.version() == Registry.ABSENT) {
            return new Document(
                    FORMAT,
                    0,
                    0,
                    Segment.ORIGIN,
                    List.of(),
                    List.of(),
                    List.of(),
                    ReplicatedLog.NO_MARK,
                    false,
                    List.of());
        }
        Document document = Wire.decode(stored.bytes(), Document.class);
        if (document.format() != FORMAT) {
            throw new TercetException(ErrorCode.CORRUPT, key + " has format " + document.format() + ", not " + FORMAT);
        }
        return document;
    }

    long term() {
        return term;
    }

    /** That of the writer whose document was read. */
    long storedTerm() {
        return storedTerm;
    }

    Ledgers.Author author() {
        return new Ledgers.Author(key, term);
    }

    Segment trimmed() {
        return trimmed;
    }

    long deletedMark() {
        return deletedMark;
    }

    long excusedMark() {
        return excusedMark;
    }

    List<Loss> losses() {
        return List.copyOf(losses);
    }

    void note(Loss loss) {
        losses.add(loss);
    }

    void excuseThrough(long mark) {
        excusedMark = Math.max(excusedMark, mark);
    }

    List<Segment> open() {
        return open;
    }

    /** By number. None is empty. */
    NavigableMap<Long, Segment> closed() {
        return Collections.unmodifiableNavigableMap(closed);
    }

    boolean lists(long ledger) {
        return Stream.concat(closed.values().stream(), open.stream()).anyMatch(segment -> segment.ledger() == ledger);
    }

    long bytesOf(Segment segment) {
        return segment.offsetBytes() - before(segment).offsetBytes();
    }

    Segment before(Segment segment) {
        Map.Entry<Long, Segment> before = closed.lowerEntry(segment.number());
        return before == null ? trimmed : before.getValue();
    }

    /** Whether every bookie of the open ledgers is known to have had their first entries. */
    boolean areBegun() {
        return areBegun;
    }

    /** Their first entries must have been confirmed. */
    void setOpen(List<Segment> segments) {
        open = segments;
        areBegun = true;
    }

    void close(Segment segment) {
        if (segment.last() == 0) {
            discard(segment.ledger());
        } else {
            closed.put(segment.number(), segment);
        }
    }

    /** Swaps a closed segment for a copy of it, unless it has been trimmed meanwhile. */
    void replace(Segment old, Segment copy) {
        boolean replaced = closed.replace(old.number(), old, copy);
        if (old.ledger() != copy.ledger()) {
            discard(replaced ? old.ledger() : copy.ledger());
        }
    }

    void drop(long segmentNumber) {
        Segment dropped = closed.remove(segmentNumber);
        if (dropped != null) {
            discard(dropped.ledger());
        }
    }

    void discard(long ledger) {
        garbage.add(ledger);
    }

    /** Drops the closed segments in which every mark is below the given one, and tells whether there were any. */
    boolean trimBelow(long mark) {
        int before = closed.size();
        while (!closed.isEmpty() && closed.firstEntry().getValue().mark() < mark) {
            trimmed = closed.pollFirstEntry().getValue();
            discard(trimmed.ledger());
        }
        return closed.size() < before;
    }

    /** Waits for as long as the registry is unavailable. Fails with FENCED if another writer has claimed the log. */
    void save() {
        idle.await(() -> !saving);
        saving = true;
        try {
            while (!trySave()) {
                platform.scheduler().sleep(platform.tuning().deadlines().retryMillis);
            }
        } finally {
            saving = false;
            idle.fire();
        }
    }

    private boolean trySave() {
        Document document = new Document(
                FORMAT,
                term,
                token,
                trimmed,
                List.copyOf(closed.values()),
                open,
                List.copyOf(garbage),
                excusedMark,
                areBegun,
                losses());
        Registry.Document stored;
        try {
            if (platform.scheduler().await(platform.registry().write(key, Wire.encode(document), version))) {
                version++;
                return true;
            }
            stored = platform.scheduler().await(platform.registry().read(key));
        } catch (TercetException noQuorum) {
            return false;
        }
        if (decode(stored).token() != token) {
            throw new TercetException(ErrorCode.FENCED, key + " has another writer");
        }
        version = stored.version();
        return false;
    }

    /** Discards the ledgers that earlier writers created but never listed. Those writers are fenced, so they never will. */
    void discardStrays() {
        List<Long> strays =
                new ArrayList<>(platform.scheduler().await(platform.ledgers().leftBefore(author())));
        Stream.concat(closed.values().stream(), open.stream())
                .map(Segment::ledger)
                .forEach(strays::remove);
        strays.removeAll(garbage);
        garbage.addAll(strays);
    }

    boolean hasGarbage() {
        return !garbage.isEmpty();
    }

    /** Saves, and then deletes the ledgers that the saved document no longer uses. */
    void collectGarbage() {
        List<Long> ledgers = List.copyOf(garbage);
        long mark = trimmed.mark();
        save();
        List<CompletableFuture<Void>> deletions =
                ledgers.stream().map(platform.ledgers()::delete).toList();
        for (int index = 0; index < ledgers.size(); index++) {
            platform.scheduler().await(deletions.get(index));
            garbage.remove(ledgers.get(index));
        }
        deletedMark = mark;
    }
}
