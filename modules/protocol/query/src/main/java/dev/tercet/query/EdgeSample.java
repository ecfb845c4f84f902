package dev.tercet.query;

import dev.tercet.cluster.FanOut;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.model.Edges;
import dev.tercet.model.Part;
import dev.tercet.reads.GraphCalls.ScanEdges;
import dev.tercet.reads.GraphCalls.ScannedEdges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The edges of random numbers to larger ones. Rows lie in the order of a hash, and all duties are cut at the same place
 * in that order, so a small region does not weigh as much as a large one. A page may be short because its node has
 * stalled, or because it began with one long row. That says nothing about the graph, so such a duty is read on.
 */
record EdgeSample(Function<ScanEdges, ScannedEdges> scan, Grouping grouping, FanOut fanOut) {
    /** Even the shortest page has a whole shard, or thousands of entries. */
    private static final int MOST_PAGES = 8;

    /** A sample with one part in this many of one page's limit is not read on. */
    private static final int ENOUGH_ONE_IN = 10;

    /** The shard and the key of a duty that has been read to its end. */
    private static final long[] END = {Long.MAX_VALUE, 0};

    /** What one duty's first part has given so far. */
    private final class Stretch {
        private final int duty;
        private final List<long[]> pages = new ArrayList<>();
        private long[] reached = {0, 0};

        Stretch(int duty) {
            this.duty = duty;
        }

        /** It skips the rest of a row that has been begun. */
        boolean readOn(long epoch, int limit) {
            long neighbour = reached[1] == 0 ? 0 : Excerpt.END;
            ScannedEdges page =
                    scan.apply(new ScanEdges(new Part(duty, 0), epoch, (int) reached[0], reached[1], neighbour, limit));
            long[] next = page.next();
            pages.add(page.ends());
            reached = next == null ? END : Arrays.copyOf(next, 2);
            return true;
        }
    }

    /**
     * @param limit of each duty's page
     * @param perNumber one busy number must not stand for the whole network, so it gives at most this many
     */
    Edges take(int duties, long epoch, int limit, int perNumber) {
        List<Stretch> all = IntStream.range(0, duties).mapToObj(Stretch::new).toList();
        List<Stretch> unread = all;
        for (int page = 1; ; page++) {
            fanOut.each(unread, stretch -> stretch.readOn(epoch, limit));
            long[] cut = all.stream()
                    .map(stretch -> stretch.reached)
                    .min(Arrays::compare)
                    .orElseThrow();
            Edges edges = through(cut, all, perNumber);
            if (cut == END || edges.size() >= limit / ENOUGH_ONE_IN || page == MOST_PAGES) {
                return edges;
            }
            unread = all.stream().filter(stretch -> stretch.reached != END).toList();
        }
    }

    private Edges through(long[] cut, List<Stretch> all, int perNumber) {
        Edges edges = new Edges(0);
        Map<Long, Integer> taken = new HashMap<>();
        all.stream().flatMap(stretch -> stretch.pages.stream()).forEach(ends -> {
            for (int at = 0; at < ends.length; at += 2) {
                long[] place = {
                    grouping.shardOf(ends[at], 0), grouping.sharding().key(ends[at])
                };
                if (Arrays.compare(place, cut) <= 0 && taken.merge(ends[at], 1, Integer::sum) <= perNumber) {
                    edges.add(ends[at], ends[at + 1]);
                }
            }
        });
        return edges;
    }
}
