package dev.tercet.tally;

import static dev.tercet.model.DayWindow.DAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.CreditRows;
import dev.tercet.model.Credits;
import dev.tercet.model.DayWindow;
import dev.tercet.model.PackedReader;
import dev.tercet.model.RiceRows;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Holds a tally's days to {@link NaiveTally} over months, in which subscribers leave, return and are erased. */
class DaysTest {
    private static final Identity IDENTITY = OneTally.identity("tally", 8);
    private static final long DAY = DAY_MILLIS / IDENTITY.settings().epochMs();
    private static final long BEGAN = stamp(OneTally.ORIGIN + 7);

    @Property(tries = 8, seed = "1", shrinking = ShrinkingMode.OFF)
    void rankingsAndScansAreExactThroughPowerLoss(@ForAll long seed) {
        try (Run run = new Run(seed, 3 + Math.floorMod(seed, 200))) {
            for (int life = 0; life < 3; life++) {
                run.boot();
                run.work(60);
                run.machine.losePowerAtWrite(1 + run.random.nextInt(300));
                run.work(30);
                run.machine.losePower();
            }
            assertThat(run.store.applied()).isGreaterThan(5 * DAY);
        }
    }

    @Test
    void anErasedNumberLeavesEveryFileEvenIfItHadLeftTheTable() {
        try (Run run = new Run(1, 0)) {
            run.boot();
            for (int day = 0; day < 3; day++) {
                run.step(DAY, List.of(), Credits.of(1, 1, new long[] {11, 12}, new long[] {1, 2}, new int[] {1, 1}));
            }
            run.step(1, List.of(), Credits.of(-3, -3, new long[] {11}, new long[] {-3}, new int[] {-3}));
            run.idle(DAY);
            assertThat(run.namedInFiles()).containsExactlyInAnyOrder(11L, 12L);

            run.step(1, List.of(11L), Credits.NONE);
            long erased = run.store.applied();
            assertThat(run.days.purgedThrough()).isLessThan(erased);
            run.idle(2 * IDENTITY.lingerEpochs() / 3 + IDENTITY.historyEpochs());
            assertThat(run.days.purgedThrough()).isGreaterThanOrEqualTo(erased);
            assertThat(run.namedInFiles()).containsExactly(12L);

            run.idle(31 * DAY);
            assertThat(run.namedInFiles()).isEmpty();
        }
    }

    @Test
    void anExportKeepsItsEpochWhileTheFoldsGoOn() {
        try (Run run = new Run(2, 50)) {
            run.boot();
            run.work(20);
            run.exported = run.store.applied();
            run.work(40);
            run.machine.run(() -> run.checkScan(run.exported));
        }
    }

    @Test
    void aListThatIsLentReachesTheAskersLogAndOutlastsTheNextFolds() {
        try (Run run = new Run(1, 0)) {
            run.boot();
            run.step(DAY, List.of(), Credits.of(1, 1, new long[] {11}, new long[] {1}, new int[] {1}));
            long epoch = run.store.applied();
            DayList lent = run.machine.call(() -> run.days.lend(epoch));
            assertThat(lent.through()).isEqualTo(epoch);
            assertThat(run.days.present().orElseThrow().through()).isLessThan(epoch);

            run.step(1, List.of(), Credits.of(1, 1, new long[] {11}, new long[] {2}, new int[] {1}));
            run.idle(IDENTITY.lingerEpochs());
            assertThat(run.machine.call(() -> DayFile.reader(
                                    run.days.lend(lent.files().getFirst()).orElseThrow())
                            .triangles()))
                    .isOne();
            assertThat(run.days.purgedThrough()).isLessThanOrEqualTo(epoch);

            run.world.runFor(2 * run.store.tuning().lingerMillis);
            run.idle(1);
            assertThat(run.machine.call(() -> run.days.intact(lent.files().getFirst())))
                    .isEmpty();
        }
    }

