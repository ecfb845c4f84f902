package dev.tercet.experiments.neighbour;

import dev.tercet.experiments.core.Recording;
import dev.tercet.experiments.core.Result;
import dev.tercet.kernel.SliceGraph;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Sections;
import dev.tercet.model.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;

/** {@code Reload FILE SLICES THREADS STEP_MB...}: one slice loads its site's first sights, and then its own image. */
public final class Reload {
    private Reload() {}

    public static void main(String[] args) {
        int threads = Integer.parseInt(args[2]);
        List<byte[]> log = firstSights(new Recording(args[0]), threads);
        for (int i = 3; i < args.length; i++) {
            try (SliceGraph graph = KernelRate.wholeSite(0, Integer.parseInt(args[1]), threads)) {
                load(graph, log, Integer.parseInt(args[i]));
                try (SliceGraph copy = KernelRate.wholeSite(0, Integer.parseInt(args[1]), threads)) {
                    copy(graph, copy);
                }
            }
        }
    }

    private static List<byte[]> firstSights(Recording recording, int threads) {
        EdgeCodec codec = new EdgeCodec(new Homes(Topology.halvard(), KernelRate.SEED));
        List<byte[]> log = new ArrayList<>();
        try (SliceGraph deduplicator = KernelRate.wholeSite(0, 1, threads)) {
            for (int epoch = 0; epoch < recording.epochs(); epoch++) {
                log.add(codec.encode(deduplicator.sift(recording.epoch(epoch))));
            }
        }
        return log;
    }

    private static void copy(SliceGraph graph, SliceGraph copy) {
        long saveNanos = 0;
        long restoreNanos = 0;
        long bytes = 0;
        for (OptionalLong next = OptionalLong.of(0); next.isPresent(); ) {
            long start = System.nanoTime();
            SliceGraph.Piece piece = graph.save(next.getAsLong(), 2 << 20);
            long saved = System.nanoTime();
            copy.restore(piece.bytes());
            saveNanos += saved - start;
            restoreNanos += System.nanoTime() - saved;
            bytes += piece.bytes().length;
            next = piece.next();
        }
        copy.finishRestoring();
        System.out.printf(
                Locale.ROOT,
                "  an image of %d MB: save %.1f s, restore %.1f s, into %d MB%n",
                bytes / 1_000_000,
                saveNanos / 1e9,
                restoreNanos / 1e9,
                copy.bytes() / 1_000_000);
    }

    private static void load(SliceGraph graph, List<byte[]> log, int stepMb) {
        Duration cpuBefore = Result.cpu();
        long decodeNanos = 0;
        long loadNanos = 0;
        long total = 0;
        for (int from = 0, to = 0; from < log.size(); from = to) {
            for (long bytes = 0; to < log.size() && bytes < stepMb << 20; to++) {
                bytes += log.get(to).length;
            }
            long start = System.nanoTime();
            List<byte[]> step = log.subList(from, to);
            Edges edges = new Edges(step.stream()
                    .mapToInt(payload -> EdgeCodec.count(payload, Sections.ALL))
                    .sum());
            step.forEach(payload -> EdgeCodec.decode(payload, Sections.ALL, edges));
            long decoded = System.nanoTime();
            graph.load(edges);
            decodeNanos += decoded - start;
            loadNanos += System.nanoTime() - decoded;
            total += edges.size();
        }
        System.out.printf(
                Locale.ROOT,
                "steps of %2d MB: %,d edges, %d MB of graph; decode %.1f s, load %.1f s, cpu %.1f s%n",
                stepMb,
                total,
                graph.bytes() / 1_000_000,
                decodeNanos / 1e9,
                loadNanos / 1e9,
                Result.cpu().minus(cpuBefore).toMillis() / 1e3);
    }
}
