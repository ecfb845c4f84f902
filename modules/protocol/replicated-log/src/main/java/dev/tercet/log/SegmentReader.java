package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.LogTuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads a segment's entries, ahead of the caller, from the nearest copy, and from another when that one fails. */
final class SegmentReader {
    static final int MAX_READ_AHEAD = 1_024;

    private static final int SCAN_ENTRIES = 48;
    private static final int PROBES = 16;
    private static final int ATTEMPTS_PER_COPY = 2;

    private record Read(CompletableFuture<Entry> reply, long askedMillis) {}

    private final Platform platform;
    private final Bookies bookies;
    private final long ledger;
    private final List<String> nodes;
    private final int leastAhead;
    private final int mostAhead;
    private final TreeMap<Long, Read> reads = new TreeMap<>();
    private int readAhead;

    SegmentReader(Platform platform, Bookies bookies, Catalog catalog, Segment segment, long aheadBytes) {
        this(platform, bookies, catalog, segment, aheadBytes, aheadBytes);
    }

    /** It begins with the least on its way, and goes towards the most while replies are prompt. */
    SegmentReader(
            Platform platform, Bookies bookies, Catalog catalog, Segment segment, long leastBytes, long mostBytes) {
        this.platform = platform;
        this.bookies = bookies;
        this.ledger = segment.ledger();
        long entryBytes = Math.max(1, catalog.bytesOf(segment) / Math.max(1, segment.last()));
        long aheadBytes = Math.min(mostBytes, platform.tuning().log().readAheadBytes);
        mostAhead = (int) Math.min(aheadBytes / entryBytes, MAX_READ_AHEAD);
        leastAhead = (int) Math.min(leastBytes / entryBytes, mostAhead);
        readAhead = leastAhead;
        this.nodes = new ArrayList<>(bookies.nearestFirst(segment.nodes()));
    }

    static CompletableFuture<Entry> read(Ledgers ledgers, String node, long ledger, long entryId) {
        return ledgers.read(node, ledger, entryId).thenApply(entry -> {
            if (entry.presence() != Ledgers.Presence.FOUND) {
                throw new TercetException(
                        ErrorCode.NOT_FOUND, node + " lacks entry " + entryId + " of ledger " + ledger);
            }
            return Entry.decode(entry.bytes());
        });
    }

    long ledger() {
        return ledger;
    }

    /** Entries must be asked for in order. Those after this one, up to {@code last}, are read ahead. */
    Entry read(long entryId, long last) {
        return readFirstOf(entryId, 1, Math.min(last, entryId + readAhead));
    }

    /** Asks for the entries from the first through this one, without waiting for them. */
    void prefetch(long last) {
        ask(1, 1, last);
    }

    /**
     * An entry shortly before the first that has at least the given mark. Many are probed at once to save round trips.
     */
    long seek(long mark, long last) {
        long low = 1;
        long high = last;
        while (high - low > SCAN_ENTRIES) {
            long step = Math.ceilDiv(high - low, PROBES);
            while (low + step < high && isBefore(mark, low + step, step, high - 1)) {
                low += step;
            }
            high = Math.min(high, low + step);
            reads.clear();
        }
        return low;
    }

    /** A lost entry may have had any mark. */
    private boolean isBefore(long mark, long entryId, long step, long last) {
        return find(entryId, step, last).filter(entry -> entry.mark() < mark).isPresent();
    }

    /** An intact entry soon after a lost one, if it shows that the lost one came before the mark. */
    OptionalLong skipLost(long lost, long mark, long last) {
        for (long entryId = lost + 1; entryId <= Math.min(last, lost + SCAN_ENTRIES); entryId += entryId - lost) {
            Optional<Entry> entry = find(entryId, 1, entryId);
            if (entry.isPresent()) {
                return entry.get().mark() < mark ? OptionalLong.of(entryId) : OptionalLong.empty();
            }
        }
        return OptionalLong.empty();
    }

    private Optional<Entry> find(long entryId, long step, long last) {
        try {
            return Optional.of(readFirstOf(entryId, step, last));
        } catch (TercetException failed) {
            if (failed.code() != ErrorCode.NOT_FOUND) {
                throw failed;
            }
            return Optional.empty();
        }
    }

    private void ask(long first, long step, long last) {
        for (long id = reads.isEmpty() ? first : reads.lastKey() + step; id <= last; id += step) {
            CompletableFuture<Entry> reply = read(platform.ledgers(), nodes.getFirst(), ledger, id);
            reads.put(id, new Read(reply, platform.scheduler().monotonicMillis()));
        }
    }

    /** Fails with NOT_FOUND only if every bookie has said that it lacks the entry, or is gone for good and has not given it. */
    private Entry readFirstOf(long entryId, long step, long last) {
        Set<String> lacking = new HashSet<>();
        LogTuning tuning = platform.tuning().log();
        Backoff timeout = new Backoff(platform.scheduler(), tuning.slowMillis, tuning.maxSlowMillis);
        while (true) {
            ask(entryId, step, last);
            try {
                Read read = Objects.requireNonNull(reads.get(entryId));
                Entry entry = platform.scheduler().await(read.reply, timeout.millis());
                reads.remove(entryId);
                boolean isPrompt = platform.scheduler().monotonicMillis() - read.askedMillis < tuning.promptReadMillis;
                readAhead = Math.clamp(readAhead + (isPrompt ? 1L : -1L), leastAhead, mostAhead);
                return entry;
            } catch (TercetException failed) {
                timeout.fail();
                platform.counters().increment(Counter.LEDGER_READ_RETRIES);
                reads.clear();
                readAhead = leastAhead;
                boolean lacks = failed.code() == ErrorCode.NOT_FOUND;
                if ((lacks || bookies.isLostForGood(nodes.getFirst()))
                        && lacking.add(nodes.getFirst())
                        && lacking.size() == nodes.size()) {
                    throw new TercetException(
                            ErrorCode.NOT_FOUND, nodes + " have lost entry " + entryId + " of ledger " + ledger);
                }
                Collections.rotate(nodes, -1);
                if (timeout.failures() == ATTEMPTS_PER_COPY * nodes.size()
                        || (timeout.failures() == nodes.size() && nodes.stream().anyMatch(bookies::isRelayed))) {
                    throw lacks ? new TercetException(ErrorCode.NO_REPLY, failed.getMessage()) : failed;
                }
            }
        }
    }
}
