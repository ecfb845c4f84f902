package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The questions that analysts ask. Calls block, and fail with a TercetException. */
public interface Answers {
    int MAX_SUBSCRIBERS = 1_000;
    int MAX_WINDOW_S = 900;
    int MAX_LIMIT = 1_000;

    /** How far down a node can rank surges, to find those who are no hubs. A client gets {@link #MAX_LIMIT} at most. */
    int MAX_RANKED = 10_000;

    int MAX_EXPORT_ROWS = 100_000;

    /** What every answer has. */
    interface Answer {
        long watermark();
    }

    record Count(long watermark, long triangles, long edges) implements Answer {}

    record Subscriber(long subscriber, long triangles, long contacts, double clustering) {}

    record Subscribers(long watermark, List<Subscriber> subscribers) implements Answer {}

    /**
     * @param members in ascending order
     * @param closedAt the latest {@code firstSeen} of its edges; null if none has one
     */
    record Triangle(
            List<Long> members,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long closedAt) {}

    /** @param next the cursor of the next page, which is at the same watermark; null after the last */
    record TrianglePage(
            long watermark,
            List<Triangle> triangles,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            String next) implements Answer {}

    /** @param firstSeen when the two first called each other; null if that is too long ago, or not known */
    record Contact(
            long subscriber,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long firstSeen) {}

    /** @param next the cursor of the next page, which is at the same watermark; null after the last */
    record ContactPage(
            long watermark,
            List<Contact> contacts,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            String next) implements Answer {}

    record Surge(long subscriber, long closed) {}

    /** @param cutShort the list is the exact beginning of the ranking, but ends early, so others may have closed triangles */
    record Surges(
            long watermark,
            long since,
            List<Surge> subscribers,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean cutShort)
            implements Answer {
        public Surges(long watermark, long since, List<Surge> subscribers) {
            this(watermark, since, subscribers, false);
        }
    }

    /** @param closed how many triangles among the members closed in the window */
    record Ring(List<Long> members, long closed) {}

    record Rings(long watermark, long since, List<Ring> rings) implements Answer {}

    /** @param edges of the whole graph, or the subscriber's contacts */
    record Point(long stamp, long triangles, long edges) {}

    record History(long watermark, List<Point> points) implements Answer {}

    /**
     * Rows in no particular order. A page may be short, or even empty.
     *
     * @param next the cursor of the next page, which is at the same watermark; null after the last
     * @param position where the round ends, in a page of {@link #changes} only
     */
    record ExportPage(
            long watermark,
            List<String> columns,
            long[][] rows,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            String next,

            @Nullable FeedPosition position)
            implements Answer {
        public ExportPage(long watermark, List<String> columns, long[][] rows, @Nullable String next) {
            this(watermark, columns, rows, next, null);
        }
    }

    Count count(Moment moment);

    /** One row for each number, in the order asked. */
    Subscribers subscribers(List<Long> numbers, Moment moment);

    /** @param cursor null for the first page */
    TrianglePage triangles(long number, int limit, @Nullable String cursor, Moment moment);

    /** In ascending order. The cursor is null for the first page. */
    ContactPage contacts(long number, int limit, @Nullable String cursor, Moment moment);

    Surges surges(int windowS, int limit, Moment moment);

    Rings rings(int windowS, int limit, Moment moment);

    /** Evenly spaced past values, ending at the watermark, for one subscriber or (number 0) the whole graph. */
    History history(long number, int windowS, int points, Moment moment);

    /**
     * Fails with HISTORY_GONE once the first page's watermark is older than the cluster's history.
     *
     * @param cursor null for the first page
     */
    ExportPage export(ExportTable table, int limit, @Nullable String cursor, Moment moment);

    /**
     * Like an export of subscribers, but only of those whose counts have changed after a position, even if they have changed
     * back. One who has left has zeros, and may be listed twice. Fails with HISTORY_GONE if the position is too old,
     * or is another cluster's.
     *
     * @param since the position of an earlier round, or null for a snapshot; the same for every page
     */
    ExportPage changes(@Nullable FeedPosition since, int limit, @Nullable String cursor, Moment moment);

    /** Numbers of one place are counted by the same nodes, so they are cheap to look up together. Any thread may ask. */
    default int placeOf(long number) {
        return 0;
    }

    /** The same questions for a client that may go, which ends their work. The asking thread looks now and then. */
    default Answers until(BooleanSupplier hasClientGone) {
        return this;
    }
}
