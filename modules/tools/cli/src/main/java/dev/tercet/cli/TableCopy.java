package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.client.Shares;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;

/** Copies a table in several shares at once, and holds its sums against the whole graph's counts at the same watermark. */
final class TableCopy {
    private final Shares shares;
    private final ExportTable table;
    private final boolean withDates;
    private final Answers.Count whole;
    private final AtomicLong rows = new AtomicLong();
    /** An edge has two ends, and a triangle has three corners. */
    private final AtomicLong ends = new AtomicLong();

    private long corners;

    TableCopy(Shares shares, ExportTable table, boolean withDates, Answers.Count whole) {
        this.withDates = withDates;
        this.shares = shares;
        this.table = table;
        this.whole = whole;
    }

    void into(TableFile file) {
        shares.read(this::page, page -> add(page, file));
        if (ends.get() != 2 * whole.edges() || table == ExportTable.SUBSCRIBERS && corners != 3 * whole.triangles()) {
            throw new TercetException(
                    ErrorCode.INTERNAL, "the rows do not add up to " + Words.count(whole) + ", so nothing was written");
        }
    }

    /** Any thread may ask, as for {@link #shareDone}. */
    long rows() {
        return rows.get();
    }

    double shareDone() {
        return ends.get() / (2.0 * Math.max(1, whole.edges()));
    }

    private Answers.ExportPage page(Answers cluster, String cursor) {
        try {
            Moment moment = Moment.asOf(whole.watermark());
            return withDates
                    ? cluster.exportDatedEdges(Answers.MAX_EXPORT_ROWS, cursor, moment)
                    : cluster.export(table, Answers.MAX_EXPORT_ROWS, cursor, moment);
        } catch (TercetException e) {
            if (e.code() != ErrorCode.HISTORY_GONE || rows() == 0) {
                throw e;
            }
            throw new TercetException(
                    e.code(),
                    "the cluster no longer has this export's T (" + e.getMessage() + "). It was "
                            + (int) (100 * shareDone())
                            + "% done, and nothing was written. Start it again. It can outlast history_s only if it is not paused, and if the nodes have disk to spare");
        }
    }

    private synchronized void add(long[][] page, TableFile file) {
        try {
            for (long[] row : page) {
                file.add(row);
                corners += table == ExportTable.SUBSCRIBERS ? row[1] : 0;
                ends.addAndGet(table == ExportTable.SUBSCRIBERS ? row[2] : 2);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rows.addAndGet(page.length);
    }
}
