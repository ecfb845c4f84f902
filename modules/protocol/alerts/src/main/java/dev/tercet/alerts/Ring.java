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
        return 2 * sharedWith(alert) > Math.min(alert.members().size(), members.size());
    }

    boolean hasMostOf(Summary alert) {
        return 2 * sharedWith(alert) > alert.members().size();
    }

    private long sharedWith(Summary alert) {
        return alert.members().stream().filter(members::contains).count();
    }
}
