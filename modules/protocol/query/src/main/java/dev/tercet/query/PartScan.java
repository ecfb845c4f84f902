package dev.tercet.query;

import dev.tercet.api.ExportTable;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.reads.EdgeChanges;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.GraphClient;
import dev.tercet.tally.TallyCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Exports one part after another: subscribers from its tally, and edges from its shards. Parts are fixed, and their
 * replicas keep the same order, so an export goes on through moves and failures.
 *
 * <pre>
 * position = index among all parts | step to the share's next part | the part's own position | move?
 * move     = the epoch moved from | the first part whose changes are being listed | the last epoch that is listed whole
 *          | the edge after which the next epoch goes on (2)
 * </pre>
 *
 * In a cluster of format 9 a move has no such edge, unless it lists several parts together.
 */
final class PartScan implements ExportSource {
    private static final int KEY_BITS = 50;
    private static final int HEAD = 2;
    private static final int SUBSCRIBER_FIELDS = 2;
    private static final int EDGE_FIELDS = 3;
    private static final int MOVE_AT = HEAD + EDGE_FIELDS;
    private static final int MOVE_FIELDS = 5;
    private static final int MOVE_FIELDS_OF_FORMAT_9 = 3;

    private final Scheduler scheduler;
    private final int mostChanges;
    private final FanOut fanOut;
    private final ClusterState state;
    private final TallyClient tallies;
    private final GraphClient graphs;

    PartScan(Platform platform, ClusterState state, TallyClient tallies, GraphClient graphs) {
        this.scheduler = platform.scheduler();
        this.mostChanges = platform.tuning().query().changesPerPage;
        this.fanOut = new FanOut(platform);
        this.state = state;
        this.tallies = tallies;
        this.graphs = graphs;
    }

    @Override
    public long[] start(ExportTable table, int share, int shares) {
        return startOf(share, shares, table.isOfEdges() ? EDGE_FIELDS : SUBSCRIBER_FIELDS);
    }

    @Override
    public Optional<long[]> moved(long[] position, long fromEpoch) {
        if (position.length != MOVE_AT) {
            return Optional.empty();
        }
        requireValid(position, MOVE_AT);
        return Optional.of(beginMove(position, fromEpoch, position[0] % position[1]));
    }