    /** Two million numbers in a range of a thousand million, of which all close some triangles. */
    @Test
    void aDayTakesLessThanThreeBytesASubscriber() {
        SplittableRandom random = new SplittableRandom(1);
        CreditRows shard = new CreditRows(1 << 20);
        int subscribers = 2_000_000 / Table.SHARDS;
        IntStream.range(0, subscribers)
                .forEach(_ -> shard.add(
                        47_000_000_000L + random.nextInt(1_000_000_000),
                        1 + (long) (10 * random.nextExponential()),
                        0));
        RiceRows.Writer file = new RiceRows.Writer(0);
        shard.drain(file);
        assertThat(file.finish().size()).isLessThan(3 * subscribers);
    }

    private static long stamp(long epoch) {
        return IDENTITY.settings().stampOf(epoch);
    }

    private static final class Run implements AutoCloseable {
        final World world;
        final Machine machine;
        final SplittableRandom random;
        final NaiveTally naive = new NaiveTally();
        final Tuning tuning;
        final long[] numbers;
        Platform platform;
        Store store;
        Days days;
        DayRanker ranker;
        DayScan scan;
        Upkeep upkeep;
        long watermark;
        long exported = Long.MAX_VALUE;

        Run(long seed, int subscribers) {
            world = new World(seed, Topologies.of(2, 1));
            machine = world.machine("a-1");
            random = new SplittableRandom(seed);
            tuning = Tuning.from(Draw.random(new Random(seed), true));
            numbers = LongStream.generate(() -> Long.parseLong("1" + random.nextLong(1L << random.nextInt(10, 40))))
                    .distinct()
                    .limit(subscribers)
                    .toArray();
        }

        void boot() {
            platform = machine.boot(tuning);
            if (store != null) {
                store.table().close();
            }
            store = OneTally.store(platform, IDENTITY);
            days = new Days(platform, store, () -> OptionalLong.of(BEGAN), OneTally.ORIGIN);
            ranker = new DayRanker(platform, new ReadBudget(platform), store, days);
            scan = new DayScan(platform, new ReadBudget(platform), store, days);
            upkeep = new Upkeep(store, () -> watermark, () -> exported, days::heldAfter);
            machine.run(() -> {
                store.recover();
                days.load();
                // What a crash has undone comes again.
                naive.after(store.applied()).keySet().forEach(this::apply);
                store.advance(watermark);
            });
        }

        /** Until so many epochs are applied, or the power fails. */
        void work(int epochs) {
            CompletableFuture<Object> working = machine.start(() -> {
                for (int i = 0; i < epochs; i++) {
                    List<Long> erased =
                            random.nextInt(4) == 0 ? List.of(numbers[random.nextInt(numbers.length)]) : List.of();
                    add(gap(), erased, departures(), arrivals());
                    keepUp();
                    long epoch =
                            Math.max(OneTally.ORIGIN + 8, store.applied() - random.nextLong(IDENTITY.historyEpochs()));
                    if (epoch <= store.applied()) {
                        checkRanking(epoch);
                        if (random.nextInt(10) == 0) {
                            checkScan(epoch);
                        }
                    }
                }
                return null;
            });
            assertThat(world.runUntil(() -> !machine.isUp() || working.isDone(), 3_600_000))
                    .isTrue();
            if (machine.isUp()) {
                world.await(working);
            }
        }

        void step(long gap, List<Long> erased, Credits credits) {
            machine.run(() -> {
                add(gap, erased, credits);
                keepUp();
            });
        }

        void idle(long epochs) {
            machine.run(() -> {
                store.advance(store.applied() + epochs);
                keepUp();
            });
        }

        Set<Long> namedInFiles() {
            Set<Long> named = new HashSet<>();
            machine.disk().files().stream()
                    .filter(path -> path.contains("/days/") && !path.endsWith(DayList.FILE))
                    .forEach(path -> RiceRows.unpack(
                            new PackedReader(machine.disk().read(path)), (number, _, _) -> named.add(number)));
            return named;
        }

        void checkRanking(long epoch) {
            long since = DayWindow.since(
                    stamp(epoch), DayWindow.DAY_S * List.of(1, 2, 7, 30).get(random.nextInt(4)), BEGAN);
            String prefix = List.of("", "", "1", "12", "157").get(random.nextInt(5));
            int limit = 1 << random.nextInt(7);
            Map<Long, Counts> present = naive.all(epoch);
            assertThat(ranker.top(new TallyCalls.AskRanks(
                            OneTally.PART, epoch, since, true, Long.parseLong("0" + prefix), limit)))
                    .isEqualTo(closed(since, epoch).stream()
                            .filter(rank -> present.get(rank.subscriber()).edges() > 0)
                            .filter(rank -> Long.toString(rank.subscriber()).startsWith(prefix))
                            .limit(limit)
                            .toList());
        }

