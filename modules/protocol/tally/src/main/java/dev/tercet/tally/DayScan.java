package dev.tercet.tally;

import dev.tercet.model.DayWindow;
import dev.tercet.model.RiceRows;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Pages through a tally's days as they were at an epoch, for a backup. It goes by shard, then by day, and then by number.
 * In a position, the first two are one <i>cell</i>, and the number is the last that has been listed.
 */
final class DayScan {
    private static final int DAYS = DayWindow.MOST_DAYS + 1;

    /** A shard takes many pages, and each needs the log after the files. */
    private record Recent(long after, long epoch, int shard, List<Closings> closings) {}

    private final ReadBudget budget;
    private final long timeoutMillis;
    private final Store store;
    private final Days days;
    private @Nullable Recent recent;

    DayScan(Platform platform, ReadBudget budget, Store store, Days days) {
        this.budget = budget;
        this.timeoutMillis = platform.tuning().query().graphTimeoutMillis;
        this.store = store;
        this.days = days;
    }

    /** Rows of number, a day's first midnight, and triangles closed. The last has number 0, and when the days began. */
    TallyCalls.Scanned page(TallyCalls.AskScan ask) {
        long epoch = Math.max(
                ask.epoch(),
                days.present()
                        .map(list -> store.identity().settings().epochAt(list.began()))
                        .orElse(0L));
        long lastDay = DayList.dayOf(ask.epoch(), store.identity().settings());
        Read read = budget.begin(timeoutMillis);
        return days.reading(epoch, list -> {
            LongStream.Builder rows = LongStream.builder();
            int[] room = {ask.limit()};
            long after = ask.id();
            for (long cell = ask.shard(); cell < (long) Table.SHARDS * DAYS; cell++, after = 0) {
                int shard = (int) (cell / DAYS);
                long day = lastDay - cell % DAYS;
                List<Closings> closings = recent(list.through(), ask.epoch(), shard, read);
                long from = after;
                if (list.fileOf(day, shard).isPresent() || Closings.concern(closings, day)) {
                    long last = read.offload(() -> list(
                            Closings.applyTo(days.rowsOf(list, day, shard), day, closings), day, from, room, rows));
                    if (room[0] == 0) {
                        return new TallyCalls.Scanned(rows.build().toArray(), new long[] {cell, last});
                    }
                }
            }
            recent = null;
            return new TallyCalls.Scanned(
                    rows.add(0).add(list.began()).add(0).build().toArray(), null);
        });
    }

    /** Returns the last number that it has listed. */
    private static long list(byte[] bytes, long day, long after, int[] room, LongStream.Builder rows) {
        long last = after;
        for (RiceRows.Reader in = DayFile.reader(bytes);
                in.subscriber() != RiceRows.Reader.END && room[0] > 0;
                in.advance()) {
            if (in.subscriber() > after) {
                last = in.subscriber();
                rows.add(last).add(day * DayWindow.DAY_MILLIS).add(in.triangles());
                room[0]--;
            }
        }
        return last;
    }

    private List<Closings> recent(long after, long epoch, int shard, Read read) {
        Recent known = recent;
        if (known == null || known.after != after || known.epoch != epoch || known.shard != shard) {
            Span span = store.log().span();
            known = new Recent(
                    after,
                    epoch,
                    shard,
                    store.table()
                            .withPool(memory ->
                                    read.offload(() -> Closings.of(store, span, shard, after, epoch, memory))));
            recent = known;
        }
        return known.closings;
    }
}
