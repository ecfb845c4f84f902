package dev.tercet.alerts;

import java.util.List;

/**
 * A group that a scan found surprising enough for an alert.
 *
 * @param members in ascending order
 * @param formed the stamp of its last sudden edge
 */
record Ring(List<Long> members, List<Link> links, long formed, double score, long closed, String reason) {
    /** This bounds the size of an alert. Of a larger group, only the lowest numbers are shown. */
    static final int MAX_MEMBERS = 100;

    /** Whether the two share most of the smaller one's members. */
    boolean isPartOf(Summary alert) {
        long shared = alert.members().stream().filter(members::contains).count();
        return 2 * shared > Math.min(alert.members().size(), members.size());
    }
}
