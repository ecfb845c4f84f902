package dev.tercet.cli;

import dev.tercet.reading.Input;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * How many rows a file says that it has.
 *
 * @param isOfEdges SNAP counts each edge of some graphs once and lists it twice, and the reverse
 */
record RowCount(long rows, boolean isOfEdges) {
    private static final Pattern OF_KONECT = Pattern.compile("^%\\s*(\\d{1,15})(\\s+\\d+\\s+\\d+)?$");
    private static final Pattern OF_SNAP = Pattern.compile("^#\\s*Nodes: \\d+,?\\s+Edges: (\\d{1,15})$");
    private static final Pattern OF_SQL = Pattern.compile("^\\((\\d{1,15}) rows?( affected)?\\)\\s*$");

    static Optional<RowCount> ofKonect(List<String> comments) {
        return find(OF_KONECT, comments, false);
    }

    static Optional<RowCount> ofSnap(List<String> comments) {
        return find(OF_SNAP, comments, true);
    }

    /** What psql and sqlcmd write below a table. */
    static Optional<RowCount> inFooter(String line) {
        return line.startsWith("(") ? find(OF_SQL, List.of(line), false) : Optional.empty();
    }

    void require(Input file, long found) {
        if (isOfEdges ? found < rows && 2 * found != rows : found != rows) {
            throw file.badRequest("says that it has " + Words.number(rows) + " entries, but " + Words.number(found)
                    + " follow, so it may have been cut off or joined to another");
        }
    }

    private static Optional<RowCount> find(Pattern pattern, List<String> lines, boolean isOfEdges) {
        return lines.stream()
                .flatMap(line -> pattern.matcher(line).results())
                .map((MatchResult found) -> new RowCount(Long.parseLong(found.group(1)), isOfEdges))
                .findFirst();
    }
}
