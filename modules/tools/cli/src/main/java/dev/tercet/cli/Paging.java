package dev.tercet.cli;

import dev.tercet.api.Answers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How much of a listing is wanted. */
final class Paging {
    /** @param next the cursor from which the listing goes on */
    record Rows<R>(long watermark, List<R> rows, @Nullable String next) {}

    interface Source<R> {
        Rows<R> page(int limit, @Nullable String cursor);
    }

    @Option(names = "--limit", paramLabel = "N", description = "How many at most. Default: ${DEFAULT-VALUE}.")
    private int limit = 100;

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "Go on where an earlier listing stopped, at its T.")
    private @Nullable String cursor;

    <R> Rows<R> read(Source<R> source) {
        List<R> rows = new ArrayList<>();
        Rows<R> page = null;
        do {
            page = source.page(Math.min(limit - rows.size(), Answers.MAX_LIMIT), page == null ? cursor : page.next);
            rows.addAll(page.rows);
        } while (page.next != null && rows.size() < limit);
        return new Rows<>(page.watermark, rows, page.next);
    }

    static String ending(int count, String things, long watermark, @Nullable String next) {
        return Words.number(count) + " " + things + " at " + Words.watermark(watermark)
                + (next == null ? "" : "\nFor more: --cursor " + next);
    }
}
