package dev.tercet.experiments.cells;

import dev.tercet.experiments.core.Recording;
import dev.tercet.experiments.neighbour.KernelRate;
import dev.tercet.kernel.SliceGraph;
import dev.tercet.kernel.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * {@code SlicesOrCells FILE}: splits one site into 4, 10 and 20 parts in both ways, and counts the same stream.
 *
 * <p>With colour cells, every subscriber has one of c colours, and there is a cell for each triple of colours. A cell
 * gets only the edges whose two colours are in its triple, and counts the triangles with exactly its colours. That is
 * the rule that Tercet uses between sites, so a cell is the product's own kernel under a plan that gives it a single
 * triple, and the two sides differ in nothing but the split.
 *
 * <p>Each part runs on one thread and is timed by its CPU time. The site's rate is that of its slowest part.
 */
public final class SlicesOrCells {
    private static final long SEED = 1;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Recording recording;
    private final Set<Long> counts = new HashSet<>();

    /** Picks the edges that a part is sent. */
    private interface Route {
        boolean takes(long u, long v);
    }

    private static final class Part {
        final SliceGraph graph;
        final Route sifts;
        final Route applies;
        long cpuNanos;
        long edgesReceived;
        long creditRows;
        long triangles;

        Part(SliceGraph graph, Route sifts, Route applies) {
            this.graph = graph;
            this.sifts = sifts;
            this.applies = applies;
        }

        Edges sift(Edges records) {
            Edges own = routed(records, sifts);
            return timed(() -> graph.sift(own));
        }

        void apply(Edges fresh) {
            Edges own = routed(fresh, applies);
            Credits credits = timed(() -> graph.apply(own));
            edgesReceived += own.size();
            creditRows += credits.size();
            triangles += credits.triangles();
        }

        private <T> T timed(Supplier<T> step) {
            cpuNanos -= THREADS.getCurrentThreadCpuTime();
            T result = step.get();
            cpuNanos += THREADS.getCurrentThreadCpuTime();
            return result;
        }
    }

    private SlicesOrCells(Recording recording) {
        this.recording = recording;
    }

    public static void main(String[] args) {
        SlicesOrCells experiment = new SlicesOrCells(new Recording(args[0]));
        // The first row also pays for compiling, so it is run twice.
        experiment.measure("warm-up", slices(4));
        for (int colours = 2; colours <= 4; colours++) {
            experiment.measure("slices", slices(Regions.triples(colours)));
            experiment.measure("cells", cells(colours));
        }
        if (experiment.counts.size() != 1) {
            throw new IllegalStateException("the layouts disagree: " + experiment.counts);
        }
    }

    private static List<Part> slices(int parts) {
        return IntStream.range(0, parts)
                .mapToObj(index -> new Part(
                        KernelRate.wholeSite(index, parts, 1),
                        (_, v) -> Numbers.part(v, KernelRate.SEED, parts) == index,
                        (_, _) -> true))
                .toList();
    }

    private static List<Part> cells(int colours) {
        // No number starts with a zero, so every colour comes from the hash.
        List<Topology.Site> unmatched = IntStream.range(0, colours)
                .mapToObj(colour -> new Topology.Site("c" + colour, "0" + colour, 0, 0, null))
                .toList();
        Homes homes = new Homes(new Topology(unmatched, List.of(), null), SEED);
        List<Integer> cells =
                IntStream.range(0, Regions.triples(colours)).boxed().toList();
        Plan plan = new Plan(cells, List.of(), Collections.nCopies(colours, 0), List.of());
        return cells.stream()
                .map(cell -> {
                    long classes = plan.counted(cell);
                    // Sifting goes to a cell that holds the edge anyway, chosen by hash so that all share it.
                    Route sifts = (u, v) ->
                            plan.owner(homes.of(u), homes.of(v), Numbers.part(31 * u + v, SEED, colours)) == cell;
                    return new Part(
                            new SliceGraph(homes, plan, cell, 0, 1, SEED, 1),
                            sifts,
                            (u, v) -> (classes >>> homes.edgeClass(u, v) & 1) != 0);
                })
                .toList();
    }

    private void measure(String layout, List<Part> parts) {
        long edges = 0;
        for (int epoch = 0; epoch < recording.epochs(); epoch++) {
            Edges records = recording.epoch(epoch);
            Edges fresh = new Edges(records.size());
            parts.parallelStream().map(part -> part.sift(records)).toList().forEach(fresh::addAll);
            parts.parallelStream().forEach(part -> part.apply(fresh));
            edges += fresh.size();
        }
        long triangles = sum(parts, part -> part.triangles);
        counts.add(triangles);
        System.out.printf(
                Locale.ROOT,
                "%-7s x%-2d site %5.2fM records/s  cpu %5.1f s  an edge: %5.1f B (largest part %4.1f), sent to %4.1f parts, %4.1f credit rows  triangles %d%n",
                layout,
                parts.size(),
                1e3 * recording.records() / max(parts, part -> part.cpuNanos),
                sum(parts, part -> part.cpuNanos) / 1e9,
                (double) sum(parts, part -> part.graph.bytes()) / edges,
                (double) max(parts, part -> part.graph.bytes()) / edges,
                (double) sum(parts, part -> part.edgesReceived) / edges,
                (double) sum(parts, part -> part.creditRows) / edges,
                triangles);
        parts.forEach(part -> part.graph.close());
    }

    private static Edges routed(Edges all, Route route) {
        Edges some = new Edges(all.size());
        for (int i = 0; i < all.size(); i++) {
            if (route.takes(all.first(i), all.second(i))) {
                some.add(all.first(i), all.second(i));
            }
        }
        return some;
    }

    private static long sum(List<Part> parts, ToLongFunction<Part> figure) {
        return parts.stream().mapToLong(figure).sum();
    }

    private static long max(List<Part> parts, ToLongFunction<Part> figure) {
        return parts.stream().mapToLong(figure).max().orElseThrow();
    }
}
