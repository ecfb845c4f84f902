package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Dates;
import dev.tercet.model.Numbers;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ShardTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final PageCache cache = new PageCache(disk, Samples.LARGE_CACHE);
    private final Map<Long, long[]> rows = Samples.carrierRows(new Random(1), 900, 200);
    private final Shard shard = new Shard(disk.write(Samples.IDENTITY, rows), cache);

    @AfterEach
    void close() {
        shard.close();
        cache.close();
    }

    @Test
    void aRewriteGivesTheBytesOfAFreshFileWhileLaterEpochsGoOn() {
        Random random = new Random(2);
        for (int epoch = 4; epoch <= 10; epoch++) {
            churn(random, epoch);
        }
        shard.freeze(10);
        ShardFile expected = disk.write(new FileIdentity(Samples.ONE_SHARD, 0, Samples.ALL_CLASSES, 10), rows);
        List<byte[]> pages = new ArrayList<>();
        Rewrite rewrite = shard.rewrite(disk, pages::add, Dates.UNFADED);
        int epoch = 11;
        while (rewrite.advance()) {
            churn(random, epoch++);
            requireRows();
        }
        assertThat(epoch).isGreaterThan(12);
        assertThat(pages).containsExactlyElementsOf(disk.pagesOf(expected));
        shard.install(disk.open(disk.add(pages), Samples.ONE_SHARD, 0));
        requireRows();
        assertThat(shard.digest()).isEqualTo(disk.write(Samples.IDENTITY, rows).digest());
    }

    @Test
    void agesStayWithTheirEntriesThroughRewrites() {
        Random random = new Random(9);
        Duty duty = new Duty(Samples.HOMES, Samples.plan(random, 1), 0);
        ShardGroup group = new ShardGroup(Grouping.ofParts(Samples.ONE_SHARD, 1), 0, duty, List.of(shard));
        for (int epoch = 4; epoch < 8; epoch++) {
            Entries all = Samples.entries(rows);
            byte[] before = readAges(group, all);
            byte[] after = before.clone();
            for (int i = 0; i < after.length; i++) {
                after[i] = all.key(i) % 3 > 0 && random.nextInt(4) == 0 ? (byte) random.nextInt() : after[i];
            }
            new ChangeList(group, HalfEpoch.arrivalsOf(epoch))
                    .addAges(all, new Rows().states(group, all, false), after)
                    .toList()
                    .forEach(shard::apply);
            Map<Long, long[]> coming = new TreeMap<>();
            rows.keySet()
                    .forEach(subscriber ->
                            coming.put(subscriber, random.longs(2, 1, 1L << 37).toArray()));
            change(HalfEpoch.arrivalsOf(epoch), Samples.entries(coming));
            shard.freeze(epoch);
            shard.install(disk.rewrite(shard));
            assertThat(Arrays.equals(readAges(group, all), after)).isTrue();
        }
    }

    @Test
    void aRewriteMayRunOnAnotherThread() {
        Random random = new Random(3);
        churn(random, 4);
        shard.freeze(4);
        MemoryDisk other = new MemoryDisk();
        other.add(disk.pagesOf(shard.file()));
        List<byte[]> pages = new ArrayList<>();
        Rewrite rewrite = shard.rewrite(other, pages::add, Dates.UNFADED);
        CompletableFuture<Void> done = CompletableFuture.runAsync(() -> MemoryDisk.complete(rewrite));
        churn(random, 5);
        done.join();
        shard.install(disk.open(disk.add(pages), Samples.ONE_SHARD, 0));
        requireRows();
    }

    @Test
    void aRewriteThatMissesTheRunningChecksumCanNeverBeOpened() {
        long subscriber = rows.keySet().iterator().next();
        // Two wrong changes, which leave the number of entries right.
        change(HalfEpoch.departuresOf(4), Samples.entries(Map.of(subscriber, new long[] {1})));
        change(HalfEpoch.arrivalsOf(4), Samples.entries(Map.of(subscriber, new long[] {rows.get(subscriber)[0]})));
        shard.freeze(4);
        List<byte[]> pages = new ArrayList<>();
        assertThatThrownBy(() -> MemoryDisk.complete(shard.rewrite(disk, pages::add, Dates.UNFADED)))
                .hasMessageContaining("running checksum");
        assertThatThrownBy(() -> disk.open(disk.add(pages), Samples.ONE_SHARD, 0))
                .isInstanceOf(DamagedPageException.class);
    }

    @Test
    void aRewriteCanStartAgainAfterARepair() {
        churn(new Random(4), 4);
        shard.freeze(4);
        disk.pagesOf(shard.file()).get(100)[9] ^= 1;
        assertThatThrownBy(() -> disk.rewrite(shard)).hasMessageContaining("page 100 ");
        disk.pagesOf(shard.file()).get(100)[9] ^= 1;
        shard.install(disk.rewrite(shard));
        requireRows();
    }

    @Test
    void refusesToFreezeTwiceOrToInstallOtherContent() {
        shard.freeze(5);
        assertThatThrownBy(() -> shard.freeze(6)).isInstanceOf(IllegalStateException.class);
        ShardFile otherEpoch = shard.file();
        ShardFile otherRows = disk.write(new FileIdentity(Samples.ONE_SHARD, 0, Samples.ALL_CLASSES, 5), Map.of());
        assertThatThrownBy(() -> shard.install(otherEpoch)).hasMessageContaining("does not hold");
        assertThatThrownBy(() -> shard.install(otherRows)).hasMessageContaining("does not hold");
    }

    @Test
    void aRewriteGivesBackTheDeltasMemory() {
        long empty = shard.deltaBytes();
        change(HalfEpoch.arrivalsOf(4), Samples.entries(Samples.carrierRows(new Random(5), 5_000, 6)));
        long full = shard.deltaBytes();
        assertThat(full / 30_000.0).isBetween(8.0, 30.0);
        shard.freeze(4);
        assertThat(shard.deltaBytes()).isEqualTo(full + empty);
        shard.install(disk.rewrite(shard));
        assertThat(shard.deltaBytes()).isEqualTo(empty);
        assertThat(shard.indexBytes())
                .isBetween(20L * shard.file().dataPages(), 25L * shard.file().dataPages());
    }

    @Test
    void aLongRowInTheDeltaIsSearchedInPlace() {
        change(
                HalfEpoch.arrivalsOf(4),
                Samples.entries(Map.of(
                        9L, LongStream.rangeClosed(1, 5_000).map(n -> 2 * n).toArray())));
        assertThat(Samples.present(shard, 9, 1, 2, 777, 778, 10_000, 10_001)).containsExactly(2, 778, 10_000);
    }

    @Test
    void aLongRowInTheDeltaGrowsAndShrinksInSmallSteps() {
        Random random = new Random(8);
        TreeSet<Long> row = new TreeSet<>();
        for (int epoch = 4; epoch < 400 || !row.isEmpty(); epoch++) {
            boolean departures = epoch >= 400 || random.nextInt(4) == 0;
            long[] step = departures
                    ? row.stream()
                            .filter(_ -> random.nextInt(row.size()) < 20)
                            .mapToLong(n -> n)
                            .toArray()
                    : random.longs(30, 1, 9_000).filter(n -> !row.contains(n)).toArray();
            change(new HalfEpoch(epoch, departures), Samples.entries(Map.of(9L, step)));
            Arrays.stream(step).forEach(departures ? row::remove : row::add);
            long[] expected = row.stream().mapToLong(n -> n).toArray();
            assertThat(shard.neighbours(9)).isEqualTo(expected);
            assertThat(Samples.degree(shard, 9)).isEqualTo(expected.length);
            assertThat(Samples.present(shard, 9, LongStream.range(1, 9_000).toArray()))
                    .isEqualTo(expected);
        }
        shard.freeze(1_000);
        assertThat(disk.rewrite(shard).digest()).isEqualTo(shard.file().digest());
    }

    @Test
    void aGapInTheChangeLogIsRefused() {
        List<Changes> log = churn(new Random(7), 4);
        try (Shard restarted = new Shard(shard.file(), cache)) {
            assertThatThrownBy(() -> restarted.apply(log.getLast())).hasMessageContaining("does not continue");
            log.forEach(restarted::apply);
            assertThatThrownBy(() -> restarted.undo(log.getFirst())).hasMessageContaining("does not continue");
            assertThat(restarted.digest()).isEqualTo(shard.digest());
        }
    }

    @Test
    void aCacheThatFitsTheFileReadsEachPageOnce() {
        requireRows();
        requireRows();
        assertThat(cache.reads()).isEqualTo(shard.file().dataPages());
        assertThat(cache.bytes()).isBetween(Samples.LARGE_CACHE - 2 * Page.BYTES, Samples.LARGE_CACHE);
    }

    @Test
    void aCacheThatIsResizedKeepsThePagesThatStillFit() {
        cache.resize(3 * Samples.LARGE_CACHE);
        requireRows();
        for (long bytes : List.of(5 * Samples.LARGE_CACHE, 2 * Samples.LARGE_CACHE)) {
            cache.resize(bytes);
            requireRows();
        }
        assertThat(cache.reads()).isEqualTo(shard.file().dataPages());

        cache.resize(Samples.SMALL_CACHE);
        requireRows();
        assertThat(cache.bytes()).isLessThanOrEqualTo(Samples.SMALL_CACHE);
    }

    /** Half pages that grow take a little of its room every second. */
    @Test
    void aCacheThatIsResizedAllTheTimeStillFills() {
        long bytes = 5 * Samples.LARGE_CACHE;
        for (long subscriber : rows.keySet()) {
            bytes ^= 2 * Page.BYTES;
            cache.resize(bytes);
            assertThat(shard.neighbours(subscriber)).isEqualTo(rows.get(subscriber));
        }
        assertThat(cache.reads()).isEqualTo(shard.file().dataPages());
    }

    @Test
    void aTinyCacheOutlivesFailedReads() {
        try (PageCache tiny = new PageCache(disk, Samples.SMALL_CACHE);
                Shard cramped = new Shard(shard.file(), tiny)) {
            disk.failing = true;
            rows.keySet().stream()
                    .limit(10)
                    .forEach(subscriber -> assertThatThrownBy(() -> cramped.neighbours(subscriber))
                            .isInstanceOf(UncheckedIOException.class));
            disk.failing = false;
            rows.forEach((subscriber, row) ->
                    assertThat(cramped.neighbours(subscriber)).isEqualTo(row));
        }
    }

    /** Removes some entries and some whole rows, and then adds to old rows and new ones. */
    private List<Changes> churn(Random random, int epoch) {
        Map<Long, long[]> leaving = new TreeMap<>();
        Map<Long, long[]> coming = Samples.carrierRows(random, 20, 5);
        for (long subscriber : List.copyOf(rows.keySet())) {
            long[] row = rows.get(subscriber);
            int oneIn = random.nextInt(40) == 0 ? 1 : 50;
            long[] gone =
                    Arrays.stream(row).filter(_ -> random.nextInt(oneIn) == 0).toArray();
            leaving.put(subscriber, gone);
            long[] kept = Arrays.stream(row)
                    .filter(n -> Arrays.binarySearch(gone, n) < 0)
                    .toArray();
            rows.put(subscriber, kept);
            coming.put(
                    subscriber,
                    LongStream.concat(Arrays.stream(gone).limit(1), random.longs(2, 1, Numbers.MAX))
                            .toArray());
        }
        coming.forEach((subscriber, more) -> rows.put(
                subscriber,
                LongStream.concat(Arrays.stream(rows.getOrDefault(subscriber, new long[0])), Arrays.stream(more))
                        .sorted()
                        .toArray()));
        return List.of(
                change(HalfEpoch.departuresOf(epoch), Samples.entries(leaving)),
                change(HalfEpoch.arrivalsOf(epoch), Samples.entries(coming)));
    }

    private static byte[] readAges(ShardGroup group, Entries entries) {
        long[] states = new Rows().states(group, entries, true);
        byte[] ages = new byte[entries.size()];
        for (int i = 0; i < ages.length; i++) {
            ages[i] = (byte) Value.age(states[i]);
        }
        return ages;
    }

    private Changes change(HalfEpoch half, Entries entries) {
        Changes changes = new Changes(
                0,
                half,
                Changes.Cause.EDGES,
                Samples.ALL_CLASSES,
                shard.digest().checksum(),
                entries);
        shard.apply(changes);
        return changes;
    }

    private void requireRows() {
        rows.forEach((subscriber, row) -> {
            assertThat(shard.neighbours(subscriber)).isEqualTo(row);
            assertThat(Samples.present(shard, subscriber, row)).isEqualTo(row);
            assertThat(Samples.degree(shard, subscriber)).isEqualTo(row.length);
        });
    }
}
