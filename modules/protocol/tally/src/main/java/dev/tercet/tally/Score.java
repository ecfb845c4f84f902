package dev.tercet.tally;

/**
 * What a window's subscribers are ranked by. No score exceeds the triangles closed, which lets a ranking skip pages.
 */
enum Score {
    CLOSED,
    /**
     * The triangles closed, times the square of the share of all possible ones that they are. A ring's member keeps
     * most of them; a hub, or somebody whose hubs have just met, keeps few. The contacts are today's, so this is only a
     * hint.
     */
    KNIT;

    long of(long closed, Records records, int id) {
        if (this == CLOSED) {
            return closed;
        }
        double contacts = records.get(id, Records.CONTACTS);
        double share = closed / Math.max(closed, contacts * (contacts - 1) / 2);
        return (long) (closed * share * share);
    }
}