        /** The rows from any day on add up to the closings since its midnight. */
        void checkScan(long epoch) {
            List<long[]> rows = new ArrayList<>();
            for (long[] next = {0, 0}; next != null; ) {
                TallyCalls.Scanned page = scan.page(
                        new TallyCalls.AskScan(OneTally.PART, epoch, next[0], next[1], 1 + random.nextInt(200)));
                for (int at = 0; at < page.rows().length; at += 3) {
                    rows.add(Arrays.copyOfRange(page.rows(), at, at + 3));
                }
                next = page.next();
            }
            assertThat(rows.removeLast()).containsExactly(0, BEGAN, 0);
            for (int back : List.of(0, 1, 2, 9, 30)) {
                long midnight = (DayList.dayOf(epoch, IDENTITY.settings()) - back) * DAY_MILLIS;
                Map<Long, Long> sums = new TreeMap<>();
                rows.stream().filter(row -> row[1] >= midnight).forEach(row -> sums.merge(row[0], row[2], Long::sum));
                assertThat(sums.entrySet().stream()
                                .map(sum -> new Rank(sum.getKey(), sum.getValue(), 0))
                                .sorted())
                        .containsExactlyElementsOf(closed(Math.max(BEGAN, midnight), epoch));
            }
        }

        private List<Rank> closed(long since, long epoch) {
            return naive.top(IDENTITY.settings().epochAt(since), epoch, Integer.MAX_VALUE).stream()
                    .map(rank -> new Rank(rank.subscriber(), rank.closed(), 0))
                    .toList();
        }

        private void add(long gap, List<Long> erased, Credits... credits) {
            long epoch = store.applied() + gap;
            naive.add(epoch, List.of(credits));
            naive.erase(epoch, erased);
            apply(epoch);
        }

        private void apply(long epoch) {
            store.apply(
                    epoch,
                    naive.after(epoch - 1).firstEntry().getValue().stream()
                            .map(credits -> OneTally.sum(credits, naive.erasedIn(epoch)))
                            .toList());
        }

        private void keepUp() {
            watermark = store.applied();
            days.keepUp(watermark, exported);
            upkeep.run();
        }

        /** Some end on a midnight, or just beside one. */
        private long gap() {
            return switch (random.nextInt(12)) {
                case 0 -> Math.max(1, DAY - store.applied() % DAY + random.nextInt(-2, 2));
                case 1 -> random.nextLong(1, 6 * DAY);
                case 2 -> IDENTITY.lingerEpochs() + random.nextInt(-3, 3);
                case 3, 4, 5 -> random.nextLong(1, IDENTITY.historyEpochs());
                default -> 1;
            };
        }

        /** A few lose all that they have. */
        private Credits departures() {
            var leaving = naive.all(store.applied()).entrySet().stream()
                    .filter(_ -> random.nextInt(12) == 0)
                    .toList();
            return Credits.of(
                    0,
                    -1,
                    leaving.stream().mapToLong(Map.Entry::getKey).toArray(),
                    leaving.stream()
                            .mapToLong(row -> -row.getValue().triangles())
                            .toArray(),
                    leaving.stream()
                            .mapToInt(row -> (int) -row.getValue().edges())
                            .toArray());
        }

        /** Mostly small counts, which tie. */
        private Credits arrivals() {
            long[] some = random.ints(20, 0, numbers.length)
                    .distinct()
                    .mapToLong(i -> numbers[i])
                    .toArray();
            long[] closed = Arrays.stream(some)
                    .map(_ -> random.nextInt(200) == 0 ? random.nextLong(1L << 36) : random.nextInt(3))
                    .toArray();
            return Credits.of(1, 1, some, closed, random.ints(some.length, 1, 3).toArray());
        }

        @Override
        public void close() {
            world.close();
            store.table().close();
        }
    }
}