    @Override
    public long[] changesOf(int share, int shares, long fromEpoch) {
        if (shares != parts().size()) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "changes are listed by part, and the cluster has " + parts().size());
        }
        long[] end = startOf(share, shares, EDGE_FIELDS);
        end[HEAD] = state.record().settings().shardsPerPart();
        return beginMove(end, fromEpoch, share);
    }

    @Override
    public Page subscribers(long epoch, long[] after, int limit) {
        return page(after, SUBSCRIBER_FIELDS, (part, from) -> {
            TallyCalls.Scanned found = tallies.scan(new TallyCalls.AskScan(part, epoch, from[0], from[1], limit));
            return new Page(found.rows(), found.next());
        });
    }

    @Override
    public Page days(long epoch, long[] after, int limit) {
        SurgeFinder.daysBegin(state.record());
        return page(after, SUBSCRIBER_FIELDS, (part, from) -> {
            TallyCalls.Scanned found = tallies.days(new TallyCalls.AskScan(part, epoch, from[0], from[1], limit));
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

    /**
     * A hub's entries move between the parts of a duty. So the ages of those parts are listed together, in the order of
     * time. Among the changes of the table of edges the order does not matter.
     */
    private Page changes(long epoch, long[] position, int limit, boolean withValues) {
        boolean isOfFormat9 = position.length == MOVE_AT + MOVE_FIELDS_OF_FORMAT_9;
        requireValid(position, isOfFormat9 ? position.length : MOVE_AT + MOVE_FIELDS);
        List<Part> parts = parts();
        long first = position[MOVE_AT + 1];
        long since = position[MOVE_AT + 2];
        if (first > position[0] || position[0] >= parts.size() || since > epoch) {
            throw Exporter.badCursor();
        }
        List<Integer> together = IntStream.rangeClosed((int) first, (int) (withValues ? position[0] : first))
                .filter(index -> (index - first) % position[1] == 0
                        && parts.get(index).duty() == parts.get((int) first).duty())
                .boxed()
                .toList();
        if (isOfFormat9 && together.size() == 1) {
            return changesInWholeEpochs(epoch, position, (int) first, limit, withValues);
        } else if (isOfFormat9 && since == position[MOVE_AT]) {
            // Format 9 cannot merge the parts' lists. A replica of the older release fails the call, and the next is
            // asked.
            return changes(epoch, Arrays.copyOf(position, MOVE_AT + MOVE_FIELDS), limit, withValues);
        } else if (isOfFormat9) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE,
                    "an older release began this move, in an order that can lose a hub's edges; start the export again");
        }
        var after = new EdgeChanges.Place(since + 1, position[MOVE_AT + 3], position[MOVE_AT + 4]);
        int each = Math.ceilDiv(limit, together.size());
        int most = Math.ceilDiv(mostChanges, together.size());
        List<EdgeChanges.Listed> lists = fanOut.each(
                together,
                index -> graphs.changes(
                        new GraphCalls.ListChanges(upTo(position, index, epoch, each), after, most, withValues)));
        record Merged(long[] rows, EdgeChanges.Place through) {}
        Merged found = scheduler.offload(() -> {
            EdgeChanges all = EdgeChanges.merge(lists);
            return new Merged(withValues ? all.ages() : all.edges(), all.through());
        });
        EdgeChanges.Place through = found.through;
        return new Page(
                found.rows,
                through.epoch() <= epoch
                        ? withMove(position, first, through.epoch() - 1, through.smaller(), through.larger())
                        : afterChangesOf(together.getLast(), position));
    }

    private Page changesInWholeEpochs(long epoch, long[] position, int index, int limit, boolean withValues) {
        GraphCalls.ChangedEdges found = graphs.changesInWholeEpochs(
                new GraphCalls.ScanChanges(upTo(position, index, epoch, limit), position[MOVE_AT + 2], withValues));
        return new Page(
                found.ends(),
                found.through() < epoch ? withMove(position, index, found.through()) : afterChangesOf(index, position));
    }

    /** How far the export has read a part. */
    private GraphCalls.ScanEdges upTo(long[] position, int index, long epoch, int limit) {
        Part part = parts().get(index);
        return index == position[0] && !isAtEnd(position)
                ? scanFrom(part, epoch, Arrays.copyOfRange(position, HEAD, MOVE_AT), limit)
                : new GraphCalls.ScanEdges(
                        part, epoch, state.record().settings().shardsPerPart(), 0, 0, limit);
    }

    private long @Nullable [] afterChangesOf(int index, long[] position) {
        if (index < position[0]) {
            return withMove(position, index + position[1], position[MOVE_AT]);
        }
        return isAtEnd(position) ? null : Arrays.copyOf(position, MOVE_AT);
    }

    private boolean isAtEnd(long[] position) {
        return position[HEAD] == state.record().settings().shardsPerPart();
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

    private long[] beginMove(long[] position, long fromEpoch, long firstPart) {
        int fields = state.record().format() < GraphCalls.CHANGES_FORMAT ? MOVE_FIELDS_OF_FORMAT_9 : MOVE_FIELDS;
        long[] moving = Arrays.copyOf(position, MOVE_AT + fields);
        moving[MOVE_AT] = fromEpoch;
        return withMove(moving, firstPart, fromEpoch);
    }

    /** @param progress the fields that follow the epoch moved from. The rest are 0. */
    private static long[] withMove(long[] position, long... progress) {
        long[] moving = Arrays.copyOf(Arrays.copyOf(position, MOVE_AT + 1), position.length);
        System.arraycopy(progress, 0, moving, MOVE_AT + 1, progress.length);
        return moving;
    }

    private static long[] startOf(long part, long step, int width) {
        return Arrays.copyOf(new long[] {part, step}, HEAD + width);
    }
}
