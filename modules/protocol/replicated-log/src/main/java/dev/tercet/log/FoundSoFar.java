package dev.tercet.log;

import dev.tercet.platform.Platform;
import java.util.List;
import java.util.Optional;

/**
 * A log as far as a takeover has found it, while its end is still unknown. More records may follow, and the last ones
 * may never have been confirmed.
 */
record FoundSoFar(Platform platform, Bookies bookies, Catalog catalog, Segment last) implements ReadableLog {
    /** Empty if the log has gone on in other ledgers, since what was found may then have been dropped. */
    static Optional<ReadableLog> by(List<Tail> tails, Platform platform, Bookies bookies, String key) {
        // This copy of the document is never saved.
        Catalog catalog = new Catalog(platform, key, 0);
        List<Segment> open = tails.stream().map(Tail::segment).toList();
        if (open.isEmpty() || !catalog.open().equals(open)) {
            return Optional.empty();
        }
        Optional<Entry> switched = open.size() > 1 ? tails.getLast().opening() : Optional.empty();
        switched.ifPresent(opening -> catalog.close(open.getFirst().endedBy(opening)));
        Segment last = switched.isPresent()
                ? tails.getLast().soFar().orElseGet(() -> open.getLast().through(0, switched.get()))
                : tails.getFirst().soFar().orElse(open.getFirst());
        return Optional.of(new FoundSoFar(platform, bookies, catalog, last));
    }

    @Override
    public LogReader read(long fromMark) {
        return new LogReader(
                platform,
                bookies,
                catalog,
                () -> last,
                fromMark,
                platform.tuning().log().readAheadBytes);
    }

    @Override
    public long mark() {
        return last.mark();
    }

    @Override
    public long trimmedMark() {
        return catalog.trimmed().mark();
    }

    @Override
    public List<Loss> losses() {
        return catalog.losses();
    }
}
