package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Dates;
import dev.tercet.model.Numbers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HalfPagesTest {
    private final Random random = new Random(1);
    private final MemoryDisk disk = new MemoryDisk();
    private final Map<Long, long[]> rows = Samples.carrierRows(random, 2_000, 200);
    private final PageCache cache = new PageCache(disk, 16 * Page.BYTES);
    private final Shard shard = new Shard(writeFile(Samples.entries(rows)), cache);
    private final ShardGroup group = new ShardGroup(
            Grouping.ofParts(Samples.ONE_SHARD, 1),
            0,
            new Duty(Samples.HOMES, Samples.plan(random, 1), 0),
            List.of(shard));
    private final long fileBytes = (long) shard.file().pages() * Page.BYTES;

    @AfterEach
    void close() {
        shard.close();
        cache.close();
    }

    @Test
    void twoThirdsOfAFilesSizeAnswerAllLookups() {
        fill(2 * fileBytes / 3);
        long reads = cache.reads();

        lookUp(true);

        assertThat(cache.reads()).isEqualTo(reads);
    }

    @Test
    void halvingsFillThemBeforeAnyLookup() {
        halveAhead(fileBytes);

        lookUp(true);

        assertThat(cache.reads()).isZero();
    }

    @Test
    void halvingsLeaveSomeRoomForThePagesThatLookupsWant() {
        halveAhead(fileBytes / 3);

        assertThat(shard.halves().wants(shard.file().dataPages() - 1)).isTrue();
        assertThat(shard.halves().wants(0)).isFalse();
        lookUp(true);
    }

    @Test
    void aHalvingThatComesTooLateChangesNothing() {
        shard.resizeHalfPages(fileBytes);
        Halving late = shard.nextHalving(5).orElseThrow();
        late.make(disk);
        shard.freeze(Samples.IDENTITY.epoch() + 1);
        shard.install(disk.rewrite(shard));

        late.install();

        assertThat(shard.halves().wants(0)).isTrue();
        lookUp(true);
    }

    @Test
    void aHalvingLeavesADamagedPageForTheLookupToReport() {
        disk.pagesOf(shard.file()).get(1)[100] ^= 1;
        halveAhead(fileBytes);

        assertThatThrownBy(() -> lookUp(true)).isInstanceOf(DamagedPageException.class);
    }

    /** A hub's edges are looked up at their larger ends. */
    @Test
    void smallerNeighboursAreStillFound() {
        fill(fileBytes);

        lookUp(false);
    }

    @Test
    void theyShrinkWithoutLosingWhatFits() {
        lookUp(true);
        long readsWithNone = cache.reads();
        fill(fileBytes);
        assertThat(shard.resizeHalfPages(fileBytes / 3)).isBetween(fileBytes / 4, fileBytes / 3);
        long reads = cache.reads();

        lookUp(true);

        assertThat(cache.reads() - reads).isBetween(1L, 2 * readsWithNone / 3);
    }

    @Test
    void theyGiveWayWhenMostRowsAreReadWhole() {
        fill(fileBytes);
        Entries all = Samples.entries(rows);
        Rows batch = new Rows();
        for (int start = 0; start < all.size(); batch.fetch()) {
            start = batch.take(group, all, start);
        }

        assertThat(shard.resizeHalfPages(fileBytes)).isZero();
    }

    /** Rows whose numbers lie close together, all rows with the same few, leaves, and numbers of every length. */
    @Property(tries = 60, seed = "1")
    void copiesOfAnyRowsGiveTheStatesOfTheirPages(@ForAll long seed) {
        Random dice = new Random(seed);
        Map<Long, long[]> shaped = new TreeMap<>();
        long spread = 2L << dice.nextInt(49);
        int longest = 2 << dice.nextInt(12);
        boolean shareNumbers = dice.nextBoolean();
        for (int row = 0; row < Math.min(1_500, 20_000 / longest); row++) {
            long base = shareNumbers ? 47_000_000_000L : dice.nextLong(1L << 1 + dice.nextInt(48));
            shaped.put(
                    1 + dice.nextLong(1L << 1 + dice.nextInt(40)),
                    dice.longs(1 + dice.nextInt(longest), 0, spread)
                            .map(step -> dice.nextInt(50) > 0 ? base + step : dice.nextLong(Numbers.MAX))
                            .map(number -> Math.clamp(number, 1, Numbers.MAX - 1))
                            .sorted()
                            .distinct()
                            .toArray());
        }
        Entries all = Samples.entries(shaped);
        Entries asked = new Entries();
        for (int i = 0; i < all.size(); i++) {
            asked.add(all.key(i), all.neighbour(i));
            asked.add(all.key(i), all.neighbour(i) + 1);
            asked.add(all.key(i), all.neighbour(Math.min(all.size() - 1, i + dice.nextInt(100))));
            asked.add(Math.max(0, all.key(i) - 1), all.neighbour(i));
        }
        asked.sort();
        try (PageCache pages = new PageCache(disk, 16 * Page.BYTES);
                Shard halved = new Shard(writeFile(all), pages)) {
            ShardGroup alone = new ShardGroup(group.grouping, 0, group.duty, List.of(halved));
            long[] inWholePages = new Rows().states(alone, asked, false);
            halved.lookups = 1L << 40;
            halved.resizeHalfPages(64 << 20);
            new Rows().states(alone, asked, false);

            assertThat(Arrays.mismatch(new Rows().states(alone, asked, false), inWholePages))
                    .isNegative();
        }
    }

    private ShardFile writeFile(Entries all) {
        List<byte[]> pages = new ArrayList<>();
        ShardWriter writer = new ShardWriter(Samples.IDENTITY, pages::add);
        for (int i = 0; i < all.size(); i++) {
            writer.add(all.key(i), all.neighbour(i), Value.of(ageOf(all, i), dateOf(all, i)));
        }
        writer.finish();
        return disk.open(disk.add(pages), Samples.ONE_SHARD, 0);
    }

    /** Only an edge's smaller end has its age, and here some pages have none. */
    private static int ageOf(Entries entries, int index) {
        boolean hasAge = entries.neighbour(index) > Samples.ONE_SHARD.number(entries.key(index))
                && entries.key(index) < Sharding.KEY_MASK / 2;
        return hasAge ? (int) (entries.neighbour(index) % 200) : Ages.NONE;
    }

    /** Some pages have dates and ages, some have only one of the two, and some have neither. */
    private static int dateOf(Entries entries, int index) {
        boolean hasDate = entries.neighbour(index) > Samples.ONE_SHARD.number(entries.key(index))
                && entries.key(index) / (Sharding.KEY_MASK / 4) % 2 == 0;
        return hasDate ? 30_000_000 + (int) (entries.neighbour(index) % 100) : Dates.NONE;
    }

    private void halveAhead(long bytes) {
        for (int step = 0; step < 12; step++) {
            shard.resizeHalfPages(bytes);
            for (Optional<Halving> next; (next = shard.nextHalving(7)).isPresent(); ) {
                next.get().make(disk);
                next.get().install();
            }
        }
    }

    private void fill(long bytes) {
        for (int step = 0; step < 8; step++) {
            lookUp(true);
            assertThat(shard.resizeHalfPages(bytes)).isBetween(1L, bytes);
        }
    }

    /** Asks every row for its neighbours, and for the numbers next to them. */
    private void lookUp(boolean largerOnly) {
        Map<Long, long[]> wanted = new TreeMap<>();
        rows.forEach((subscriber, row) -> wanted.put(
                subscriber,
                Arrays.stream(row)
                        .filter(neighbour -> !largerOnly || neighbour > subscriber)
                        .flatMap(neighbour -> Arrays.stream(new long[] {neighbour, neighbour + 1}))
                        .toArray()));
        Entries asked = Samples.entries(wanted);
        Rows batch = new Rows();
        long[] states = batch.states(group, asked, false);
        int wrong = 0;
        for (int start = 0, end; start < asked.size(); start = end) {
            end = batch.takeForLookup(group, asked, start);
            batch.markPresent(asked);
            for (int i = start; i < end; i++) {
                long[] row = rows.get(Samples.ONE_SHARD.number(asked.key(i)));
                boolean isPresent = Arrays.binarySearch(row, asked.neighbour(i)) >= 0;
                wrong += batch.probe.mark(i - start) ^ (isPresent ? 1 : 0);
                wrong += Value.age(states[i]) == (isPresent ? ageOf(asked, i) : Ages.NONE) ? 0 : 1;
            }
        }
        assertThat(wrong).isZero();
    }
}
