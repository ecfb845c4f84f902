package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.model.Part;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.GraphClient;
import dev.tercet.tally.TallyCalls;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Exports one part after another: subscribers from its tally, and edges from its shards. Parts are fixed, and their
 * replicas keep the same order, so an export goes on through moves and failures.
 *
 * <pre>
 * position = index among all parts | the part's own position
 * </pre>
 */
final class PartScan implements ExportSource {
    private static final int KEY_BITS = 50;

    private final ClusterState state;
    private final TallyClient tallies;
    private final GraphClient graphs;

    PartScan(ClusterState state, TallyClient tallies, GraphClient graphs) {
        this.state = state;
        this.tallies = tallies;
        this.graphs = graphs;
    }

    @Override
    public Page subscribers(long epoch, long[] after, int limit) {
        return page(after, 2, (part, from) -> {
            TallyCalls.Scanned found = tallies.scan(new TallyCalls.AskScan(part, epoch, from[0], from[1], limit));
            return new Page(found.rows(), found.next());
        });
    }

    @Override
    public Page edges(long epoch, long[] after, int limit) {
        return page(after, 3, (part, from) -> {
            if (from[0] >= state.record().settings().shardsPerPart() || from[1] >>> KEY_BITS != 0) {
                throw Exporter.badCursor();
            }
            GraphCalls.ScannedEdges found =
                    graphs.scan(new GraphCalls.ScanEdges(part, epoch, (int) from[0], from[1], from[2], limit));
            return new Page(found.ends(), found.next());
        });
    }

    /** @param width how many numbers a part's own position has. It begins at zeros. */
    private Page page(long[] after, int width, BiFunction<Part, long[], Page> ask) {
        List<Part> parts = state.record().layout().allParts();
        long[] position = after.length == 0 ? startOf(0, width) : after.clone();
        if (position.length != 1 + width
                || position[0] >= parts.size()
                || Arrays.stream(position).anyMatch(field -> field < 0)) {
            throw Exporter.badCursor();
        }
        int index = (int) position[0];
        Page page = ask.apply(parts.get(index), Arrays.copyOfRange(position, 1, position.length));
        long[] withinPart = page.next();
        if (withinPart == null) {
            return new Page(page.values(), index + 1 < parts.size() ? startOf(index + 1, width) : null);
        }
        System.arraycopy(withinPart, 0, position, 1, width);
        return new Page(page.values(), position);
    }

    private static long[] startOf(int part, int width) {
        return Arrays.copyOf(new long[] {part}, 1 + width);
    }
}
