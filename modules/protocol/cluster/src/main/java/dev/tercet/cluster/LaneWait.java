package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/**
 * A lane that is being taken over, or cannot go on, as told by the node that leads it or is trying to.
 *
 * @param nodes those that are down and may hold the only copy of the end of the lane's log, or of its receipts. A takeover
 *     that waits for nobody has none.
 * @param isLost if so, those nodes are running or gone for good instead, and none has records of the lane that are needed
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LaneWait(int site, int index, List<String> nodes, boolean isLost) {}
