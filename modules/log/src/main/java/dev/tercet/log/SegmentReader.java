package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Ledgers;
import dev.tercet.runtime.Platform;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads a segment's entries, ahead of the caller, from the nearer copy, and from the other when that one fails. */
final class SegmentReader {
    private static final int READ_AHEAD = 96;
    private static final int PROBES = 16;
    private static final long FIRST_PATIENCE_MILLIS = 1_500;
    private static final int ATTEMPTS = 4;

    private final Platform platform;
    private final long ledger;
    private final List<String> nodes;
    private final Map<Long, CompletableFuture<Entry>> reads = new TreeMap<>();

    /** @param nodes the bookies to ask, in order of preference */
    SegmentReader(Platform platform, long ledger, List<String> nodes) {
        this.platform = platform;
        this.ledger = ledger;
        this.nodes = new ArrayList<>(nodes);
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

    /** Returns one entry, and starts reading those after it, up to {@code last}. */
    Entry read(long entryId, long last) {
        return readFirstOf(entryId, 1, Math.min(last, entryId + READ_AHEAD));
    }

    /** An entry shortly before the first that has at least the given mark. Many are probed at once to save round trips. */
    long seek(long mark, long last) {
        long low = 1;
        long high = last;
        while (high - low > READ_AHEAD / 2) {
            long step = Math.ceilDiv(high - low, PROBES);
            while (low + step < high && readFirstOf(low + step, step, high - 1).mark() < mark) {
                low += step;
            }
            high = Math.min(high, low + step);
        }
        reads.clear();
        return low;
    }

    private Entry readFirstOf(long entryId, long step, long last) {
        for (int attempt = 0; ; attempt++) {
            for (long id = entryId; id <= last; id += step) {
                reads.computeIfAbsent(id, wanted -> read(platform.ledgers(), nodes.getFirst(), ledger, wanted));
            }
            try {
                return platform.scheduler().await(reads.remove(entryId), FIRST_PATIENCE_MILLIS << attempt);
            } catch (TercetException failed) {
                reads.clear();
                Collections.rotate(nodes, 1);
                if (attempt + 1 == ATTEMPTS || (nodes.size() == 1 && failed.code() == ErrorCode.NOT_FOUND)) {
                    throw failed;
                }
            }
        }
    }
}
