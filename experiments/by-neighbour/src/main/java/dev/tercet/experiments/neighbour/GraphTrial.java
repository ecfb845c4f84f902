package dev.tercet.experiments.neighbour;

import dev.tercet.experiments.core.CoreRate;
import dev.tercet.graph.Duty;
import dev.tercet.graph.PageReader;
import dev.tercet.graph.Shard;
import dev.tercet.kernel.SliceGraph;
import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import dev.tercet.model.Topology;
import dev.tercet.workload.Spec;
import dev.tercet.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Runs the same epochs through shard files and through the kernel, in turn, and fails if any epoch's credits differ.
 * One site counts everything, on one thread. Times are that thread's CPU time, so they leave out waiting for the disk,
 * and garbage collection. No network, log or tally is timed.
 *
 * <pre>
 * GraphTrial WORKLOAD EDGES GROUPS CACHE_SHARE EPOCH_RECORDS EPOCHS
 * GraphTrial warm 20000000 4 1.1 200000 30      in files, all cached
 * GraphTrial warm 20000000 4 0 200000 30        in deltas
 * GraphTrial warm 20000000 4 0.02 1000 600      from disk
 * </pre>
 *
 * The kernel gets as many slices as there are groups. The first third of the epochs warm up, and the last ends the
 * stream. To see the reads of a large graph, keep epochs far smaller than the number of pages: records that meet in one
 * page share its read.
 */
public final class GraphTrial {
    private static final long SEED = CoreRate.SEED;
    private static final int LOAD_RECORDS = 1 << 20;
    private static final int EDGES_PER_PERSON = 11;
    private static final int PEOPLE_PER_BLOCK = 120;

    /** The credits of an epoch, with the subscribers' shares reduced to a checksum. */
    private record Summary(long triangles, long edges, long checksum) {
        static Summary of(List<Credits> all) {
            long[] checksum = {0};
            for (Credits credits : all) {
                credits.forEach((subscriber, closed, contacts) ->
                        checksum[0] += Numbers.hash(subscriber, 1) * closed + Numbers.hash(subscriber, 2) * contacts);
            }
            return new Summary(
                    all.stream().mapToLong(Credits::triangles).sum(),
                    all.stream().mapToLong(Credits::edges).sum(),
                    checksum[0]);
        }
    }

    private final Spec spec;
    private final List<SliceGraph> slices;
    private long records;
    private long newEdges;
    private long triangles;
    private long filesNanos;
    private long filesWallNanos;
    private long kernelNanos;

    private GraphTrial(Spec spec, List<SliceGraph> slices) {
        this.spec = spec;
        this.slices = slices;
    }

    public static void main(String[] args) throws IOException {
        Spec spec = specOf(Spec.Kind.valueOf(args[0].toUpperCase(Locale.ROOT)), Long.parseLong(args[1]));
        int groups = Integer.parseInt(args[2]);
        int epochRecords = Integer.parseInt(args[4]);
        int epochs = Integer.parseInt(args[5]);
        List<SliceGraph> slices = IntStream.range(0, groups)
                .mapToObj(slice -> KernelRate.wholeSite(slice, groups, 1))
                .toList();
        GraphTrial trial = new GraphTrial(spec, slices);
        long start = spec.records() - (long) epochs * epochRecords;
        double cacheShare = Double.parseDouble(args[3]);
        Edges history = trial.loadHistory(start);
        try (FileSite site = new FileSite(
                new Duty(CoreRate.HOMES, CoreRate.PLAN, 0),
                SEED,
                groups,
                cacheShare > 0 ? history : new Edges(0),
                cacheShare)) {
            for (int from = 0; cacheShare == 0 && from < history.size(); from += LOAD_RECORDS) {
                Edges piece = new Edges(LOAD_RECORDS);
                for (int i = from; i < Math.min(history.size(), from + LOAD_RECORDS); i++) {
                    piece.add(history.first(i), history.second(i));
                }
                site.apply(piece);
            }
            trial.run(site, start, epochRecords, epochs);
        }
        slices.forEach(SliceGraph::close);
    }

    private static Spec specOf(Spec.Kind kind, long edges) {
        boolean kronecker = kind == Spec.Kind.KRONECKER;
        long records = kronecker ? edges : (long) (edges / kind.usualNewShare());
        List<Spec.Site> sites = Spec.sitesOf(Topology.halvard());
        // Rounded up to the generator's blocks. With too few people, the timed epochs would start new circles, whose
        // edges close almost nothing.
        long block = (long) PEOPLE_PER_BLOCK * kind.usualDensity() * sites.size();
        long people = kronecker ? 0 : Math.ceilDiv(edges / EDGES_PER_PERSON / kind.usualDensity(), block) * block;
        return new Spec(
                kind, SEED, sites, records, people, Spec.DEFAULT_PACE, kind.usualNewShare(), true, kind.usualDensity());
    }

