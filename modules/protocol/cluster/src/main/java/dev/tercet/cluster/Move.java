package dev.tercet.cluster;

import dev.tercet.model.Part;
import java.util.List;

/**
 * A part whose replicas are not yet where they should be. Each node of the goal is added to the part's replicas in its
 * turn, and fills itself from the others. Once all are complete, the goal becomes the part's list of replicas.
 *
 * @param filling the replicas that have been added, and have not yet been seen complete
 */
public record Move(Part part, List<String> goal, List<String> filling) {}
