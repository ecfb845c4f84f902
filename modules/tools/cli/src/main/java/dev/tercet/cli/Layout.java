package dev.tercet.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the user has said about a file's shape.
 *
 * @param columns none, or two names; without a header, two positions from 1
 * @param delimiter null if the file must show it
 * @param isEdgeList the file is only counted, so the looser habits of graph files are allowed
 * @param time null if the times of the calls are not wanted
 */
record Layout(
        List<String> columns,
        boolean noHeader,
        @Nullable Character delimiter,
        boolean hasQuotes,
        boolean isEdgeList,
        @Nullable TimeColumn time) {
    static final Layout PAIRS = new Layout(List.of(), false, null, true, false, null);
}
