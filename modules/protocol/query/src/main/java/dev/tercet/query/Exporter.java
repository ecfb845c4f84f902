package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ExportHolds;
import dev.tercet.cluster.Membership;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.tuning.QueryTuning;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Pages through a whole table at one watermark. The cursor holds the watermark and the position, so it is good at any
 * node, and each page renews the {@link ExportHolds hold} that lets an export outlast the history.
 *
 * <p>The cursor {@code 2/8} begins the third of eight shares, which can be read side by side. An export of edges that is
 * asked for a page at a later stamp moves there, by first listing again those of its edges that have changed.
 * The cursor {@code 2/8/STAMP} lists only such changes, of a whole part.
 */
final class Exporter {
    private static final Pattern SHARE = Pattern.compile("(\\d{1,4})/(\\d{1,4})(?:/(\\d{1,18}))?");

    private record Cursor(long cluster, ExportTable table, long stamp, long[] position) {
        /** Earlier releases had three tables, and must read these cursors. So a fourth is marked by the stamp's sign. */
        private static final int TABLES = 3;

        static Cursor parse(ExportTable table, String text) {
            try {
                long[] fields = Arrays.stream(text.split("_", -1))
                        .mapToLong(field -> Long.parseLong(field, Character.MAX_RADIX))
                        .toArray();
                if (fields.length > 2
                        && fields[0] % TABLES == table.ordinal() % TABLES
                        && signed(table, fields[1]) >= 0) {
                    return new Cursor(
                            fields[0] / TABLES,
                            table,
                            signed(table, fields[1]),
                            Arrays.copyOfRange(fields, 2, fields.length));
                }
            } catch (NumberFormatException notOurs) {
                // Reported below.
            }
            throw badCursor();
        }

        private static long signed(ExportTable table, long stamp) {
            return table.ordinal() < TABLES ? stamp : ~stamp;
        }

        String text() {
            return LongStream.concat(
                            LongStream.of(cluster * TABLES + table.ordinal() % TABLES, signed(table, stamp)),
                            Arrays.stream(position))
                    .mapToObj(field -> Long.toString(field, Character.MAX_RADIX))
                    .collect(Collectors.joining("_"));
        }
    }

    private interface Reader {
        ExportSource.Page read(Watermarks.Mark mark, long[] after, int rows, boolean isFirstPage);
    }

    private final ReadBudget budget;
    private final QueryTuning tuning;
    private final long mostRows;
    private final ExportHolds holds;
    private final Network network;
    private final Watermarks watermarks;
    private final ExportSource source;

    Exporter(Platform platform, Membership membership, Watermarks watermarks, ExportSource source) {
        this.budget = membership.readBudget();
        this.tuning = platform.tuning().query();
        this.mostRows = platform.heapBytes() / tuning.heapBytesPerListedEdge;
        this.holds = membership.state().exportHolds();
        this.network = membership.network();
        this.watermarks = watermarks;
        this.source = source;
    }

    Answers.ExportPage page(ExportTable table, int limit, @Nullable String cursorText, Moment moment) {
        boolean marksLive =
                table == ExportTable.AGES && cursorText != null && cursorText.endsWith(ExportTable.MARK_LIVE);
        String cursor = marksLive ? Objects.requireNonNull(cursorText).replace(ExportTable.MARK_LIVE, "") : cursorText;
        return page(table, limit, cursor, moment, (mark, after, rows, isFirst) -> {
            hold(mark, isFirst);
            return switch (table) {
                case SUBSCRIBERS -> source.subscribers(mark.epoch(), after, rows);
                case DAYS -> source.days(mark.epoch(), after, rows);
                case EDGES -> source.edges(mark.epoch(), after, rows);
                case AGES -> {
                    ExportSource.Page marked = source.ages(mark.epoch(), after, rows);
                    yield marksLive ? marked : unmarked(marked);
                }
            };
        });
    }

    private static ExportSource.Page unmarked(ExportSource.Page ages) {
        int width = ExportTable.AGES.columns().size();
        long[] values = ages.values().clone();
        for (int firstSeen = width - 1; firstSeen < values.length; firstSeen += width) {
            values[firstSeen] -= Math.max(0, values[firstSeen] % 2);
        }
        return new ExportSource.Page(values, ages.next());
    }

    /** The hold is on the earlier stamp, because a tally remembers who has left only as far back as its log goes. */
    Answers.ExportPage changes(@Nullable FeedPosition since, int limit, @Nullable String cursorText, Moment moment) {
        Answers.ExportPage page = since == null
                ? page(ExportTable.SUBSCRIBERS, limit, cursorText, moment)
                : changedAfter(since, limit, cursorText, moment);
        return new Answers.ExportPage(
                page.watermark(), page.columns(), page.rows(), page.next(), watermarks.positionAt(page.watermark()));
    }

