package dev.tercet.api;

import java.util.List;
import java.util.Locale;

/** What can be exported. */
public enum ExportTable {
    /** Everybody who has a contact. */
    SUBSCRIBERS("subscriber", "triangles", "contacts"),
    /** Each edge once, with the smaller number first. */
    EDGES("a", "b"),
    /** For backups: the same edges, each with a stamp by which it was last seen, and that of its first call or 0. */
    AGES("a", "b", "last_seen", "first_seen"),

    /**
     * For backups: the triangles that each number closed on each of the last UTC days, by the stamp of the day's start. Each
     * part ends with a row for number 0, whose stamp is the one after which the cluster has kept days.
     */
    DAYS("subscriber", "day", "closed");

    /** Among the changes of {@link #AGES}: the last_seen of an edge that has left, or the first_seen of one that was only seen again. */
    public static final long NONE = -1;

    /**
     * From format 10 on, a cursor of {@link #AGES} may be given this ending. On that page, the first_seen of a call that can
     * still raise an alert has one more millisecond.
     */
    public static final String MARK_LIVE = ".live";

    /** The columns of {@link Answers#exportDatedEdges}. */
    public static final List<String> DATED_EDGES = List.of("a", "b", "first_seen");

    private final List<String> columns;

    ExportTable(String... columns) {
        this.columns = List.of(columns);
    }

    public List<String> columns() {
        return columns;
    }

    /** Only those can move on to a later watermark. */
    public boolean isOfEdges() {
        return this == EDGES || this == AGES;
    }

    public String id() {
        return name().toLowerCase(Locale.ROOT);
    }
}
