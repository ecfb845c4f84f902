package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/**
 * A lane's failover that cannot finish, as told by the node that is attempting it.
 *
 * @param nodes those that are down and may hold the only copy of the end of the lane's log, or of its receipts
 * @param isLost if so, those nodes are running instead, and neither has all that was read from the log
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LaneWait(int site, int index, List<String> nodes, boolean isLost) {}
