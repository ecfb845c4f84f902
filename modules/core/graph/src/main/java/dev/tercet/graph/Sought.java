package dev.tercet.graph;

import dev.tercet.model.Homes;

/**
 * What one edge could find in its far row, so that the rest is dropped as that row is unpacked.
 *
 * @param nearRow the third corners are in this set
 * @param regions and have their homes in one of these, a bit for each
 */
record Sought(RowSet nearRow, Homes homes, int regions) {
    boolean mayLieBetween(long first, long last) {
        return regions == Homes.ANY || (homes.between(first, last) & regions) != 0;
    }
}
