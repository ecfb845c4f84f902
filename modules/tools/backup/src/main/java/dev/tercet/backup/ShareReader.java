package dev.tercet.backup;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages of one share of an export.
 *
 * @param marksLive see {@link ExportTable#MARK_LIVE}
 */
record ShareReader(Answers cluster, int pageRows, boolean marksLive) {
    interface Pages {
        Answers.ExportPage at(String cursor, Moment moment);
    }

    /** Each page must undo all changes since its T, so a long reading moves to the newest T after so many. */
    static final int PAGES_A_ROUND = 30;

    /**
     * Returns the cursor from which to go on, or null at the end. If the watermark is later than the cursor's, the
     * cluster first lists the changes of the edges so far.
     */
    @Nullable
    String read(ExportTable table, String from, long watermark, int pages, Consumer<Answers.ExportPage> sink) {
        String ending = marksLive && table == ExportTable.AGES ? ExportTable.MARK_LIVE : "";
        return read(
                (cursor, moment) -> cluster.export(table, pageRows, cursor + ending, moment),
                from,
                watermark,
                pages,
                sink);
    }

    static @Nullable String read(
            Pages source, String from, long watermark, int pages, Consumer<Answers.ExportPage> sink) {
        // A cursor has more fields during a move. Those pages do not count, or a round could consist of nothing else.
        long fewestFields = from.contains("/") ? Long.MAX_VALUE : fields(from);
        String cursor = from;
        for (int read = 0; read < pages; read += fields(cursor) > fewestFields ? 0 : 1) {
            Answers.ExportPage page = source.at(cursor, Moment.asOf(watermark));
            sink.accept(page);
            cursor = page.next();
            if (cursor == null) {
                return null;
            }
            fewestFields = Math.min(fewestFields, fields(cursor));
        }
        return cursor;
    }

    private static long fields(String cursor) {
        return cursor.chars().filter(separator -> separator == '_').count();
    }
}
