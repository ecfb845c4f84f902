package dev.tercet.experiments.neighbour;

import dev.tercet.experiments.core.CoreRate;
import dev.tercet.experiments.core.Longs;
import dev.tercet.experiments.core.Recording;
import dev.tercet.experiments.core.Result;
import dev.tercet.kernel.SliceGraph;
import dev.tercet.kernel.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code KernelRate FILE THREADS}: one slice sifts and counts a whole stream, and every subscriber's total is kept. */
public final class KernelRate {
    public static final long SEED = CoreRate.SEED;

    private final Longs[] totals;
    /** For each part of the totals, an epoch's (subscriber, triangles). */
    private final long[][] pairs;

    private KernelRate(int threads) {
        totals = Stream.generate(Longs::new).limit(threads).toArray(Longs[]::new);
        pairs = new long[threads][2];
    }

    public static void main(String[] args) throws IOException {
        int threads = Integer.parseInt(args[1]);
        try (SliceGraph graph = wholeSite(0, 1, threads)) {
            new KernelRate(threads).run(new Recording(args[0]), graph);
        }
    }

    /** A slice of a site that counts every triple. */
    public static SliceGraph wholeSite(int index, int parts, int threads) {
        return new SliceGraph(CoreRate.HOMES, CoreRate.PLAN, 0, index, parts, SEED, threads);
    }

    /**
     * Reading and totalling overlap the counting, as they do in a node and in the peer. They share its pool, so that
     * there are no more threads than cores.
     */
    private void run(Recording recording, SliceGraph graph) throws IOException {
        Result result = new Result();
        CompletableFuture<Edges> next = CompletableFuture.completedFuture(recording.epoch(0));
        CompletableFuture<Void> totalled = CompletableFuture.completedFuture(null);
        long triangles = 0;
        for (int epoch = 1; epoch <= recording.epochs(); epoch++) {
            Edges records = next.join();
            int following = epoch;
            if (following < recording.epochs()) {
                next = CompletableFuture.supplyAsync(() -> recording.epoch(following));
            }
            Credits credits = graph.apply(graph.sift(records));
            result.epoch(triangles += credits.triangles());
            totalled.join();
            totalled = CompletableFuture.runAsync(() -> total(credits));
        }
        totalled.join();
        result.print(
                "kernel",
                recording.records(),
                Stream.of(totals).mapToLong(Longs::fingerprint).sum(),
                graph.bytes());
    }

    /** In as many parts as the peer has, each on a thread of its own. */
    private void total(Credits credits) {
        int[] lengths = new int[totals.length];
        for (int row = 0; row < credits.size(); row++) {
            int part = Numbers.part(credits.subscribers()[row], SEED, totals.length);
            if (lengths[part] == pairs[part].length) {
                pairs[part] = Arrays.copyOf(pairs[part], 2 * lengths[part]);
            }
            pairs[part][lengths[part]] = credits.subscribers()[row];
            pairs[part][lengths[part] + 1] = credits.closed()[row];
            lengths[part] += 2 * Long.signum(credits.closed()[row]);
        }
        IntStream.range(0, totals.length)
                .parallel()
                .forEach(part -> totals[part].addAll(pairs[part], 0, lengths[part]));
    }
}
