package dev.tercet.tally;

import dev.tercet.jvm.FileDisk;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.model.Credits;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures one tally on a real disk, with credits spread evenly, which is the worst case for caches and for surges.
 *
 * <p>Arguments: folder, subscribers, rows a second, seconds of history, threads, and optionally the node's memory in MB.
 * See journal/tally.md.
 */
final class TallyBenchmark {
    private static final int DUTIES = 4;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Platform platform;
    private final Identity identity;
    private final int subscribers;
    private final int rowsPerEpoch;
    private final Store store;
    private long encodeNanos;
    private long creditBytes;
    private long applyCpuNanos;

    private TallyBenchmark(Platform platform, int subscribers, int rowsPerS, int seconds) {
        this.platform = platform;
        this.subscribers = subscribers;
        this.rowsPerEpoch = rowsPerS / 10;
        identity = OneTally.identity("benchmark", seconds);
        store = OneTally.store(platform, identity);
    }

    static void main(String[] args) {
        int seconds = Integer.parseInt(args[3]);
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            long memoryBytes = args.length > 5 ? Long.parseLong(args[5]) << 20 : Long.MAX_VALUE;
            Disk disk = new FileDisk(Path.of(args[0]));
            Platform platform = new Platform(
                    scheduler,
                    scheduler.scope(),
                    null,
                    null,
                    null,
                    disk,
                    Integer.parseInt(args[4]),
                    memoryBytes,
                    Map::of);
            TallyBenchmark benchmark =
                    new TallyBenchmark(platform, Integer.parseInt(args[1]), Integer.parseInt(args[2]), seconds);
            scheduler.scope().async(() -> benchmark.run(seconds)).join();
            disk.delete(benchmark.identity.folder());
        }
    }

    private Object run(int seconds) {
        store.recover();
        apply(10 * seconds);
        lookups(seconds);
        IntStream.of(1, 10, 60, 300, 900).filter(window -> window < seconds).forEach(this::surges);
        double snapshotMs = millis(store::takeSnapshot);
        store.close();
        try (Store again = OneTally.store(platform, identity)) {
            System.out.printf("snapshot %.0f ms, restart from it %.0f ms%n", snapshotMs, millis(again::recover));
        }
        return null;
    }

    private void apply(int epochs) {
        double[] times = new double[epochs];
        for (int i = 0; i < epochs; i++) {
            List<byte[]> payloads =
                    IntStream.range(0, DUTIES).mapToObj(_ -> credits()).toList();
            applyCpuNanos -= cpuNanos();
            times[i] = millis(() -> store.apply(store.applied() + 1, payloads));
            applyCpuNanos += cpuNanos();
        }
        double rows = (double) epochs * rowsPerEpoch;
        long held = IntStream.range(0, Table.SHARDS)
                .map(shard -> store.table().shard(shard).records().size())
                .sum();
        long logBytes = store.log().span().all().stream()
                .mapToLong(stored -> stored.entry().bytes())
                .sum();
        System.out.printf("encode %.1fM rows/s, %.2f bytes a row%n", rows * 1e3 / encodeNanos, creditBytes / rows);
        System.out.printf(
                "apply %.1fM rows/s, %.0f ns of CPU a row; an epoch: %s%n",
                rows / 1e3 / Arrays.stream(times).sum(), applyCpuNanos / rows, spread(times));
        System.out.printf(
                "%d subscribers at %.1f bytes; log %.2f bytes a row%n",
                held, (double) store.tableBytes() / held, logBytes / rows);
    }

    private void lookups(int seconds) {
        Lookup lookup = new Lookup(platform, new ReadBudget(platform), store);
        for (long back : new long[] {5, 10L * seconds}) {
            List<Long> at = List.of(store.applied() - back);
            String plain = repeat(200, _ -> lookup.subscribers(List.of(number(random.nextInt(subscribers))), at));
            String hub = repeat(20, _ -> lookup.subscribers(List.of(number(0)), at));
            System.out.printf("%d epochs back: a subscriber %s; a hub %s%n", back, plain, hub);
        }
    }

    private void surges(int windowS) {
        Ranker ranker = new Ranker(platform, new ReadBudget(platform), store);
        long first = store.applied() - 50;
        long cpuBefore = cpuNanos();
        double coldMs = millis(() -> ranker.top(10L * windowS, 20, List.of(first)));
        long coldCpuMs = (cpuNanos() - cpuBefore) / 1_000_000;
        String warm = repeat(50, i -> ranker.top(10L * windowS, 20, List.of(first + 1 + i)));
        System.out.printf(
                "surges over %d s: first %.0f ms (%d of CPU); each next epoch %s%n", windowS, coldMs, coldCpuMs, warm);
    }

    /** Subscriber 0 is a hub, and changes in every epoch. */
    private byte[] credits() {
        int size = rowsPerEpoch / DUTIES;
        int stride = subscribers / size;
        long[] numbers = new long[size];
        Arrays.setAll(numbers, i -> number(i == 0 ? 0 : i * stride + random.nextInt(stride)));
        Credits credits = Credits.of(
                size,
                size,
                numbers,
                random.longs(size, 0, 6).toArray(),
                random.ints(size, 0, 2).toArray());
        long start = System.nanoTime();
        byte[] payload = OneTally.encode(credits);
        encodeNanos += System.nanoTime() - start;
        creditBytes += payload.length;
        return payload;
    }

    /** Scatters the subscribers over ten digits after the prefix. */
    private static long number(int index) {
        return 10_000_000_000L + index * 2_654_435_761L % 10_000_000_000L;
    }

    private static String repeat(int times, IntConsumer action) {
        return spread(IntStream.range(0, times)
                .mapToDouble(i -> millis(() -> action.accept(i)))
                .toArray());
    }

    private static String spread(double[] millis) {
        double[] sorted = Arrays.stream(millis).sorted().toArray();
        return "median %.2f ms, max %.1f ms".formatted(sorted[sorted.length / 2], sorted[sorted.length - 1]);
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static double millis(Runnable action) {
        long start = System.nanoTime();
        action.run();
        return (System.nanoTime() - start) / 1e6;
    }
}
