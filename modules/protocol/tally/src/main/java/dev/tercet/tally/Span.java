package dev.tercet.tally;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The log's entries as they were at one moment. It never changes, so any thread may use it. */
final class Span {
    private final Stored[] entries;
    private final int size;
    private final long floor;

    /** An empty span. */
    Span(long floor) {
        this(new Stored[0], 0, floor);
    }

    private Span(Stored[] entries, int size, long floor) {
        this.entries = entries;
        this.size = size;
        this.floor = floor;
    }

    /** Every change after this epoch is here. */
    long floor() {
        return floor;
    }

    long lastEpoch() {
        return size == 0 ? floor : entries[size - 1].epoch();
    }

    List<Stored> all() {
        return Arrays.asList(entries).subList(0, size);
    }

    /** The entries of the epochs in (after, through]. */
    List<Stored> between(long after, long through) {
        return after >= through ? List.of() : all().subList(countThrough(after), countThrough(through));
    }

    /** The entries after the epoch that share a segment with the first of them. */
    List<Stored> inNextSegment(long after) {
        List<Stored> later = between(after, lastEpoch());
        return later.stream()
                .takeWhile(stored -> stored.segment().equals(later.getFirst().segment()))
                .toList();
    }

    /** From this epoch on, the span knows the whole graph's counts. Earlier ones are in the {@link GlobalHistory}. */
    long historyEnd(long origin) {
        return floor == origin || size == 0 ? floor : entries[0].epoch();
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
    Stored atOrBefore(long epoch) {
        int count = countThrough(epoch);
        return count == 0 ? null : entries[count - 1];
    }

    /** The header that holds at an epoch from {@link #historyEnd} on. Before the first entry ever, it is all zeros. */
    Entry entryAt(long epoch) {
        int count = countThrough(epoch);
        return count == 0 ? Entry.initial(floor) : entries[count - 1].entry();
    }

    /** Shares this span's array, so it may be called only on the newest. */
    Span plus(Stored next) {
        Stored[] room = size < entries.length ? entries : Arrays.copyOf(entries, Math.max(8, 2 * size));
        room[size] = next;
        return new Span(room, size + 1, floor);
    }

    /** @param epoch that of one of the entries */
    Span after(long epoch) {
        Stored[] kept = Arrays.copyOfRange(entries, countThrough(epoch), size);
        return new Span(kept, kept.length, epoch);
    }

    private int countThrough(long epoch) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (entries[middle].epoch() <= epoch) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
