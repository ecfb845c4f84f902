package dev.tercet.experiments.core;

import dev.tercet.kernel.SliceGraph;
import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.Topology;
import dev.tercet.planner.Planner;
import dev.tercet.planner.Traffic;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * {@code Footprint FILE SLICES THREADS}: builds every slice of the five Halvard sites under the planner's plan, one
 * site at a time, and prints the memory and the rates of a slice. Replicas are equal, so the cluster's memory is twice the
 * sum.
 */
public final class Footprint {
    private static final long SEED = 1;
    private static final Topology TOPOLOGY = Topology.halvard();
    private static final Homes HOMES = new Homes(TOPOLOGY, SEED);
    private static final Plan PLAN = Planner.plan(TOPOLOGY, Set.of(), Traffic.expected(TOPOLOGY));

    private final Recording recording;
    private final int parts;
    private final int threads;
    private long bytes;
    private long edges;
    private long triangles;
    private long siftedRecords;
    private long countedEdges;
    private long heldEdges;
    private long siftNanos;
    private long applyNanos;
    private long loadNanos;

    private Footprint(Recording recording, int parts, int threads) {
        this.recording = recording;
        this.parts = parts;
        this.threads = threads;
    }

    public static void main(String[] args) throws IOException {
        Footprint footprint =
                new Footprint(new Recording(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]));
        for (int site = 0; site < TOPOLOGY.sites().size(); site++) {
            footprint.build(site);
        }
        footprint.print();
    }

    private void build(int site) throws IOException {
        List<SliceGraph> slices =
                IntStream.range(0, parts).mapToObj(index -> slice(site, index)).toList();
        try (SliceGraph reloaded = slice(site, 0)) {
            for (int epoch = 0; epoch < recording.epochs(); epoch++) {
                Edges fresh =
                        only(PLAN.counted(site), sift(slices, only(PLAN.held().get(site), recording.epoch(epoch))));
                apply(slices, fresh);
                loadNanos -= System.nanoTime();
                reloaded.load(fresh);
                loadNanos += System.nanoTime();
            }
        }
        long siteBytes = slices.stream().mapToLong(SliceGraph::bytes).sum();
        var work = slices.stream().mapToLong(SliceGraph::work).summaryStatistics();
        long residentBytes = Result.status("VmRSS");
        slices.forEach(SliceGraph::close);
        System.out.printf(
                Locale.ROOT,
                "%-10s %5d MB; closing frees %5d MB of RSS; busiest slice %.2f x the mean work%n",
                TOPOLOGY.siteName(site),
                siteBytes / 1_000_000,
                (residentBytes - Result.status("VmRSS")) / 1_000_000,
                work.getMax() / work.getAverage());
        bytes += siteBytes;
    }

    private Edges sift(List<SliceGraph> slices, Edges records) {
        Edges unseen = new Edges(records.size());
        siftNanos -= System.nanoTime();
        slices.forEach(slice -> unseen.addAll(slice.sift(records)));
        siftNanos += System.nanoTime();
        siftedRecords += records.size();
        heldEdges += unseen.size();
        return unseen;
    }

    private void apply(List<SliceGraph> slices, Edges fresh) {
        applyNanos -= System.nanoTime();
        for (SliceGraph slice : slices) {
            Credits credits = slice.apply(fresh);
            edges += credits.edges();
            triangles += credits.triangles();
        }
        applyNanos += System.nanoTime();
        countedEdges += fresh.size();
    }

    private void print() {
        System.out.printf(
                Locale.ROOT,
                "%,d distinct edges, %,d triangles; an edge is counted at %.2f sites and only kept at %.2f%n",
                edges,
                triangles,
                (double) countedEdges / edges,
                (double) (heldEdges - countedEdges) / edges);
        System.out.printf(Locale.ROOT, "%.1f bytes a distinct edge, replicas included%n", 2.0 * bytes / edges);
        System.out.printf(
                Locale.ROOT,
                "a slice, each of these alone: sifts %.1fM of the site's records/s, applies %.1fM edges/s, loads %.1fM edges/s%n",
                1e3 * parts * siftedRecords / siftNanos,
                1e3 * parts * countedEdges / applyNanos,
                1e3 * countedEdges / loadNanos);
    }

    private SliceGraph slice(int site, int index) {
        return new SliceGraph(HOMES, PLAN, site, index, parts, SEED, threads);
    }

    private static Edges only(long classes, Edges all) {
        Edges some = new Edges(all.size());
        for (int i = 0; i < all.size(); i++) {
            if ((classes >>> HOMES.edgeClass(all.first(i), all.second(i)) & 1) != 0) {
                some.add(all.first(i), all.second(i));
            }
        }
        return some;
    }
}
