package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.model.Dates;
import dev.tercet.model.DayWindow;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.LocalDate;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The questions that analysts ask. Calls block, and fail with a TercetException. */
public interface Answers {
    int MAX_SUBSCRIBERS = 1_000;
    int MAX_WINDOW_S = 900;
    int MAX_LIMIT = 1_000;

    /** How far down a node can rank surges, to find those who are no hubs. A client gets {@link #MAX_LIMIT} at most. */
    int MAX_RANKED = 10_000;

    int MAX_EXPORT_ROWS = 100_000;

    int MAX_DAYS = Dates.DAYS_KNOWN;

    /** Unless the asker says otherwise, a number with more contacts ties nobody to anybody. */
    int USUAL_MAX_CONTACTS = 1_000;

    /** Surges are ranked over seconds up to {@link #MAX_WINDOW_S}, or over whole days. */
    static void requireWindowOfSurges(int windowS) {
        if (!DayWindow.isOne(windowS) && (windowS < 1 || windowS > MAX_WINDOW_S)) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "window_s must be from 1 to " + MAX_WINDOW_S + ", or up to " + DayWindow.MOST_DAYS
                            + " whole days of " + DayWindow.DAY_S + ", not " + windowS);
        }
    }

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
     * Of the edges that are present at the watermark, what had begun by the end of a UTC day.
     *
     * @param day as in 2027-01-04
     */
    record Day(String day, long triangles, long contacts) {}

    /** @param days oldest first, and ending with the watermark's */
    record Days(long watermark, List<Day> days) implements Answer {}

    /**
     * @param members in ascending order
     * @param firstSeen as in {@link Contact}
     */
    record GroupEdge(
            List<Long> members,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long firstSeen) {}

    /** @param edges in the order of their members */
    record Group(long watermark, List<GroupEdge> edges, long triangles) implements Answer {}

    /**
     * @param direct how many of the given numbers are its contacts
     * @param shared how many of its other contacts are contacts of a given number, and no hubs
     */
    record Neighbour(long subscriber, long direct, long shared) {}

    record Near(long watermark, List<Neighbour> subscribers) implements Answer {}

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

    default Surges surges(int windowS, int limit, Moment moment) {
        return surgesOfPrefix(windowS, limit, 0, moment);
    }

    /**
     * @param windowS up to {@link #MAX_WINDOW_S}, or whole days up to 30, which begin at a UTC midnight
     * @param prefix the digits with which the numbers must begin, or 0
     */
    Surges surgesOfPrefix(int windowS, int limit, long prefix, Moment moment);

    Rings rings(int windowS, int limit, Moment moment);

    /** Evenly spaced past values, ending at the watermark, for one subscriber or (number 0) the whole graph. */
    History history(long number, int windowS, int points, Moment moment);

    /** A subscriber's last days, by first calls. One of unknown date counts on every day. A large hub is TOO_COSTLY. */
    Days days(long number, int days, Moment moment);

    /**
     * The edges and triangles among some numbers.
     *
     * @param on leaves out the edges whose first call was after this UTC day, which must be one of the last 90
     */
    Group group(List<Long> numbers, @Nullable LocalDate on, Moment moment);

    /**
     * Those who are closest to some numbers, by direct plus shared, and then by the smaller number.
     *
     * @param maxContacts a number with more is a hub, which is neither listed nor shared
     */
    Near near(List<Long> numbers, int limit, int maxContacts, Moment moment);

    /**
     * Fails with HISTORY_GONE once the first page's watermark is older than the cluster's history.
     *
     * @param cursor null for the first page
     */
    ExportPage export(ExportTable table, int limit, @Nullable String cursor, Moment moment);

    /**
     * An export of edges with the {@code first_seen} of each, which is 0 if it is not known. When such an export moves on, a
     * lowered date shows as the edge's departure with the old one, and its arrival with the new one.
     */
    default ExportPage exportDatedEdges(int limit, @Nullable String cursor, Moment moment) {
        ExportPage ages = export(ExportTable.AGES, limit, cursor, moment);
        long[][] rows = Stream.of(ages.rows())
                .filter(row -> row[3] != ExportTable.NONE)
                .map(row -> new long[] {row[0], row[1], row[3]})
                .toArray(long[][]::new);
        return new ExportPage(ages.watermark(), ExportTable.DATED_EDGES, rows, ages.next());
    }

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
