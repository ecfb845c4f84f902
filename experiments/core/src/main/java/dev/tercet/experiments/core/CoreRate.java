package dev.tercet.experiments.core;

import dev.tercet.kernel.SliceGraph;
import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** {@code CoreRate FILE THREADS}: one slice sifts and counts a whole stream, and every subscriber's total is kept. */
public final class CoreRate {
    public static final long SEED = 1;

    private final Longs[] totals;

    private CoreRate(int threads) {
        totals = Stream.generate(Longs::new).limit(threads).toArray(Longs[]::new);
    }

    public static void main(String[] args) throws IOException {
        int threads = Integer.parseInt(args[1]);
        try (SliceGraph graph = wholeSite(0, 1, threads)) {
            new CoreRate(threads).run(new Recording(args[0]), graph);
        }
    }

    /** A slice of a site that counts every triple. */
    public static SliceGraph wholeSite(int index, int parts, int threads) {
        Topology topology = Topology.halvard();
        int regions = topology.sites().size();
        List<Integer> owners = Collections.nCopies(Regions.triples(regions), 0);
        Plan plan = new Plan(owners, List.of(), Collections.nCopies(regions, 0), List.of());
        return new SliceGraph(new Homes(topology, SEED), plan, 0, index, parts, SEED, threads);
    }

    /** Reading and totalling overlap the counting, as they do in a node and in the peer. */
    private void run(Recording recording, SliceGraph graph) throws IOException {
        Result result = new Result();
        CompletableFuture<Edges> next = CompletableFuture.completedFuture(recording.epoch(0));
        CompletableFuture<Void> totalled = CompletableFuture.completedFuture(null);
        long triangles = 0;
        try (ExecutorService beside = Executors.newCachedThreadPool()) {
            for (int epoch = 1; epoch <= recording.epochs(); epoch++) {
                Edges records = next.join();
                int following = epoch;
                if (following < recording.epochs()) {
                    next = CompletableFuture.supplyAsync(() -> recording.epoch(following), beside);
                }
                Credits credits = graph.apply(graph.sift(records));
                result.epoch(triangles += credits.triangles());
                totalled.join();
                totalled = CompletableFuture.runAsync(() -> total(credits), beside);
            }
            totalled.join();
        }
        result.print(
                "tercet",
                recording.records(),
                Stream.of(totals).mapToLong(Longs::fingerprint).sum(),
                graph.bytes());
    }

    private void total(Credits credits) {
        int[] lengths = new int[totals.length];
        long[][] pairs = new long[totals.length][512];
        for (int row = 0; row < credits.size(); row++) {
            int part = Numbers.part(credits.subscribers()[row], SEED, totals.length);
            pairs[part][lengths[part]] = credits.subscribers()[row];
            pairs[part][lengths[part] + 1] = credits.closed()[row];
            lengths[part] += 2 * Long.signum(credits.closed()[row]);
            if (lengths[part] == pairs[part].length) {
                totals[part].addAll(pairs[part], 0, lengths[part]);
                lengths[part] = 0;
            }
        }
        for (int part = 0; part < totals.length; part++) {
            totals[part].addAll(pairs[part], 0, lengths[part]);
        }
    }
}