    /** Gives the kernel the edges before this record, and returns them. A carrier's repeats are not generated. */
    private Edges loadHistory(long untilRecord) {
        Spec source = spec.kind() == Spec.Kind.KRONECKER
                ? spec
                : new Spec(
                        spec.kind(),
                        SEED,
                        spec.sites(),
                        spec.records(),
                        spec.subscribers(),
                        spec.paceRecordsPerS(),
                        1,
                        true,
                        spec.density());
        long end = source == spec ? untilRecord : (long) (untilRecord * spec.newShare());
        Edges history = new Edges(Math.toIntExact(end));
        for (long from = 0; from < end; from += LOAD_RECORDS) {
            Edges fresh = sift(generate(source, from, Math.min(end, from + LOAD_RECORDS)));
            slices.forEach(slice -> slice.load(fresh));
            history.addAll(fresh);
        }
        return history;
    }

    private void run(FileSite site, long start, int epochRecords, int epochs) throws IOException {
        long filedEntries = site.sum(shard -> shard.digest().entries());
        long warmUpReads = 0;
        for (int epoch = 0; epoch < epochs; epoch++) {
            if (epoch == epochs / 3) {
                records = newEdges = triangles =
                        filesNanos = filesWallNanos = kernelNanos = site.messageBytes = site.changeBytes = 0;
                warmUpReads = site.cache.reads();
            }
            long from = start + (long) epoch * epochRecords;
            compare(site, generate(spec, from, from + epochRecords));
        }
        double entries = site.sum(shard -> shard.digest().entries());
        print(
                "%s: %,.0f edges; %,d records timed, %.1f%% new, closing %,d triangles; both agree",
                spec.kind(), entries / 2, records, 100.0 * newEdges / records, triangles);
        print(
                "  CPU a record: by owner %.2f us (%.2f by the clock), by neighbour %.2f us",
                filesNanos / 1e3 / records, filesWallNanos / 1e3 / records, kernelNanos / 1e3 / records);
        print(
                "  reads a record %.3f; bytes a new edge: messages %.0f, change log %.1f",
                (double) (site.cache.reads() - warmUpReads) / records,
                (double) site.messageBytes / newEdges,
                (double) site.changeBytes / newEdges);
        print(
                "  memory, bytes an edge: index %.3f, cache %.2f, deltas %.2f (they hold %.1f%%); kernel %.1f",
                2 * site.sum(Shard::indexBytes) / entries,
                2 * site.cache.bytes() / entries,
                2 * site.sum(Shard::deltaBytes) / entries,
                100 * (1 - filedEntries / entries),
                2 * slices.stream().mapToLong(SliceGraph::bytes).sum() / entries);
        long before = cpuNanos();
        site.rewrite();
        print(
                "  rewritten at %.0f ns of CPU an entry, to %.2f bytes an edge on disk",
                (cpuNanos() - before) / entries,
                2.0 * PageReader.PAGE_BYTES * site.sum(shard -> shard.file().pages()) / entries);
    }

    private void compare(FileSite site, Edges epoch) {
        site.files.dropCache();
        long startWall = System.nanoTime();
        long start = cpuNanos();
        List<Credits> byFiles = site.apply(epoch);
        long middle = cpuNanos();
        filesWallNanos += System.nanoTime() - startWall;
        Edges fresh = sift(epoch);
        List<Credits> byKernel =
                slices.stream().map(slice -> slice.apply(fresh).asInProduct()).toList();
        kernelNanos += cpuNanos() - middle;
        filesNanos += middle - start;
        Summary summary = Summary.of(byFiles);
        if (!summary.equals(Summary.of(byKernel))) {
            throw new IllegalStateException("the files give " + summary + ", the kernel " + Summary.of(byKernel));
        }
        records += epoch.size();
        newEdges += summary.edges;
        triangles += summary.triangles;
    }

    private Edges sift(Edges epoch) {
        Edges fresh = new Edges(0);
        slices.forEach(slice -> fresh.addAll(slice.sift(epoch)));
        return fresh;
    }

    private static Edges generate(Spec source, long fromRecord, long untilRecord) {
        Workload workload = source.workload();
        Edges edges = new Edges((int) (untilRecord - fromRecord));
        for (int site = 0; site < source.sites().size(); site++) {
            long first = source.partOf(site, fromRecord);
            long[] ends = workload.batch(site, first, (int) (source.partOf(site, untilRecord) - first));
            for (int i = 0; i < ends.length; i += 2) {
                if (ends[i] != ends[i + 1]) {
                    edges.add(Math.min(ends[i], ends[i + 1]), Math.max(ends[i], ends[i + 1]));
                }
            }
        }
        return edges;
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static void print(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }
}
