package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/**
 * What a node's graphs use. Only status looks at it.
 *
 * @param stagePercents the recent time of its busiest leader, by {@link dev.tercet.platform.Stage}; empty if it has none
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Usage(List<Integer> stagePercents, long deltaBytes, long cacheBytes) {
    public static final Usage NONE = new Usage(List.of(), 0, 0);
}
