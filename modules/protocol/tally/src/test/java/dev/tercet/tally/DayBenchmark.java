package dev.tercet.tally;

import static dev.tercet.model.DayWindow.DAY_MILLIS;

import dev.tercet.jvm.FileDisk;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.model.Credits;
import dev.tercet.model.DayWindow;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/**
 * Measures the days of one tally: the processor time of a fold, the bytes of a day, and the time of rankings. Each day has
 * two bursts of credits, so its second fold rewrites its files. Some subscribers are far busier than the rest.
 *
 * <p>Arguments: folder, subscribers, rows in a burst, and days. See journal/days.md.
 */
final class DayBenchmark {
    private static final Identity IDENTITY = OneTally.identity("benchmark", 900);
    private static final long HALF_A_DAY = DAY_MILLIS / 2 / IDENTITY.settings().epochMs();
    private static final int EPOCH_ROWS = 50_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Platform platform;
    private final Store store;
    private final Days days;
    private final int subscribers;
    private final int rows;

    private DayBenchmark(Platform platform, int subscribers, int rows) {
        this.platform = platform;
        this.subscribers = subscribers;
        this.rows = rows;
        store = OneTally.store(platform, IDENTITY);
        days = new Days(
                platform, store, () -> OptionalLong.of(IDENTITY.settings().stampOf(OneTally.ORIGIN)), OneTally.ORIGIN);
    }

    static void main(String[] args) {
        int[] sizes = Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            Disk disk = new FileDisk(Path.of(args[0]));
            Platform platform =
                    new Platform(scheduler, scheduler.scope(), null, null, null, disk, 1, Long.MAX_VALUE, Map::of);
            System.out.print(scheduler
                    .scope()
                    .async(() -> new DayBenchmark(platform, sizes[0], sizes[1]).run(sizes[2]))
                    .join());
            disk.delete("benchmark");
        }
    }

    private String run(int count) {
        store.recover();
        days.load();
        long[] foldNanos = new long[2];
        for (int half = 0; half < 2 * count; half++) {
            burst();
            store.advance((half + 1) * HALF_A_DAY);
            long before = RowBenchmark.cpuNanos();
            days.keepUp(store.applied(), Long.MAX_VALUE);
            foldNanos[half % 2] = RowBenchmark.cpuNanos() - before;
            new Upkeep(store, store::applied, () -> Long.MAX_VALUE, days::heldAfter).run();
        }
        long bytes = days.present().orElseThrow().files().stream()
                .mapToLong(DayFile::bytes)
                .sum();
        StringBuilder report =
                new StringBuilder("%.2f bytes a subscriber and day; the last day's folds took %d and %d ms%n"
                        .formatted(
                                (double) bytes / count / subscribers,
                                foldNanos[0] / 1_000_000,
                                foldNanos[1] / 1_000_000));
        burst();
        DayRanker ranker = new DayRanker(platform, new ReadBudget(platform), store, days);
        for (int length : List.of(1, 7, 30)) {
            for (long prefix : List.of(0L, 1_047L)) {
                report.append("%d days, prefix %d, ms at three epochs:".formatted(length, prefix));
                for (int again = 0; again < 3; again++) {
                    applyOneEpoch();
                    long since = DayWindow.since(
                            IDENTITY.settings().stampOf(store.applied()),
                            length * DayWindow.DAY_S,
                            days.present().orElseThrow().began());
                    long before = RowBenchmark.cpuNanos();
                    ranker.top(new TallyCalls.AskRanks(OneTally.PART, store.applied(), since, true, prefix, 20));
                    report.append(" %d".formatted((RowBenchmark.cpuNanos() - before) / 1_000_000));
                }
                report.append(System.lineSeparator());
            }
        }
        store.close();
        return report.toString();
    }

    private void burst() {
        for (int done = 0; done < rows; done += EPOCH_ROWS) {
            applyOneEpoch();
        }
    }

    /** The numbers are scattered over a thousand million. */
    private void applyOneEpoch() {
        long[] numbers = new long[EPOCH_ROWS];
        long[] closed = new long[EPOCH_ROWS];
        int[] contacts = new int[EPOCH_ROWS];
        for (int row = 0; row < EPOCH_ROWS; row++) {
            double rank = random.nextInt(4) == 0 ? Math.pow(random.nextDouble(), 3) : random.nextDouble();
            numbers[row] = 10_000_000_000L + ((long) (rank * subscribers)) * 654_435_761L % 1_000_000_000L;
            closed[row] = 1 + (long) random.nextExponential();
            contacts[row] = 1;
        }
        store.apply(store.applied() + 1, List.of(OneTally.sum(Credits.of(1, 1, numbers, closed, contacts), List.of())));
    }
}
