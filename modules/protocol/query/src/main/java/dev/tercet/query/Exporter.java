package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Pages through a whole table at one watermark. The cursor holds the watermark and the position, so it is good at any
 * node, and an abandoned export costs the cluster nothing.
 */
final class Exporter {
    private record Cursor(ExportTable table, long stamp, long[] position) {
        static Cursor parse(ExportTable table, String text) {
            try {
                long[] fields = Arrays.stream(text.split("_", -1))
                        .mapToLong(field -> Long.parseLong(field, Character.MAX_RADIX))
                        .toArray();
                if (fields.length > 2 && fields[0] == table.ordinal() && fields[1] >= 0) {
                    return new Cursor(table, fields[1], Arrays.copyOfRange(fields, 2, fields.length));
                }
            } catch (NumberFormatException notOurs) {
                // Reported below.
            }
            throw badCursor();
        }

        String text() {
            return LongStream.concat(LongStream.of(table.ordinal(), stamp), Arrays.stream(position))
                    .mapToObj(field -> Long.toString(field, Character.MAX_RADIX))
                    .collect(Collectors.joining("_"));
        }
    }

    private final Watermarks watermarks;
    private final ExportSource source;

    Exporter(Watermarks watermarks, ExportSource source) {
        this.watermarks = watermarks;
        this.source = source;
    }

    Answers.ExportPage page(ExportTable table, int limit, @Nullable String cursorText, Moment moment) {
        Cursor cursor = cursorText == null ? null : Cursor.parse(table, cursorText);
        Watermarks.Mark mark = watermarks.resolve(
                cursor == null ? moment : new Moment(moment.local(), 0, cursor.stamp, moment.timeoutMs()));
        watermarks.requireHistory(mark.stamp());
        long[] after = cursor == null ? new long[0] : cursor.position;
        ExportSource.Page page = switch (table) {
            case SUBSCRIBERS -> source.subscribers(mark.epoch(), after, limit);
            case EDGES -> source.edges(mark.epoch(), after, limit);
        };
        int width = table.columns().size();
        long[][] rows = new long[page.values().length / width][];
        Arrays.setAll(rows, row -> Arrays.copyOfRange(page.values(), row * width, (row + 1) * width));
        long[] next = page.next();
        return new Answers.ExportPage(
                mark.stamp(),
                table.columns(),
                rows,
                next == null ? null : new Cursor(table, mark.stamp(), next).text());
    }

    static TercetException badCursor() {
        return new TercetException(ErrorCode.BAD_REQUEST, "the cursor is not one that an earlier page gave");
    }
}
