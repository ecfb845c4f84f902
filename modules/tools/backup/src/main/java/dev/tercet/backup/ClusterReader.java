package dev.tercet.backup;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads all edges of a running cluster for an export. It moves along with T, so it may take any time. */
public record ClusterReader(Answers cluster, int pageRows, Progress progress) {
    /**
     * Gives the sink every edge at one watermark, in order, and returns the count there. It is not before {@code start}.
     *
     * @param scratch a folder with room for about a full backup
     */
    public Answers.Count edgesInto(PairSink sink, Answers.Count start, Path scratch) {
        return read(false, row -> sink.add(row[0], row[1]), start, scratch);
    }

    /** The same, as rows of {@link ExportTable#DATED_EDGES}. */
    public Answers.Count datedEdgesInto(Consumer<long[]> sink, Answers.Count start, Path scratch) {
        return read(true, sink, start, scratch);
    }

    private Answers.Count read(boolean withDates, Consumer<long[]> sink, Answers.Count start, Path scratch) {
        try (Sorter sorter = new Sorter(scratch)) {
            Answers.Count whole = toggleAll(sorter, withDates, start);
            progress.begin("writing edges", whole.edges());
            long[] edges = {0};
            Consumer<long[]> counting = sink.andThen(_ -> {
                edges[0]++;
                progress.advance(1);
            });
            if (withDates) {
                datedPairs(start).unpack(sorter.sorted(), Dates.shownAt(whole.watermark()), counting);
            } else {
                sorter.sorted().forEach((smaller, larger) -> counting.accept(new long[] {smaller, larger}));
            }
            if (edges[0] != whole.edges()) {
                throw new TercetException(ErrorCode.INTERNAL, "the rows do not add up to " + whole.edges() + " edges");
            }
            return whole;
        }
    }

    private static DatedPairs datedPairs(Answers.Count start) {
        return new DatedPairs(Dates.shownAt(start.watermark()).daysFrom());
    }

    /** An edge comes again whenever it has arrived or left since it last came. */
    private Answers.Count toggleAll(Sorter sorter, boolean withDates, Answers.Count start) {
        progress.begin("reading edges", start.edges());
        ShareReader.Pages pages = withDates
                ? (cursor, moment) -> cluster.exportDatedEdges(pageRows, cursor, moment)
                : (cursor, moment) -> cluster.export(ExportTable.EDGES, pageRows, cursor, moment);
        DatedPairs dated = datedPairs(start);
        String cursor = "0/1";
        for (Answers.Count whole = start; ; whole = cluster.count(Moment.atLeast(whole.watermark()))) {
            cursor = ShareReader.read(pages, cursor, whole.watermark(), ShareReader.PAGES_A_ROUND, page -> {
                for (long[] row : page.rows()) {
                    if (withDates) {
                        dated.pack(row, sorter);
                    } else {
                        sorter.add(row[0], row[1]);
                    }
                }
                progress.advance(page.rows().length);
            });
            if (cursor == null) {
                return whole;
            }
        }
    }
}
