package dev.tercet.query;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.slice.EdgeScan;
import dev.tercet.tally.TallyCalls;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Exports one part after another: subscribers from its tally, and edges from its slice's first-seen log.
 *
 * <pre>
 * position = generation | index among all parts | the part's own position
 * </pre>
 */
final class PartScan implements ExportSource {
    private static final int HEAD = 2;

    private final Watermarks watermarks;
    private final Hedge hedge;
    private final long timeoutMillis;

    PartScan(Watermarks watermarks, Hedge hedge, long timeoutMillis) {
        this.watermarks = watermarks;
        this.hedge = hedge;
        this.timeoutMillis = timeoutMillis;
    }

    @Override
    public Page subscribers(long epoch, long[] after, int limit) {
        return page(after, 2, (replicas, from) -> {
            TallyCalls.Scanned found = hedge.call(
                    replicas,
                    TallyCalls.SCAN,
                    part -> new TallyCalls.AskScan(part, epoch, from[0], from[1], limit),
                    timeoutMillis);
            return new Page(found.rows(), found.next());
        });
    }

    @Override
    public Page edges(long epoch, long[] after, int limit) {
        return page(after, 3, (replicas, from) -> {
            EdgeScan.Found found = hedge.call(
                    replicas,
                    EdgeScan.CALL,
                    part -> new EdgeScan.Ask(part, epoch, from[0], from[1], from[2], limit),
                    timeoutMillis);
            return new Page(found.ends(), found.next());
        });
    }

    /** @param width how many numbers a part's own position has. It begins at zeros. */
    private Page page(long[] after, int width, BiFunction<List<Hedge.Target>, long[], Page> ask) {
        Generation generation = watermarks.generation();
        List<Part> parts = generation.allParts();
        long[] position = after.length == 0 ? startOf(generation, 0, width) : after.clone();
        if (position[0] != generation.id()) {
            throw new TercetException(ErrorCode.HISTORY_GONE, "the plan has changed since this export began");
        }
        if (position.length != HEAD + width
                || position[1] >= parts.size()
                || Arrays.stream(position).anyMatch(field -> field < 0)) {
            throw Exporter.badCursor();
        }
        int index = (int) position[1];
        Part part = parts.get(index);
        Page page = ask.apply(
                generation.replicas(part.site(), part.index()).stream()
                        .map(node -> new Hedge.Target(node, part))
                        .toList(),
                Arrays.copyOfRange(position, HEAD, position.length));
        long[] withinPart = page.next();
        if (withinPart == null) {
            return new Page(page.values(), index + 1 < parts.size() ? startOf(generation, index + 1, width) : null);
        }
        System.arraycopy(withinPart, 0, position, HEAD, width);
        return new Page(page.values(), position);
    }

    private static long[] startOf(Generation generation, int part, int width) {
        return Arrays.copyOf(new long[] {generation.id(), part}, HEAD + width);
    }
}
