package dev.tercet.slice;

import dev.tercet.cluster.HostedParts;
import dev.tercet.kernel.SliceGraph;
import dev.tercet.model.Edges;
import dev.tercet.model.Part;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.LongStream;

/** What one slice can be asked about its graph. The graph runs ahead of T, so answers may include newer edges. */
final class SliceQuestions {
    /** Past this, a subscriber is no candidate for a ring, and its neighbours are not looked through. */
    private static final int MAX_RING_DEGREE = 4_096;

    record Neighbours(Part part, long epoch, long number, long after, int limit) {}

    /** For each of {@code others} in turn, the apexes above it; for the first, only those above {@code afterApex}. */
    record Wedges(Part part, long epoch, long number, long[] others, long afterApex, int limit) {}

    /** @param numbers ascending */
    record Among(Part part, long epoch, long[] numbers) {}

    /** The reply pairs the index of each number with each of its neighbours. */
    record Rows(Part part, long epoch, long[] numbers, long after, int limit) {}

    record Dates(Part part, long after, long through, long[] ends) {}

    /** @param applied no edge that went into the answer is newer than this epoch */
    record Found(long[] values, long applied) {}

    static final Rpc<Neighbours, Found> NEIGHBOURS = new Rpc<>("slice.neighbours", Neighbours.class, Found.class);
    static final Rpc<Wedges, Found> WEDGES = new Rpc<>("slice.wedges", Wedges.class, Found.class);
    static final Rpc<Among, Found> AMONG = new Rpc<>("slice.among", Among.class, Found.class);
    static final Rpc<Rows, Found> ROWS = new Rpc<>("slice.rows", Rows.class, Found.class);
    static final Rpc<Dates, Found> DATES = new Rpc<>("slice.dates", Dates.class, Found.class);

    private final HostedParts<Slice> hosted;
    private final long epochWaitMillis;

    SliceQuestions(Network network, HostedParts<Slice> hosted, long epochWaitMillis) {
        this.epochWaitMillis = epochWaitMillis;
        this.hosted = hosted;
        network.serve(NEIGHBOURS, q -> look(q.part, q.epoch, graph -> graph.neighbours(q.number, q.after, q.limit)));
        network.serve(WEDGES, q -> look(q.part, q.epoch, graph -> wedges(graph, q)));
        network.serve(AMONG, q -> look(q.part, q.epoch, graph -> among(graph, q.numbers)));
        network.serve(ROWS, q -> look(q.part, q.epoch, graph -> rows(graph, q)));
        network.serve(DATES, q -> {
            Slice slice = hosted.get(q.part);
            return slice.ask(
                    q.through,
                    epochWaitMillis,
                    () -> new Found(slice.dating().epochsOf(Edges.wrap(q.ends), q.after, q.through), q.through));
        });
    }

    private Found look(Part part, long epoch, Function<SliceGraph, long[]> question) {
        Slice slice = hosted.get(part);
        return slice.ask(epoch, epochWaitMillis, () -> new Found(slice.graph().look(question), slice.entered()));
    }

    private static long[] wedges(SliceGraph graph, Wedges q) {
        LongStream.Builder pairs = LongStream.builder();
        int left = q.limit;
        for (int i = 0; i < q.others.length && left > 0; i++) {
            long other = q.others[i];
            for (long apex : graph.apexes(q.number, other, i == 0 ? Math.max(other, q.afterApex) : other, left)) {
                pairs.add(other).add(apex);
                left--;
            }
        }
        return pairs.build().toArray();
    }

    private static long[] rows(SliceGraph graph, Rows q) {
        LongStream.Builder pairs = LongStream.builder();
        for (int i = 0; i < q.numbers.length; i++) {
            for (long other : graph.neighbours(q.numbers[i], q.after, q.limit)) {
                pairs.add(i).add(other);
            }
        }
        return pairs.build().toArray();
    }

    private static long[] among(SliceGraph graph, long[] numbers) {
        LongStream.Builder pairs = LongStream.builder();
        for (long number : numbers) {
            for (long other : graph.neighbours(number, number, MAX_RING_DEGREE)) {
                if (Arrays.binarySearch(numbers, other) >= 0) {
                    pairs.add(number).add(other);
                }
            }
        }
        return pairs.build().toArray();
    }
}
