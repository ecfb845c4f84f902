package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.tuning.QueryTuning;
import dev.tercet.query.Watermarks.Mark;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the edges among some numbers, as far as they had begun by a day, and counts their triangles. */
record GroupLister(Platform platform, ReadBudget budget, AgreedClock clock, Contacts contacts) {
    private static final Comparator<Answers.GroupEdge> BY_MEMBERS = Comparator.comparing(
                    (Answers.GroupEdge edge) -> edge.members().getFirst())
            .thenComparing(edge -> edge.members().getLast());

    Answers.Group list(List<Long> given, @Nullable LocalDate on, Mark mark) {
        LocalDate first = Dates.calendarDayOf(Dates.of(mark.stamp())).minusDays(Answers.MAX_DAYS - 1);
        // It is not the asker's mistake if T has yet to reach today.
        LocalDate today = Dates.calendarDayOf(Dates.of(Math.max(mark.stamp(), clock.nowMillis())));
        if (on != null && (on.isBefore(first) || on.isAfter(today))) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "on must be a day from " + first + " to " + today);
        }
        QueryTuning tuning = platform.tuning().query();
        long[] numbers =
                given.stream().mapToLong(number -> number).distinct().sorted().toArray();
        long pairs = (long) numbers.length * (numbers.length - 1) / 2;
        Read read = budget.begin(tuning.graphTimeoutMillis);
        return budget.heap()
                .holding(
                        HeapRoom.Level.ANSWER,
                        pairs * tuning.bytesPerSuspectsEdge,
                        read,
                        () -> list(numbers, on == null ? today : on, mark, read));
    }

    private Answers.Group list(long[] numbers, LocalDate on, Mark mark, Read read) {
        Edges edges = contacts.among(numbers, mark.epoch());
        int most = platform.tuning().query().datedRows;
        if (edges.size() > most) {
            throw new TercetException(
                    ErrorCode.TOO_COSTLY, "these numbers have over " + most + " edges among them; ask about fewer");
        }
        int[] dates = contacts.datesOf(edges, mark.epoch());
        Dates shown = Dates.shownAt(mark.stamp());
        return read.offload(() -> {
            List<Answers.GroupEdge> begun = IntStream.range(0, edges.size())
                    .filter(i -> !Dates.calendarDayOf(dates[i]).isAfter(on))
                    .mapToObj(i -> new Answers.GroupEdge(
                            List.of(edges.first(i), edges.second(i)), shown.stampOfFaded(dates[i])))
                    .sorted(BY_MEMBERS)
                    .toList();
            return new Answers.Group(mark.stamp(), begun, triangles(numbers, begun));
        });
    }

    /** Each is counted as its last edge is added. */
    private static long triangles(long[] numbers, List<Answers.GroupEdge> edges) {
        List<BitSet> rows = Stream.generate(BitSet::new).limit(numbers.length).toList();
        long triangles = 0;
        for (Answers.GroupEdge edge : edges) {
            int low = Arrays.binarySearch(numbers, edge.members().getFirst());
            int high = Arrays.binarySearch(numbers, edge.members().getLast());
            BitSet shared = (BitSet) rows.get(low).clone();
            shared.and(rows.get(high));
            triangles += shared.cardinality();
            rows.get(low).set(high);
            rows.get(high).set(low);
        }
        return triangles;
    }
}
