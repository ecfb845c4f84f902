package dev.tercet.slice;

import dev.tercet.cluster.HostedParts;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedSource;
import dev.tercet.model.Edges;
import dev.tercet.model.Part;
import dev.tercet.model.Regions;
import dev.tercet.model.Sections;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.slice.SiteGraph.Corners;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Pages through the edges in a slice's first-seen log that its site is the one to count, by epoch and then by ends. */
public final class EdgeScan {
    /** For the edges of epoch {@code from} that come after low-high, and then those of later epochs. */
    public record Ask(Part part, long epoch, long from, long low, long high, int limit) {}

    /** @param next from, low and high for the next page; null at the end */
    public record Found(long[] ends, long @Nullable [] next) {}

    public static final Rpc<Ask, Found> CALL = new Rpc<>("slice.scan", Ask.class, Found.class);

    private EdgeScan() {}

    static void serve(Network network, HostedParts<Slice> hosted, long epochWaitMillis) {
        network.serve(CALL, ask -> {
            Slice slice = hosted.get(ask.part);
            return slice.ask(ask.epoch, epochWaitMillis, () -> scan(slice, ask));
        });
    }

    private static Found scan(Slice slice, Ask ask) {
        long after = Math.max(ask.from - 1, slice.membership().state().record().firstEpoch());
        if (after >= ask.epoch) {
            return new Found(new long[0], null);
        }
        Chunk chunk = slice.log().read(after, countedClasses(slice), FeedSource.NO_SITE);
        return slice.scheduler().offload(() -> page(chunk, ask));
    }

    private static Found page(Chunk chunk, Ask ask) {
        LongStream.Builder ends = LongStream.builder();
        int left = ask.limit;
        for (Chunk.Item item : chunk.items()) {
            if (item.epoch() > ask.epoch) {
                break;
            }
            Edges edges = Slice.decode(List.of(item.payload()), Sections.ALL);
            Corners after = item.epoch() == ask.from ? new Corners(ask.low, ask.high) : Corners.START;
            List<Corners> sorted = IntStream.range(0, edges.size())
                    .mapToObj(i -> new Corners(edges.first(i), edges.second(i)))
                    .filter(edge -> edge.compareTo(after) > 0)
                    .sorted()
                    .toList();
            for (Corners edge : sorted) {
                ends.add(edge.low()).add(edge.high());
                if (--left == 0) {
                    return new Found(ends.build().toArray(), new long[] {item.epoch(), edge.low(), edge.high()});
                }
            }
        }
        if (chunk.through() >= ask.epoch) {
            return new Found(ends.build().toArray(), null);
        }
        // A read that brought nothing must not lose the place within the epoch.
        return new Found(
                ends.build().toArray(),
                chunk.through() < ask.from
                        ? new long[] {ask.from, ask.low, ask.high}
                        : new long[] {chunk.through() + 1, 0, 0});
    }

    private static long countedClasses(Slice slice) {
        long classes = 0;
        for (int a = 0; a < slice.plan().regions(); a++) {
            for (int b = 0; b <= a; b++) {
                if (slice.plan().edgeCounter(a, b) == slice.part().site()) {
                    classes |= 1L << Regions.edgeClass(a, b);
                }
            }
        }
        return classes;
    }
}
