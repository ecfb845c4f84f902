package dev.tercet.backup;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.file.Path;

/** Reads all edges of a running cluster for an export. It moves along with T, so it may take any time. */
public record ClusterReader(Answers cluster, int pageRows, Progress progress) {
    /**
     * Gives the sink every edge at one watermark, in order, and returns the count there. It is not before {@code start}.
     *
     * @param scratch a folder with room for about a full backup
     */
    public Answers.Count edgesInto(PairSink sink, Answers.Count start, Path scratch) {
        try (Sorter sorter = new Sorter(scratch)) {
            Answers.Count whole = toggleAll(sorter, start);
            progress.begin("writing edges", whole.edges());
            long edges = 0;
            for (Pairs sorted = sorter.sorted(); sorted.next(); edges++) {
                sink.add(sorted.first, sorted.second);
                progress.advance(1);
            }
            if (edges != whole.edges()) {
                throw new TercetException(ErrorCode.INTERNAL, "the rows do not add up to " + whole.edges() + " edges");
            }
            return whole;
        }
    }

    /** An edge comes again whenever it has arrived or left since it last came. */
    private Answers.Count toggleAll(Sorter sorter, Answers.Count start) {
        progress.begin("reading edges", start.edges());
        ShareReader reader = new ShareReader(cluster, pageRows, false);
        String cursor = "0/1";
        for (Answers.Count whole = start; ; whole = cluster.count(Moment.atLeast(whole.watermark()))) {
            cursor = reader.read(ExportTable.EDGES, cursor, whole.watermark(), ShareReader.PAGES_A_ROUND, page -> {
                for (long[] row : page.rows()) {
                    sorter.add(row[0], row[1]);
                }
                progress.advance(page.rows().length);
            });
            if (cursor == null) {
                return whole;
            }
        }
    }
}
