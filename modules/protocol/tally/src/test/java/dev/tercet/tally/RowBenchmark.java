package dev.tercet.tally;

import dev.tercet.fakes.Topologies;
import dev.tercet.jvm.FileDisk;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.Credits;
import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Measures the processor time that a row of credits costs on a busy node. Several tallies take turns, so each finds the
 * caches cold. Their populations grow, some subscribers are far busier than the rest, and they are asked for surges as
 * analysts and alerts ask. The last line is a hash of all entries and answers, which no change of speed may alter.
 *
 * <p>Arguments: folder, tallies, subscribers of each, rows in an epoch, and epochs. See journal/tally-speed.md.
 */
final class RowBenchmark {
    private static final int DUTIES = 5;

    /** In epochs, of which a cluster has four a second. */
    private static final int ANALYSTS_WINDOW = 240;

    private static final int ALERTS_WINDOW = 40;
    private static final int ALERTS_TRAIL = 12;
    private static final int UPKEEP_EVERY = 4;

    private record Tally(Store store, Store twin, Ranker analysts, Ranker alerts) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, Long> nanos = new LinkedHashMap<>();
    private final List<Tally> tallies;
    private final CreditCodec codec;
    private final int subscribers;
    private final int rows;
    private long answers;

    private RowBenchmark(Platform platform, int count, int subscribers, int rows) {
        this.subscribers = subscribers;
        this.rows = rows;
        codec = new CreditCodec(new Homes(Topologies.of(2, 1), 5), 5, count);
        tallies = IntStream.range(0, count)
                .mapToObj(index -> OneTally.store(platform, OneTally.identity("benchmark/" + index, 900)))
                .map(store -> new Tally(
                        store,
                        OneTally.store(
                                platform, OneTally.identity(store.identity().folder() + "-twin", 900)),
                        new Ranker(platform, new ReadBudget(platform), store),
                        new Ranker(platform, new ReadBudget(platform), store)))
                .toList();
    }

    static void main(String[] args) {
        int[] sizes = Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            Disk disk = new FileDisk(Path.of(args[0]));
            Platform platform =
                    new Platform(scheduler, scheduler.scope(), null, null, null, disk, 1, Long.MAX_VALUE, Map::of);
            RowBenchmark benchmark = new RowBenchmark(platform, sizes[0], sizes[1], sizes[2]);
            System.out.println(
                    scheduler.scope().async(() -> benchmark.run(sizes[3])).join());
            disk.delete("benchmark");
        }
    }

    /** Only the epochs after the first of the analysts' windows count. */
    private String run(int epochs) {
        tallies.forEach(tally -> List.of(tally.store, tally.twin).forEach(Store::recover));
        for (int done = 0; done < ANALYSTS_WINDOW + epochs; done++) {
            if (done == ANALYSTS_WINDOW) {
                nanos.clear();
            }
            runEpoch(done, (int) ((done + 1L) * subscribers / (ANALYSTS_WINDOW + epochs)));
        }
        for (Tally tally : tallies) {
            answers = Numbers.hash(
                    tally.store.log().span().entryAt(tally.store.applied()).digest(), answers);
            List.of(tally.store, tally.twin).forEach(Store::close);
        }
        double allRows = (double) epochs * rows * tallies.size();
        StringBuilder report = new StringBuilder("ns a row:");
        nanos.forEach((stage, spent) -> report.append(" %s %.1f,".formatted(stage, spent / allRows)));
        long all = nanos.values().stream().mapToLong(Long::longValue).sum();
        return report + " all %.1f%nanswers %016x".formatted(all / allRows, answers);
    }

    private void runEpoch(int done, int population) {
        long epoch = OneTally.ORIGIN + 1 + done;
        List<List<byte[]>> byDuty = IntStream.range(0, DUTIES)
                .mapToObj(_ -> sumOverParts(population))
                .toList();
        time(
                "apply",
                tally -> tally.store.apply(
                        epoch,
                        byDuty.stream()
                                .map(sums -> sums.get(tallies.indexOf(tally)))
                                .toList()));
        time(
                "twin",
                tally -> tally.twin.append(
                        tally.store.log().span().all().getLast().intact().orElseThrow()));
        time("analysts", tally -> note(tally.analysts.top(ANALYSTS_WINDOW, 20, List.of(epoch))));
        if (done % UPKEEP_EVERY == 0) {
            time("alerts", tally -> tally.alerts.keepUp(epoch));
        }
        if (done % (ALERTS_WINDOW / 2) == ALERTS_TRAIL + 2) {
            time("alerts", tally -> note(tally.alerts.top(ALERTS_WINDOW, 10_000, List.of(epoch - ALERTS_TRAIL))));
        }
    }

    /** What a duty sends to each tally. It has as many parts as there are tallies. */
    private List<byte[]> sumOverParts(int population) {
        List<Credits> byPart =
                tallies.stream().map(_ -> credits(population * tallies.size())).toList();
        long before = cpuNanos();
        List<List<byte[]>> shares =
                byPart.stream().map(own -> codec.split(own, Credits.NONE)).toList();
        List<byte[]> sums = IntStream.range(0, tallies.size())
                .mapToObj(index ->
                        codec.sum(shares.stream().map(own -> own.get(index)).toList()))
                .toList();
        nanos.merge("credits", cpuNanos() - before, Long::sum);
        return sums;
    }

    private Credits credits(int population) {
        int size = rows / DUTIES;
        long[] numbers = new long[size];
        long[] closed = new long[size];
        int[] contacts = new int[size];
        for (int row = 0; row < size; row++) {
            double rank = random.nextInt(4) == 0 ? Math.pow(random.nextDouble(), 3) : random.nextDouble();
            numbers[row] = 10_000_000_000L + (long) (rank * population) * 2_654_435_761L % 10_000_000_000L;
            contacts[row] = random.nextInt(2);
            closed[row] = 1 - contacts[row] + (long) random.nextExponential();
        }
        return Credits.of(size, size, numbers, closed, contacts);
    }

    private void note(List<List<Rank>> tops) {
        for (Rank rank : tops.getFirst()) {
            answers = Numbers.hash(rank.subscriber(), answers + rank.closed());
        }
    }

    private void time(String stage, Consumer<Tally> action) {
        long before = cpuNanos();
        tallies.forEach(action);
        nanos.merge(stage, cpuNanos() - before, Long::sum);
    }

    /** Of the Java threads. The whole process's is known only to a hundredth of a second. */
    static long cpuNanos() {
        var threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getAllThreadIds())
                .map(id -> Math.max(0, threads.getThreadCpuTime(id)))
                .sum();
    }
}
