package dev.tercet.workload;

import static java.util.Objects.requireNonNull;

import dev.tercet.workload.History.Batch;
import dev.tercet.workload.Workload.Totals;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The true counts of an {@link Aged} graph and of its watched subscribers, at any stamp. */
final class AgedCounts {
    private final Map<Long, NavigableMap<Long, Totals>> byNumber = new HashMap<>();

    AgedCounts(Aged aged, List<Batch> saved) {
        byNumber.put(Recount.GRAPH, new TreeMap<>(Map.of(0L, aged.totalsWith(0))));
        Totals each = new Totals(aged.trianglesEach(), Aged.CONTACTS);
        aged.watch().forEach(number -> byNumber.put(number, new TreeMap<>(Map.of(0L, each))));
        long newEdges = 0;
        for (Batch batch :
                saved.stream().sorted(Comparator.comparingLong(Batch::stamp)).toList()) {
            newEdges += aged.newEdgesIn(batch.firstRecord(), batch.records());
            seriesOf(Recount.GRAPH).put(batch.stamp(), aged.totalsWith(newEdges));
            aged.watchedGainsIn(
                    batch.site(),
                    batch.firstRecord(),
                    batch.records(),
                    (number, gain) -> add(number, batch.stamp(), gain));
        }
    }

    /** @param number a watched subscriber, or {@link Recount#GRAPH} */
    Totals at(long number, long stamp) {
        return seriesOf(number).floorEntry(stamp).getValue();
    }

    private void add(long number, long stamp, Totals gain) {
        Totals before = at(number, stamp);
        seriesOf(number).put(stamp, new Totals(before.triangles() + gain.triangles(), before.edges() + gain.edges()));
    }

    private NavigableMap<Long, Totals> seriesOf(long number) {
        return requireNonNull(byNumber.get(number));
    }
}
