package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/**
 * A lane, as reported by its leader. If two nodes claim to lead it, the one with the higher term is right.
 *
 * @param sealed the last epoch whose seal is confirmed at two sites
 * @param records acknowledged since this node became its leader
 * @param partner the node that has the second copy
 * @param laggards the nodes that have lately been slow to store their copies
 * @param isOverloaded whether its leader has lately refused a batch because counting is behind, with no fault to explain that
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LaneReport(
        int site,
        int index,
        long term,
        long sealed,
        long backlogBytes,
        long records,
        String partner,
        boolean redundant,
        List<String> laggards,
        boolean isOverloaded) {}
