package dev.tercet.tally;

/**
 * What a window's subscribers are ranked by. No score exceeds the triangles closed, which lets a ranking skip pages.
 */
enum Score {
    CLOSED,
    /**
     * The triangles closed, times the square of their share of all triangles that the subscriber's contacts allow. A
     * member of a ring scores nearly its full count, while a hub scores almost nothing. It uses the present number of
     * contacts, even for a past window, so it only picks candidates and is never part of an answer.
     */
    DENSITY;

    long of(long closed, Records records, int id) {
        if (this == CLOSED || closed == 0) {
            return closed;
        }
        double contacts = records.contacts(id);
        double share = closed / Math.max(closed, contacts * (contacts - 1) / 2);
        return (long) (closed * share * share);
    }
}
