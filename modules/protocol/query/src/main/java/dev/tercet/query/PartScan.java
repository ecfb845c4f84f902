package dev.tercet.query;

import dev.tercet.api.ExportTable;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.GraphClient;
import dev.tercet.tally.TallyCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Exports one part after another: subscribers from its tally, and edges from its shards. Parts are fixed, and their
 * replicas keep the same order, so an export goes on through moves and failures.
 *
 * <pre>
 * position = index among all parts | step to the share's next part | the part's own position | move?
 * move     = the epoch moved from | the part whose changes are being listed | the epoch that those have reached
 * </pre>
 */
final class PartScan implements ExportSource {
    private static final int KEY_BITS = 50;
    private static final int HEAD = 2;
    private static final int SUBSCRIBER_FIELDS = 2;
    private static final int EDGE_FIELDS = 3;
    private static final int MOVE_AT = HEAD + EDGE_FIELDS;
    private static final int MOVE_FIELDS = 3;

    private final ClusterState state;
    private final TallyClient tallies;
    private final GraphClient graphs;

    PartScan(ClusterState state, TallyClient tallies, GraphClient graphs) {
        this.state = state;
        this.tallies = tallies;
        this.graphs = graphs;
    }

    @Override
    public long[] start(ExportTable table, int share, int shares) {
        return startOf(share, shares, table == ExportTable.SUBSCRIBERS ? SUBSCRIBER_FIELDS : EDGE_FIELDS);
    }

    @Override
    public Optional<long[]> moved(long[] position, long fromEpoch) {
        if (position.length != MOVE_AT) {
            return Optional.empty();
        }
        requireValid(position, MOVE_AT);
        return Optional.of(withMove(position, fromEpoch, position[0] % position[1], fromEpoch));
    }

    @Override
    public long[] changesOf(int share, int shares, long fromEpoch) {
        if (shares != parts().size()) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "changes are listed by part, and the cluster has " + parts().size());
        }
        long[] end = startOf(share, shares, EDGE_FIELDS);
        end[HEAD] = state.record().settings().shardsPerPart();
        return withMove(end, fromEpoch, share, fromEpoch);
    }

    @Override
    public Page subscribers(long epoch, long[] after, int limit) {
        return page(after, SUBSCRIBER_FIELDS, (part, from) -> {
            TallyCalls.Scanned found = tallies.scan(new TallyCalls.AskScan(part, epoch, from[0], from[1], limit));
            return new Page(found.rows(), found.next());
        });
    }

    @Override
    public Page changedSubscribers(long since, long epoch, long[] after, int limit) {
        return page(after, SUBSCRIBER_FIELDS, (part, from) -> {
            var scan = new TallyCalls.AskScan(part, epoch, from[0], from[1], limit);
            TallyCalls.Scanned found = tallies.changes(new TallyCalls.AskChanges(scan, since));
            return new Page(found.rows(), found.next());
        });
    }

    @Override
    public Page edges(long epoch, long[] after, int limit) {
        if (after.length > MOVE_AT) {
            return changes(epoch, after, limit, false);
        }
        return page(after, EDGE_FIELDS, (part, from) -> {
            GraphCalls.ScannedEdges found = graphs.scan(scanFrom(part, epoch, from, limit));
            return new Page(found.ends(), found.next());
        });
    }

    @Override
    public Page ages(long epoch, long[] after, int limit) {
        if (after.length > MOVE_AT) {
            return changes(epoch, after, limit, true);
        }
        return page(after, EDGE_FIELDS, (part, from) -> {
            GraphCalls.ScannedEdges found = graphs.ages(scanFrom(part, epoch, from, limit));
            return new Page(found.ends(), found.next());
        });
    }

    private Page changes(long epoch, long[] position, int limit, boolean withValues) {
        requireValid(position, MOVE_AT + MOVE_FIELDS);
        long fromEpoch = position[MOVE_AT];
        long index = position[MOVE_AT + 1];
        long since = position[MOVE_AT + 2];
        if (index > position[0] || position[0] >= parts().size() || since > epoch) {
            throw Exporter.badCursor();
        }
        Part part = parts().get((int) index);
        boolean isAtEnd = position[HEAD] == state.record().settings().shardsPerPart();
        GraphCalls.ScanEdges upTo = index == position[0] && !isAtEnd
                ? scanFrom(part, epoch, Arrays.copyOfRange(position, HEAD, MOVE_AT), limit)
                : new GraphCalls.ScanEdges(
                        part, epoch, state.record().settings().shardsPerPart(), 0, 0, limit);
        GraphCalls.ChangedEdges found = graphs.changes(new GraphCalls.ScanChanges(upTo, since, withValues));
        if (found.through() < epoch) {
            return new Page(found.ends(), withMove(position, fromEpoch, index, found.through()));
        }
        return new Page(
                found.ends(),
                index < position[0]
                        ? withMove(position, fromEpoch, index + position[1], fromEpoch)
                        : isAtEnd ? null : Arrays.copyOf(position, MOVE_AT));
    }

    private GraphCalls.ScanEdges scanFrom(Part part, long epoch, long[] from, int limit) {
        if (from[0] >= state.record().settings().shardsPerPart() || from[1] >>> KEY_BITS != 0) {
            throw Exporter.badCursor();
        }
        return new GraphCalls.ScanEdges(part, epoch, (int) from[0], from[1], from[2], limit);
    }

    /** @param width how many numbers a part's own position has. It begins at zeros. */
    private Page page(long[] after, int width, BiFunction<Part, long[], Page> ask) {
        requireValid(after, HEAD + width);
        List<Part> parts = parts();
        if (after[0] >= parts.size()) {
            return new Page(new long[0], null);
        }
        Page page = ask.apply(parts.get((int) after[0]), Arrays.copyOfRange(after, HEAD, after.length));
        long[] withinPart = page.next();
        if (withinPart == null) {
            boolean isLast = after[1] >= parts.size() - after[0];
            return new Page(page.values(), isLast ? null : startOf(after[0] + after[1], after[1], width));
        }
        long[] position = after.clone();
        System.arraycopy(withinPart, 0, position, HEAD, width);
        return new Page(page.values(), position);
    }

    private List<Part> parts() {
        return state.record().layout().allParts();
    }

    private static void requireValid(long[] position, int length) {
        if (position.length != length
                || position[1] == 0
                || Arrays.stream(position).anyMatch(field -> field < 0)) {
            throw Exporter.badCursor();
        }
    }

    private static long[] withMove(long[] position, long... move) {
        long[] moving = Arrays.copyOf(position, MOVE_AT + MOVE_FIELDS);
        System.arraycopy(move, 0, moving, MOVE_AT, MOVE_FIELDS);
        return moving;
    }

    private static long[] startOf(long part, long step, int width) {
        return Arrays.copyOf(new long[] {part, step}, HEAD + width);
    }
}
