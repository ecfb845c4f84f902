package dev.tercet.reads;

import dev.tercet.graph.Clue;
import dev.tercet.model.Dates;
import dev.tercet.model.Part;
import dev.tercet.platform.Rpc;
import dev.tercet.reads.EdgeChanges.Place;
import java.util.List;

/**
 * What a part can be asked about the edges whose dates earlier calls have lowered. Any replica answers from its change
 * log, so counting waits for none of this, and no crash loses any. Nodes know these from {@link Dates#LOWERINGS_FORMAT} on.
 */
public final class Lowerings {
    /** For the first so many after a place in the log, and through an epoch. */
    public record Stretch(Part part, Place after, long through, int limit) {}

    /**
     * @param ends of the edges, in pairs
     * @param hasLive whether any of them may reveal a ring
     * @param isWhole whether there are no others in the stretch
     */
    public record Listed(long[] ends, boolean hasLive, boolean isWhole) {}

    /**
     * For the triangles on those edges that may reveal a ring.
     *
     * @param epoch at which rows are read. It is not before the stretch's end
     * @param watched ascending
     * @param hubContacts an edge is passed over if one of its ends has more
     */
    public record Search(Stretch stretch, long epoch, long[] watched, int hubContacts, int mostClues) {}

    /**
     * @param watched those who are a corner of such a triangle
     * @param watchedEnds in pairs, of the lowered edges in their triangles
     * @param edges how many were searched
     * @param through the place to go on from
     */
    public record Found(List<Clue> clues, long[] watched, long[] watchedEnds, int edges, Place through) {}

    static final Rpc<Stretch, Listed> LIST = new Rpc<>("graph.lowered", Stretch.class, Listed.class);
    static final Rpc<Search, Found> SEARCH = new Rpc<>("duty.search-lowered", Search.class, Found.class);

    private Lowerings() {}
}
