package dev.tercet.log;

import dev.tercet.platform.Ledgers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A confirmed record.
 *
 * @param place null for the rare record whose parts may lie in two ledgers
 */
public record LogRecord(long mark, byte[] bytes, @Nullable Place place) {
    /** Where a record can be read without asking the log's writer, for as long as the ledger exists. */
    public record Place(long ledger, List<String> nodes, long firstEntry, int entries) {
        static @Nullable Place of(Segment segment, long lastEntry, int entries) {
            long firstEntry = lastEntry - entries + 1;
            // Entry 1 may be an opening, and the record's first part would then be in the ledger before.
            return entries > 1 && firstEntry <= 1
                    ? null
                    : new Place(segment.ledger(), segment.nodes(), firstEntry, entries);
        }

        /** Starts reading from one bookie. The future fails if that bookie cannot give the whole record. */
        public CompletableFuture<byte[]> read(Ledgers ledgers, String node) {
            List<CompletableFuture<Entry>> parts = new ArrayList<>();
            for (int part = 0; part < entries; part++) {
                parts.add(SegmentReader.read(ledgers, node, ledger, firstEntry + part));
            }
            return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
                    .thenApply(_ -> Entry.join(
                            parts.stream().map(CompletableFuture::join).toList()));
        }
    }
}
