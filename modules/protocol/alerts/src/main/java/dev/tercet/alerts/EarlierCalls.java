package dev.tercet.alerts;

import dev.tercet.graph.Clue;
import java.util.List;
import java.util.Set;

/**
 * What one scan learns of the live calls that have lowered the dates of edges. Those close no triangle, so this stands
 * in for the clues and surges that they would have given had they come first.
 *
 * @param watched those on the watch-list who are corners of such an edge's triangles
 * @param watchedEdges those edges
 * @param edges how many were searched in all
 */
record EarlierCalls(List<Clue> clues, Set<Long> watched, Set<Link.Ends> watchedEdges, long edges) {
    static final EarlierCalls NONE = new EarlierCalls(List.of(), Set.of(), Set.of(), 0);
}
