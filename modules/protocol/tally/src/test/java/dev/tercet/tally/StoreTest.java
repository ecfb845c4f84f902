package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.feed.Bulk;
import dev.tercet.model.Credits;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.RiceRows;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Holds a store to {@link NaiveTally} while it applies, snapshots, trims and is asked, all at once. */
class StoreTest {
    private static final Identity IDENTITY = OneTally.identity("tally", 8);
    private static final long LINGER = IDENTITY.lingerEpochs();

    @Property(tries = 25, seed = "1", shrinking = ShrinkingMode.OFF)
    void isExactAtEveryEpochThroughPowerLoss(@ForAll long seed) {
        try (Run run = new Run(seed, 1 + Math.floorMod(seed, 500), 30)) {
            for (int life = 0; life < 4; life++) {
                run.boot();
                assertThat(run.store.applied()).isGreaterThanOrEqualTo(run.durable);
                run.work(40);
                run.machine.losePowerAtWrite(1 + run.random.nextInt(150));
                run.work(40);
                run.machine.losePower();
            }
        }
    }

    @Property(tries = 6, seed = "1", shrinking = ShrinkingMode.OFF)
    void aSurgeStartsAgainAtEachErasure(@ForAll long seed) {
        try (Run run = new Run(seed, 5 + Math.floorMod(seed, 100), 10)) {
            run.erasedPerEpoch = 2;
            for (int life = 0; life < 2; life++) {
                run.boot();
                run.work(100);
                run.machine.losePower();
            }
        }
    }

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void damageIsCorruptOrHarmless(@ForAll long seed) {
        try (Run run = new Run(seed, 50, 10)) {
            run.boot();
            run.work(60);
            run.machine.corrupt();
            try {
                run.boot();
                run.work(10);
            } catch (TercetException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
            }
        }
    }

    @Test
    void creditsInBulkMakeTheSameEntries() {
        List<List<String>> headers = Stream.of(false, true)
                .map(inBulk -> {
                    try (Run run = new Run(6, 300, 100).cramped(inBulk)) {
                        run.machine.run(() -> IntStream.range(0, 150).forEach(_ -> run.applyNext()));
                        return run.store.log().span().all().stream()
                                .map(stored ->
                                        HexFormat.of().formatHex(stored.entry().header()))
                                .toList();
                    }
                })
                .toList();

        assertThat(headers.getFirst()).hasSizeGreaterThanOrEqualTo(150).isEqualTo(headers.getLast());
    }

    /** With this tuning, all but a few dozen headers are off the heap. */
    @Property(tries = 4, seed = "1", shrinking = ShrinkingMode.OFF)
    void aLongLogAndCreditsInBulkSurviveLossesOfPower(@ForAll long seed) {
        try (Run run = new Run(seed, 50, 10).cramped(seed % 2 == 0)) {
            for (int life = 0; life < 4; life++) {
                run.work(50);
                run.machine.losePowerAtWrite(1 + run.random.nextInt(100));
                run.work(20);
                run.machine.losePower();
                run.boot();
                assertThat(run.store.applied()).isGreaterThanOrEqualTo(run.durable);
            }
            run.machine.run(run::ask);
        }
    }

    @Test
    void growsPastItsFirstPagesAndComesBack() {
        try (Run run = new Run(1, 200_000, 50_000)) {
            for (int life = 0; life < 2; life++) {
                run.boot();
                run.work(2);
                run.machine.run(run.store::takeSnapshot);
            }
            assertThat(run.store.tableBytes()).isGreaterThan(3 << 20);
        }
    }

    @Test
    void idleTimeIsDurableAndTakesNoRoom() {
        try (Run run = new Run(1, 50, 10)) {
            run.boot();
            run.work(5);
            run.idle(10 * LINGER);
            long bytes = run.machine.fileBytes();
            run.idle(1_000_000);
            long reached = run.store.applied();
            run.machine.losePower();
            run.boot();
            assertThat(run.store.applied()).isEqualTo(reached);
            assertThat(run.machine.fileBytes()).isEqualTo(bytes);
        }
    }

    @Test
    void aSnapshotIsNeverAheadOfTheLogOnDisk() {
        try (Run run = new Run(3, 50, 10)) {
            run.boot();
            for (int life = 0; life < 10; life++) {
                run.machine.run(run::applyNext);
                run.machine.run(run.store::takeSnapshot);
                long reached = run.store.lastEntryEpoch();
                run.machine.losePower();
                run.boot();
                assertThat(run.store.applied()).isEqualTo(reached);
            }
        }
    }

