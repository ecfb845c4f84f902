package dev.tercet.tally;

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

    /** The newest entry that is not after the epoch, or null. */
    Stored atOrBefore(long epoch) {
        int count = countThrough(epoch);
        return count == 0 ? null : entries[count - 1];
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
