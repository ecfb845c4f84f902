package dev.tercet.experiments.neighbour;

import dev.tercet.experiments.core.Recording;
import dev.tercet.experiments.core.Result;
import dev.tercet.kernel.SliceGraph;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * {@code Growth EDGES THREADS}: loads one slice with random edges, to a mean degree of 22, and prints how memory and
 * the slowest batch follow its size. Then it times sifting and applying, with the graph far beyond any cache.
 */
public final class Growth {
    private static final int REPORTS = 4;
    private static final int TIMED_EPOCHS = 20;
    private static final long FIRST_NUMBER = 47_000_000_000L;

    private Growth() {}

    public static void main(String[] args) throws IOException {
        long edges = Long.parseLong(args[0]);
        SplittableRandom random = new SplittableRandom(1);
        int batches = (int) (edges / REPORTS / Recording.EPOCH_RECORDS);
        try (SliceGraph graph = KernelRate.wholeSite(0, 1, Integer.parseInt(args[1]))) {
            long emptyBytes = Result.status("VmRSS");
            for (int report = 1; report <= REPORTS; report++) {
                long[] nanos = LongStream.range(0, batches)
                        .map(_ -> time(batch(random, edges), graph::load))
                        .sorted()
                        .toArray();
                System.out.printf(
                        Locale.ROOT,
                        "%4dM edges: %5d MB, RSS up %5d MB; a batch loads in %d ms (median), %d ms (slowest)%n",
                        edges * report / REPORTS / 1_000_000,
                        graph.bytes() / 1_000_000,
                        (Result.status("VmRSS") - emptyBytes) / 1_000_000,
                        nanos[batches / 2] / 1_000_000,
                        nanos[batches - 1] / 1_000_000);
            }
            long[] nanos = LongStream.range(0, 3 * TIMED_EPOCHS)
                    .map(_ -> time(batch(random, edges), records -> graph.apply(graph.sift(records))))
                    .skip(2 * TIMED_EPOCHS)
                    .toArray();
            System.out.printf(
                    Locale.ROOT,
                    "then sifts and applies %.2fM new edges/s%n",
                    1e3
                            * TIMED_EPOCHS
                            * Recording.EPOCH_RECORDS
                            / LongStream.of(nanos).sum());
        }
    }

    private static Edges batch(SplittableRandom random, long edges) {
        Edges batch = new Edges(Recording.EPOCH_RECORDS);
        while (batch.size() < Recording.EPOCH_RECORDS) {
            long u = FIRST_NUMBER + random.nextLong(edges / 11);
            long v = FIRST_NUMBER + random.nextLong(edges / 11);
            if (u != v) {
                batch.add(Math.min(u, v), Math.max(u, v));
            }
        }
        return batch;
    }

    private static long time(Edges batch, Consumer<Edges> step) {
        long startNanos = System.nanoTime();
        step.accept(batch);
        return System.nanoTime() - startNanos;
    }
}
