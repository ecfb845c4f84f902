package dev.tercet.cli;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Among names, the header of a file that was joined on looks like an edge. This finds one whose words are usual in headers,
 * and are in no other edge.
 */
final class HeadersAmongNames {
    private record Pair(int first, int second) {}

    private final List<String> names;
    private final BitSet inOtherEdges = new BitSet();
    private final Set<Pair> suspects = new LinkedHashSet<>();

    /** @param names by their indexes, as they come */
    HeadersAmongNames(List<String> names) {
        this.names = names;
    }

    /** @param isEdge the first row has been told from a header already */
    void add(int first, int second, boolean isEdge) {
        if (!isEdge && !inOtherEdges.get(first) && !inOtherEdges.get(second) && mayBeHeader(first, second)) {
            suspects.add(new Pair(first, second));
        } else {
            inOtherEdges.set(first);
            inOtherEdges.set(second);
        }
    }

    /** The first such row, as text. */
    Optional<String> found() {
        return suspects.stream()
                .filter(pair -> !inOtherEdges.get(pair.first) && !inOtherEdges.get(pair.second))
                .map(pair -> names.get(pair.first) + " and " + names.get(pair.second))
                .findFirst();
    }

    /** Single letters are a header only as a usual pair. */
    private boolean mayBeHeader(int first, int second) {
        List<String> words = List.of(names.get(first), names.get(second));
        return first != second
                && words.stream().allMatch(Columns::isUsualName)
                && (words.stream().allMatch(word -> word.length() > 1)
                        || Columns.usual(words, Layout.PAIRS).isPresent());
    }
}