    private Answers.ExportPage changedAfter(
            FeedPosition position, int limit, @Nullable String cursorText, Moment moment) {
        watermarks.requireOwn(position);
        long since = position.watermark();
        Watermarks.Mark from = watermarks.resolve(new Moment(moment.local(), 0, since, moment.timeoutMs()));
        return page(ExportTable.SUBSCRIBERS, limit, cursorText, moment, (mark, after, rows, isFirst) -> {
            if (mark.stamp() < since) {
                throw new TercetException(ErrorCode.BAD_REQUEST, "since must not be later than " + mark.stamp());
            }
            hold(from, isFirst);
            return source.changedSubscribers(from.epoch(), mark.epoch(), after, rows);
        });
    }

    private Answers.ExportPage page(
            ExportTable table, int limit, @Nullable String cursorText, Moment moment, Reader reader) {
        Matcher share = SHARE.matcher(cursorText == null ? "0/1" : cursorText);
        Watermarks.Mark mark;
        long[] after;
        if (share.matches()) {
            int index = Integer.parseInt(share.group(1));
            int shares = Integer.parseInt(share.group(2));
            if (index >= shares) {
                throw badCursor();
            }
            mark = watermarks.resolve(moment);
            after = source.start(table, index, shares);
            if (share.group(3) != null) {
                long since = Long.parseLong(share.group(3));
                if (!table.isOfEdges() || since > mark.stamp()) {
                    throw badCursor();
                }
                after = source.changesOf(
                        index,
                        shares,
                        resolve(new Cursor(watermarks.clusterTag(), table, since, after), moment)
                                .epoch());
            }
        } else {
            Cursor cursor = movedTo(moment, Cursor.parse(table, Objects.requireNonNull(cursorText)));
            watermarks.requireOwnCursor(cursor.cluster);
            // A move that is under way is finished first, so that a reader may name the newest T with every page.
            mark = asksToMove(moment, cursor) ? resolve(cursor, moment) : watermarks.resolvePage(cursor.stamp, moment);
            after = cursor.position;
        }
        int most = (int) Math.min(limit, mostRows);
        long[] position = after;
        ExportSource.Page page = budget.heap()
                .holding(
                        HeapRoom.Level.ANSWER,
                        most * tuning.bytesPerExportedEntry,
                        budget.begin(tuning.graphTimeoutMillis),
                        () -> reader.read(mark, position, most, share.matches()));
        int width = table.columns().size();
        long[][] rows = new long[page.values().length / width][];
        Arrays.setAll(rows, row -> Arrays.copyOfRange(page.values(), row * width, (row + 1) * width));
        long[] next = page.next();
        return new Answers.ExportPage(
                mark.stamp(),
                table.columns(),
                rows,
                next == null ? null : new Cursor(watermarks.clusterTag(), table, mark.stamp(), next).text());
    }

    /** This node may have missed the earlier pages' holds, so the replicas say whether they can serve a later page. */
    private void hold(Watermarks.Mark mark, boolean isFirstPage) {
        if (isFirstPage && mark.epoch() < holds.oldest()) {
            watermarks.requireHistory(mark.stamp());
        }
        if (mark.epoch() < holds.oldestAllowed()) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE,
                    "an export stays at one T for at most " + holds.longestS() + " seconds, a quarter of erasure_s");
        }
        holds.renewEverywhere(network, mark.epoch());
    }

    private static boolean asksToMove(Moment moment, Cursor cursor) {
        return cursor.table.isOfEdges() && moment.at() != null && moment.at() > cursor.stamp;
    }

    private Cursor movedTo(Moment moment, Cursor cursor) {
        if (!asksToMove(moment, cursor)) {
            return cursor;
        }
        long at = Objects.requireNonNull(moment.at());
        return source.moved(cursor.position, resolve(cursor, moment).epoch())
                .map(position -> new Cursor(cursor.cluster, cursor.table, at, position))
                .orElse(cursor);
    }

    private Watermarks.Mark resolve(Cursor cursor, Moment moment) {
        watermarks.requireOwnCursor(cursor.cluster);
        return watermarks.resolve(new Moment(moment.local(), 0, cursor.stamp, moment.timeoutMs()));
    }

    static TercetException badCursor() {
        return new TercetException(ErrorCode.BAD_REQUEST, "the cursor is not one that an earlier page gave");
    }
}
