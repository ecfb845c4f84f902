package dev.tercet.tally;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The sums of one shard's earlier days, in the form of a {@link DayFile}. A fold seldom changes any but the last day, so
 * the pass that follows it can read two lists instead of a month's. One thread uses it at a time.
 */
final class Subtotals {
    private final SequencedMap<List<DayFile>, byte[]> byFiles = new LinkedHashMap<>();
    private final long mostBytes;
    private long bytes;

    Subtotals(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    Optional<byte[]> of(List<DayFile> files) {
        Optional<byte[]> rows = Optional.ofNullable(byFiles.get(files));
        rows.ifPresent(found -> byFiles.putLast(files, found));
        return rows;
    }

    /** Those that were used longest ago make room. */
    void add(List<DayFile> files, byte[] rows) {
        byFiles.put(files, rows);
        for (bytes += rows.length; bytes > mostBytes; ) {
            bytes -= byFiles.pollFirstEntry().getValue().length;
        }
    }

    void clear() {
        byFiles.clear();
        bytes = 0;
    }
}
