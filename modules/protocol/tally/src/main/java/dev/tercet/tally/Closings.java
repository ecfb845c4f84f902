package dev.tercet.tally;

import dev.tercet.model.CreditRows;
import dev.tercet.model.DayWindow;
import dev.tercet.model.RiceRows;
import dev.tercet.model.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What one shard's subscribers closed in a stretch of the log within one day, by their numbers.
 *
 * @param rows as in a {@link DayFile}. Those of the erased count from their last erasure on.
 * @param erased ascending
 */
record Closings(long day, byte[] rows, long[] erased) {
    /** 4 MB of heap. */
    private static final int LOOSE_ROWS = 1 << 19;

    /**
     * Oldest first. It blocks on the disk.
     *
     * @param span has all entries in (after, through]
     */
    static List<Closings> of(Store store, Span span, int shard, long after, long through, Pool memory) {
        Settings settings = store.identity().settings();
        List<Closings> all = new ArrayList<>();
        for (List<Stored> left = span.between(after, through); !left.isEmpty(); ) {
            long start = left.getFirst().epoch() - 1;
            long day = DayList.dayOf(start + 1, settings);
            // No id changes hands between two changes that are this close.
            long end = Math.min(
                    start + store.identity().lingerEpochs(), settings.epochAt((day + 1) * DayWindow.DAY_MILLIS));
            List<Stored> entries = span.between(start, Math.min(through, end));
            WindowShard window = new WindowShard(memory);
            for (Stored stored : entries) {
                Block block = stored.read(shard, 1)[0];
                if (block != null) {
                    window.append(block, stored.epoch());
                }
            }
            all.add(named(day, window, store.table().shard(shard), start));
            window.free();
            left = left.subList(entries.size(), left.size());
        }
        return all;
    }

    /** Whether they may change a day's rows. */
    static boolean concern(List<Closings> all, long day) {
        return all.stream()
                .anyMatch(some -> some.day == day && some.rows.length > 0 || some.day >= day && some.erased.length > 0);
    }

    /** A day's rows after all of these. */
    static byte[] applyTo(byte[] rows, long day, List<Closings> all) {
        byte[] result = rows;
        for (Closings some : all) {
            if (concern(List.of(some), day)) {
                result = merge(result, some.erased, some.day == day ? some.rows : new byte[0]);
            }
        }
        return result;
    }

    private static Closings named(long day, WindowShard window, Shard shard, long start) {
        CreditRows unsorted = new CreditRows(LOOSE_ROWS);
        for (int id = 0; id < window.ids(); id++) {
            long closed = window.counted(id);
            if (closed > 0) {
                unsorted.add(shard.owner(id, start), closed, 0);
            }
        }
        RiceRows.Writer sorted = new RiceRows.Writer(0);
        unsorted.drain(sorted);
        return new Closings(
                day,
                sorted.finish().toArray(),
                window.erased().mapToLong(id -> shard.owner(id, start)).sorted().toArray());
    }

    private static byte[] merge(byte[] earlier, long[] erased, byte[] later) {
        if (earlier.length == 0) {
            return later;
        }
        RiceRows.Reader old = DayFile.reader(earlier);
        RiceRows.Reader more = DayFile.reader(later);
        RiceRows.Writer out = new RiceRows.Writer(earlier.length + later.length);
        for (long next; (next = Math.min(old.subscriber(), more.subscriber())) != RiceRows.Reader.END; ) {
            long kept = DayFile.take(old, next);
            out.row(next, (Arrays.binarySearch(erased, next) < 0 ? kept : 0) + DayFile.take(more, next), 0);
        }
        return out.finish().toArray();
    }
}
