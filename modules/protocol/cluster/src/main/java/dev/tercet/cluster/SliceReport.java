package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Part;

/**
 * One replica of a slice.
 *
 * @param deduplicated its first-seen log reaches this epoch
 * @param durable that log is on disk, with no known gap, through this epoch
 * @param applied its graph, and its credits, reach this epoch
 * @param loading it is not counting: its graph is being loaded, or was evicted
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record SliceReport(
        Part part, long deduplicated, long durable, long applied, boolean loading, long memoryBytes, long work) {}