    @Test
    void aTrimKeepsWhatTheSnapshotLacks() {
        try (Run run = new Run(4, 50, 10)) {
            run.boot();
            run.machine.run(() -> {
                IntStream.range(0, 100).forEach(_ -> run.applyNext());
                run.store.trim(run.store.applied(), IDENTITY.retention(OneTally.ORIGIN));
                run.sync();
            });
            run.boot();
            assertThat(run.store.applied()).isEqualTo(run.durable);
        }
    }

    @Test
    void aFullDiskStopsTheTallyButNotItsAnswers() {
        try (Run run = new Run(2, 20_000, 10_000)) {
            run.boot();
            run.work(2);
            long durable = run.store.durable();
            run.machine.fillDisk(100);
            assertThatThrownBy(
                            () -> run.machine.run(() -> IntStream.range(0, 100).forEach(_ -> run.applyNext())))
                    .isInstanceOfSatisfying(
                            TercetException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.DISK_FULL));
            assertThatThrownBy(() -> run.machine.run(run::sync)).isInstanceOf(TercetException.class);
            assertThat(run.store.durable()).isEqualTo(durable);
            run.machine.run(run::ask);
            run.machine.freeDisk();
            run.work(2);
            run.machine.run(run::sync);
            run.machine.losePower();
            run.boot();
            assertThat(run.store.applied()).isEqualTo(run.durable);
            run.work(2);
        }
    }

    private static final class Run implements AutoCloseable {
        final World world;
        final Machine machine;
        final SplittableRandom random;
        final NaiveTally naive = new NaiveTally();
        final long[] numbers;
        final int rowsPerSlice;
        Platform platform;
        Scheduler scheduler;
        Store store;
        Lookup lookup;
        Ranker ranker;
        long durable;
        int erasedPerEpoch;
        boolean inBulk;
        Tuning tuning = Tuning.SHIPPED;

        Run(long seed, int subscribers, int rowsPerSlice) {
            world = new World(seed, Topologies.of(2, 1));
            machine = world.machine("a-1");
            random = new SplittableRandom(seed);
            numbers = LongStream.generate(() -> Long.parseLong("1" + random.nextLong(1L << random.nextInt(20, 46))))
                    .distinct()
                    .limit(subscribers)
                    .toArray();
            this.rowsPerSlice = rowsPerSlice;
        }

        Run cramped(boolean bulk) {
            tuning = Tuning.from(Draw.random(new Random(1), true));
            inBulk = bulk;
            erasedPerEpoch = 1;
            boot();
            return this;
        }

        void boot() {
            Platform p = machine.boot(tuning);
            if (store != null) {
                store.table().close();
            }
            scheduler = p.scheduler();
            Platform sized = new Platform(
                    scheduler, p.scope(), p.network(), p.registry(), p.ledgers(), p.disk(), 3, 0, p.bytesSent());
            platform = tuning == Tuning.SHIPPED ? sized : p;
            store = OneTally.store(platform, IDENTITY);
            lookup = new Lookup(sized, new ReadBudget(sized), store);
            ranker = new Ranker(sized, new ReadBudget(sized), store);
            machine.run(store::recover);
        }

        /** Until so many epochs are applied, or the power fails. */
        void work(int epochs) {
            CompletableFuture<Object> applying = machine.start(() -> {
                IntStream.range(0, epochs).forEach(_ -> applyNext());
                return null;
            });
            List<CompletableFuture<Object>> tasks = new ArrayList<>(List.of(applying));
            for (Runnable chore : List.<Runnable>of(
                    this::sync, this::tidy, () -> ranker.keepUp(store.applied() - 3), this::ask, this::ask)) {
                tasks.add(machine.start(() -> {
                    while (!applying.isDone()) {
                        scheduler.sleep(random.nextInt(100));
                        chore.run();
                    }
                    return null;
                }));
            }
            assertThat(world.runUntil(
                            () -> !machine.isUp() || tasks.stream().allMatch(CompletableFuture::isDone), 600_000))
                    .isTrue();
            if (machine.isUp()) {
                tasks.forEach(world::await);
            }
        }

        void idle(long epochs) {
            machine.run(() -> {
                store.sync();
                store.advance(store.applied() + epochs);
                store.sync();
                store.sync();
            });
        }

        /** Repeats what a crash has undone before it makes up anything new. */
        void applyNext() {
            if (naive.after(store.applied()).isEmpty()) {
                long epoch = store.applied() + gap();
                naive.add(epoch, List.of(departures(), credits(), credits()));
                naive.erase(
                        epoch,
                        IntStream.range(0, erasedPerEpoch)
                                .mapToObj(_ -> numbers[random.nextInt(numbers.length)])
                                .toList());
            }
            var next = naive.after(store.applied()).firstEntry();
            scheduler.sleep(random.nextInt(10));
            List<Long> erased = naive.erasedIn(next.getKey());
            if (inBulk) {
                applyInBulk(next.getKey(), next.getValue(), erased);
            } else {
                store.apply(
                        next.getKey(),
                        next.getValue().stream()
                                .map(credits -> tuning == Tuning.SHIPPED
                                        ? OneTally.encode(credits, erased)
                                        : OneTally.sum(credits, erased))
                                .toList());
            }
        }

        /** The last credits come in a feed, and the others bring only their totals there. */
        private void applyInBulk(long epoch, List<Credits> all, List<Long> erased) {
            List<Credits> large = all.subList(0, all.size() - 1);
            List<byte[]> feeds = Stream.concat(
                            large.stream()
                                    .map(some -> new Credits(some.triangles(), some.edges(), some.sign(), List.of())),
                            Stream.of(all.getLast()))
                    .map(credits -> OneTally.sum(credits, erased))
                    .toList();
            BulkEpoch.Source source =
                    (shard, receiver) -> large.forEach(some -> some.forEach((number, closed, contacts) -> {
                        if (store.table().shardOf(number) == shard) {
                            RiceRows.Writer row = new RiceRows.Writer(0);
                            row.row(number, Math.abs(closed), Math.abs(contacts));
                            receiver.accept(new Bulk.Piece(
                                    shard, some.sign(), row.finish().toArray()));
                        }
                    }));
            new BulkEpoch(platform, store, epoch, feeds, source).apply();
        }

        /** Some gaps are about as long as a subscriber lingers, or as a back pointer reaches. */
        private long gap() {
            return switch (random.nextInt(40)) {
                case 0 -> Block.MAX_BACK + random.nextInt(-3, 3);
                case 1, 2 -> LINGER + random.nextInt(-8, 3);
                default -> 1 + random.nextInt(2);
            };
        }

        /** Some subscribers lose all that they have, and others half. */
        private Credits departures() {
            var leaving = naive.all(store.applied()).entrySet().stream()
                    .filter(_ -> random.nextInt(numbers.length) < Math.min(rowsPerSlice, numbers.length / 4 + 1))
                    .map(row -> Map.entry(row.getKey(), random.nextBoolean() ? row.getValue() : half(row.getValue())))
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

        private static Counts half(Counts counts) {
            return new Counts(counts.triangles() / 2, counts.edges() / 2);
        }

        void sync() {
            store.sync();
            durable = store.durable();
        }

        void tidy() {
            store.takeSnapshot();
            store.trim(store.applied() - 2 * Block.MAX_BACK, IDENTITY.retention(OneTally.ORIGIN));
        }

        void ask() {
            long applied = store.applied();
            long past = random.nextLong(OneTally.ORIGIN - 5, applied + 1);
            List<Long> epochs = Stream.of(past, applied - random.nextInt(30), applied)
                    .sorted()
                    .toList();
            assertThat(lookup.global(epochs))
                    .isEqualTo(epochs.stream().map(naive::global).toList());

            long floor = store.log().span().floor();
            List<Long> kept = epochs.stream()
                    .filter(epoch -> epoch >= floor || floor == OneTally.ORIGIN)
                    .toList();
            List<Long> asked = LongStream.concat(
                            LongStream.of(1), Arrays.stream(numbers).limit(300))
                    .boxed()
                    .toList();
            assertThat(lookup.subscribers(asked, kept))
                    .isEqualTo(kept.stream()
                            .map(epoch -> naive.subscribers(asked, epoch))
                            .toList());

            long length = List.of(1L, 10L, 40L, LINGER).get(random.nextInt(4));
            int limit = 1 << random.nextInt(8);
            long end = Math.max(OneTally.ORIGIN, store.applied() - random.nextInt(20));
            assertThat(ranker.top(length, limit, List.of(end - 1, end)))
                    .containsExactly(naive.top(end - 1 - length, end - 1, limit), naive.top(end - length, end, limit));
        }

        /** Mostly small counts, which tie; some near the limit of a window's two bytes; a few beyond 32 bits. */
        private Credits credits() {
            long[] subscribers = random.ints(rowsPerSlice, 0, numbers.length)
                    .distinct()
                    .mapToLong(i -> numbers[i])
                    .toArray();
            long[] closed = Arrays.stream(subscribers)
                    .map(_ -> switch (random.nextInt(60)) {
                        case 0 -> random.nextLong(1L << 40);
                        case 1, 2 -> Character.MAX_VALUE - random.nextInt(4);
                        default -> random.nextInt(3);
                    })
                    .toArray();
            int[] contacts = random.ints(subscribers.length, 0, 5).toArray();
            return Credits.of(random.nextLong(1L << 40), 1 + random.nextInt(100), subscribers, closed, contacts);
        }

        @Override
        public void close() {
            world.close();
            store.table().close();
        }
    }
}
