package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.cluster.FanOut;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.tuning.QueryTuning;
import dev.tercet.query.Watermarks.Mark;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Counts a subscriber's present contacts and triangles by the days on which they began. */
record DayCounter(Platform platform, ReadBudget budget, Contacts contacts, TriangleLister triangles) {
    /** A contact is an object and some text on its way. A triangle is only a date, in a list that grows. */
    private static final int BYTES_PER_CONTACT = 128;

    private static final int BYTES_PER_TRIANGLE = 32;

    /** @param counts at the mark */
    Answers.Days count(Answers.Subscriber counts, int days, Mark mark) {
        QueryTuning tuning = platform.tuning().query();
        if (counts.contacts() > tuning.datedContacts || counts.triangles() > tuning.datedRows) {
            throw new TercetException(
                    ErrorCode.TOO_COSTLY,
                    "days are counted for up to " + tuning.datedContacts + " contacts and " + tuning.datedRows
                            + " triangles, and this number has more; list those, which have their dates");
        }
        Read read = budget.begin(tuning.graphTimeoutMillis);
        long bytes = BYTES_PER_CONTACT * counts.contacts() + BYTES_PER_TRIANGLE * counts.triangles();
        return budget.holding(HeapRoom.Level.ANSWER, bytes, read, () -> count(counts, days, mark, read));
    }

    private Answers.Days count(Answers.Subscriber counts, int days, Mark mark, Read read) {
        List<int[]> dates = new FanOut(platform)
                .each(
                        List.<Supplier<int[]>>of(
                                () -> closings(counts, mark.epoch(), read), () -> firstCalls(counts, mark.epoch())),
                        Supplier::get);
        int firstDay = Dates.dayOf(Dates.of(mark.stamp())) - (days - 1) * Dates.DAY;
        return read.offload(() -> {
            long[] closed = byTheEndOfEachDay(dates.getFirst(), firstDay, days);
            long[] begun = byTheEndOfEachDay(dates.getLast(), firstDay, days);
            return new Answers.Days(
                    mark.stamp(),
                    IntStream.range(0, days)
                            .mapToObj(day -> new Answers.Day(
                                    Dates.calendarDayOf(firstDay).plusDays(day).toString(), closed[day], begun[day]))
                            .toList());
        });
    }

    private int[] closings(Answers.Subscriber counts, long epoch, Read read) {
        return counts.triangles() == 0
                ? new int[0]
                : triangles.closingDates(
                        counts.subscriber(), epoch, platform.tuning().query().datedTrianglesAtOnce, read);
    }

    private int[] firstCalls(Answers.Subscriber counts, long epoch) {
        return counts.contacts() == 0
                ? new int[0]
                : Stream.of(contacts.of(new long[] {counts.subscriber()}, epoch, epoch, 0, (int) counts.contacts())
                                .getFirst())
                        .mapToInt(Contacts.Contact::date)
                        .toArray();
    }

    /** The dates need not fade first, since that moves none to another of the days that can be asked for. */
    private static long[] byTheEndOfEachDay(int[] dates, int firstDay, int days) {
        long[] counts = new long[days];
        Arrays.stream(dates).forEach(date -> counts[Math.clamp((date - firstDay) / Dates.DAY, 0, days - 1)]++);
        for (int day = 1; day < days; day++) {
            counts[day] += counts[day - 1];
        }
        return counts;
    }
}
