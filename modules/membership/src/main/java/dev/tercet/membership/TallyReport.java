package dev.tercet.membership;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Part;

/**
 * One replica of a tally.
 *
 * @param applied it can answer through this epoch
 * @param durable it would restart from this epoch
 * @param stuck neither the slices nor its twin have what it needs next, so only a recount can help
 * @param checkEpoch the newest applied multiple of {@link #CHECK_EVERY_EPOCHS}, at which all tallies compare totals
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record TallyReport(
        Part part,
        long applied,
        long durable,
        boolean stuck,
        long memoryBytes,
        long checkEpoch,
        long checkTriangles,
        long checkEdges) {
    public static final int CHECK_EVERY_EPOCHS = 50;
}
