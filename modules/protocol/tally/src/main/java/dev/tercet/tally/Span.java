package dev.tercet.tally;

import dev.tercet.cluster.TallyReport;
import dev.tercet.model.Numbers;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The log's entries as they were at one moment. It never changes, so any thread may use it. */
final class Span {
    private final List<Headers> pages;
    private final int pageEntries;

    /** The entries of the first page that have been dropped. */
    private final int skipped;

    private final int size;
    private final long floor;

    /** An empty span. */
    Span(long floor, int pageEntries) {
        this(List.of(), pageEntries, 0, 0, floor);
    }

    private Span(List<Headers> pages, int pageEntries, int skipped, int size, long floor) {
        this.pages = pages;
        this.pageEntries = pageEntries;
        this.skipped = skipped;
        this.size = size;
        this.floor = floor;
    }

    /** Oldest first. All but the last are full. */
    List<Headers> pages() {
        return pages;
    }

    /** Every change after this epoch is here. */
    long floor() {
        return floor;
    }

    long lastEpoch() {
        return size == 0 ? floor : get(size - 1).epoch();
    }

    List<Stored> all() {
        return new All();
    }

    /** The entries of the epochs in (after, through]. */
    List<Stored> between(long after, long through) {
        return after >= through ? List.of() : all().subList(countThrough(after), countThrough(through));
    }

    /** From this epoch on, the span knows the whole graph's counts. Earlier ones are in the {@link GlobalHistory}. */
    long historyEnd(long origin) {
        return floor == origin || size == 0 ? floor : get(0).epoch();
    }

    /** The whole graph's counts from {@link #historyEnd} up to but not including an epoch that has been reached. */
    List<Interval> intervals(long origin, long until) {
        List<Interval> intervals = new ArrayList<>();
        long from = historyEnd(origin);
        Counts counts = Counts.ZERO;
        for (Stored stored : between(floor, until - 1)) {
            intervals.add(new Interval(from, stored.epoch(), counts));
            from = stored.epoch();
            counts = stored.entry().global();
        }
        intervals.add(new Interval(from, until, counts));
        return Interval.clip(intervals, origin, until);
    }

    /** The newest entry that is not after the epoch, or null. */
    @Nullable
    Stored atOrBefore(long epoch) {
        int count = countThrough(epoch);
        return count == 0 ? null : get(count - 1);
    }

    /** See {@link TallyReport#fingerprints}. */
    byte[] fingerprints(long origin, long through) {
        long first = Math.max(historyEnd(origin), through - TallyReport.COMPARED_EPOCHS + 1);
        ByteBuffer out = ByteBuffer.allocate((int) (through - first + 1) * Integer.BYTES);
        for (long epoch = first; epoch <= through; epoch++) {
            Entry entry = entryAt(epoch);
            Counts global = entry.global();
            out.putInt(TallyReport.fingerprint(
                    Numbers.hash(global.triangles(), Numbers.hash(global.edges(), epoch)),
                    Numbers.hash(entry.digest(), epoch)));
        }
        return out.array();
    }

    /** The header that holds at an epoch from {@link #historyEnd} on. Before the first entry ever, it is all zeros. */
    Entry entryAt(long epoch) {
        int count = countThrough(epoch);
        return count == 0 ? Entry.initial(floor) : get(count - 1).entry();
    }

    /** The result shares this span's pages, so this may be called only on the newest span. */
    Span plus(Stored next) {
        int index = (skipped + size) % pageEntries;
        List<Headers> room = index > 0
                ? pages
                : Stream.concat(pages.stream(), Stream.of(new Headers(pageEntries)))
                        .toList();
        room.getLast().set(index, next);
        return new Span(room, pageEntries, skipped, size + 1, floor);
    }

    /** Drops the entries through an epoch, which must be that of one of them. */
    Span after(long epoch) {
        int dropped = countThrough(epoch);
        List<Headers> kept = List.copyOf(pages.subList((skipped + dropped) / pageEntries, pages.size()));
        return new Span(kept, pageEntries, (skipped + dropped) % pageEntries, size - dropped, epoch);
    }

    /** Drops the entries after an epoch. The last page becomes a copy, so that more can be added. */
    Span through(long epoch) {
        int count = countThrough(epoch);
        int fullPages = (skipped + count) / pageEntries;
        List<Headers> kept = new ArrayList<>(pages.subList(0, fullPages));
        if ((skipped + count) % pageEntries > 0) {
            kept.add(new Headers(pageEntries));
            IntStream.range(0, (skipped + count) % pageEntries)
                    .forEach(index ->
                            kept.getLast().set(index, pages.get(fullPages).get(index)));
        }
        return new Span(List.copyOf(kept), pageEntries, skipped, count, floor);
    }

    private Stored get(int index) {
        return pages.get((skipped + index) / pageEntries).get((skipped + index) % pageEntries);
    }

    private int countThrough(long epoch) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (get(middle).epoch() <= epoch) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private final class All extends AbstractList<Stored> implements RandomAccess {
        @Override
        public Stored get(int index) {
            return Span.this.get(Objects.checkIndex(index, size));
        }

        @Override
        public int size() {
            return size;
        }
    }
}
