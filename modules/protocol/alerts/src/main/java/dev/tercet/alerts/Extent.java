package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * What a node always has in memory of a page, so that most questions need not read its outline.
 *
 * @param listed how many of its alerts a list shows, by their state
 */
record Extent(
        PageName name,
        Range ids,
        Range positions,
        Range formed,
        long updated,
        long active,
        double topScore,
        Map<Alerts.State, Long> listed) {
    record Range(long first, long last) {
        static Range of(LongStream values) {
            LongSummaryStatistics all = values.summaryStatistics();
            return new Range(all.getMin(), all.getMax());
        }
    }

    static Extent of(PageName name, Page.Outline page) {
        List<Summary> alerts = page.alerts();
        return new Extent(
                name,
                Range.of(alerts.stream().mapToLong(Summary::id)),
                Range.of(page.changes().stream().flatMap(List::stream).mapToLong(Change::position)),
                Range.of(alerts.stream().mapToLong(Summary::formed)),
                Range.of(alerts.stream().mapToLong(Summary::updated)).last,
                page.lastActive(),
                alerts.stream().mapToDouble(Summary::score).max().orElse(0),
                Map.copyOf(page.listed().collect(Collectors.groupingBy(Summary::state, Collectors.counting()))));
    }
}
