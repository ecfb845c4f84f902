package dev.tercet.log;

import java.util.List;

/**
 * A ledger's share of the log: its entries 1 to {@code last}, apart from an opening. Whatever lies beyond them does not count.
 *
 * @param number grows along the log
 * @param copies those at the writer's site first, and the one at its partner site last
 * @param mark that of entry {@code last}
 * @param offsetBytes that of entry {@code last}
 */
record Segment(long number, long ledger, List<Copy> copies, long last, long mark, long offsetBytes) {
    /** Stands before the first segment of a log. */
    static final Segment ORIGIN = new Segment(0, -1, List.of(), 0, ReplicatedLog.NO_MARK, 0);

    /** An empty segment that follows this one. */
    Segment next(long nextLedger, List<Copy> nextCopies) {
        return new Segment(number + 1, nextLedger, nextCopies, 0, mark, offsetBytes);
    }

    Segment through(long entryId, Entry entry) {
        return new Segment(number, ledger, copies, entry.isOpening() ? 0 : entryId, entry.mark(), entry.offsetBytes());
    }

    /** As far as the opening of the next ledger says that it goes. */
    Segment endedBy(Entry opening) {
        return endedAt(opening.previousLast(), opening.mark(), opening.offsetBytes());
    }

    Segment endedAt(long lastEntry, long lastMark, long lastOffsetBytes) {
        return new Segment(number, ledger, copies, lastEntry, lastMark, lastOffsetBytes);
    }

    Segment movedTo(long otherLedger, List<Copy> otherCopies) {
        return new Segment(number, otherLedger, otherCopies, last, mark, offsetBytes);
    }

    List<String> nodes() {
        return copies.stream().map(Copy::node).toList();
    }
}
