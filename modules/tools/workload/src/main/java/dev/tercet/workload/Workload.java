package dev.tercet.workload;

import java.util.List;
import java.util.Optional;

/** An endless stream of records for each site. Implementations are immutable, and their memory does not grow. */
public interface Workload {
    /**
     * A planted clique of subscribers who call nobody else.
     *
     * @param fromRecord where in the stream of all sites its first edge lies
     * @param untilRecord where it is complete
     */
    record Ring(List<Long> members, long fromRecord, long untilRecord) {}

    record Totals(long triangles, long edges) {}

    /** Fills the array with the site's records from the given one on, as caller, callee, caller, callee and so on. */
    void fill(int site, long firstRecord, long[] ends);

    /** A few dozen subscribers of every sort, the busiest included, in ascending order. */
    List<Long> watch();

    /** The rings that lie wholly in this part of the stream. */
    default List<Ring> rings(long fromRecord, long untilRecord) {
        return List.of();
    }

    /** The counts of the whole stream, if a formula gives them. */
    default Optional<Totals> closedForm() {
        return Optional.empty();
    }

    default long[] batch(int site, long firstRecord, int records) {
        long[] ends = new long[2 * records];
        fill(site, firstRecord, ends);
        return ends;
    }
}
