package dev.tercet.tally;

import dev.tercet.cluster.TallyReport;
import dev.tercet.model.Numbers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    @Nullable
    Stored atOrBefore(long epoch) {
        int count = countThrough(epoch);
        return count == 0 ? null : entries[count - 1];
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
        return count == 0 ? Entry.initial(floor) : entries[count - 1].entry();
    }

    /** The result shares this span's array, so this may be called only on the newest span. */
    Span plus(Stored next) {
        Stored[] room = size < entries.length ? entries : Arrays.copyOf(entries, Math.max(8, 2 * size));
        room[size] = next;
        return new Span(room, size + 1, floor);
    }

    /** Drops the entries through an epoch, which must be that of one of them. */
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
