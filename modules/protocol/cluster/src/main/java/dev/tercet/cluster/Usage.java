package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.platform.Stage;
import java.util.List;

/**
 * What a node's graphs use. Status shows it, and it limits work whose cost is not known yet.
 *
 * @param stagePercents the recent time of its busiest leader, by {@link Stage}; empty if it has none
 * @param processorPercent how busy its machine's processors have just been. Earlier releases report 0
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Usage(List<Integer> stagePercents, long deltaBytes, long cacheBytes, int processorPercent) {
    public static final Usage NONE = new Usage(List.of(), 0, 0, 0);

    /** The share of its time for which the busiest leader is not idle, or 0 if there is none. */
    public int busyPercent() {
        return stagePercents.isEmpty() ? 0 : 100 - stagePercents.get(Stage.IDLE.ordinal());
    }
}
