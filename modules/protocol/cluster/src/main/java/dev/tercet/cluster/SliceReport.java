package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Part;

/**
 * One replica of a slice.
 *
 * @param sifted its first-seen log reaches this epoch
 * @param durable and is on disk, with no known gap, through this one
 * @param applied its graph, and its credits, reach this epoch
 * @param loading it is not counting: it is reading its graph back, or has let it go
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record SliceReport(
        Part part, long sifted, long durable, long applied, boolean loading, long memoryBytes, long work) {}
