package dev.tercet.query;

import dev.tercet.api.ExportTable;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What an export needs from the graph's storage. Every row at the epoch is on exactly one page, in any order, whichever
 * nodes are asked. A page may be short or empty. If that can no longer be kept to, a call fails with HISTORY_GONE.
 *
 * <p>A position means something only to the source. It comes back from a client, so it
 * may be anything.
 */
interface ExportSource {
    /**
     * @param values the rows, one after another
     * @param next the position after this page; null after the last
     */
    record Page(long[] values, long @Nullable [] next) {}

    /** Where one of so many shares begins. Each row is in exactly one share. */
    long[] start(ExportTable table, int share, int shares);

    /**
     * The position from which an export of edges goes on at a later epoch. Its next pages list each earlier edge of its
     * share once for every time that it has arrived or departed since. Empty while an earlier move is under way.
     */
    Optional<long[]> moved(long[] position, long fromEpoch);

    /** The position from which only the changes of all edges of a share are listed. The share must be one part. */
    long[] changesOf(int share, int shares, long fromEpoch);

    /** Rows of number, triangles and contacts, for those who have a contact. */
    Page subscribers(long epoch, long[] after, int limit);

    /** The same for those who have changed after an earlier epoch, with zeros for those who have no contact left. */
    Page changedSubscribers(long since, long epoch, long[] after, int limit);

    /** Rows of smaller and larger number. */
    Page edges(long epoch, long[] after, int limit);

    /** Rows of {@link ExportTable#AGES}. */
    Page ages(long epoch, long[] after, int limit);

    /** Rows of {@link ExportTable#DAYS}. */
    Page days(long epoch, long[] after, int limit);
}
