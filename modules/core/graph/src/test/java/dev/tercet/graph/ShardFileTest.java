package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ShardFileTest {
    private final MemoryDisk disk = new MemoryDisk();

    @Property(tries = 200, seed = "1")
    void keysAreAPermutation(@ForAll long seed) {
        Sharding sharding = new Sharding(seed, 1024);
        for (long number : new long[] {1, Numbers.MAX, new Random(seed).nextLong(1, Numbers.MAX)}) {
            assertThat(sharding.key(number)).isBetween(0L, Sharding.KEY_MASK);
            assertThat(sharding.number(sharding.key(number))).isEqualTo(number);
        }
    }

    @Test
    void consecutiveNumbersFillShardsEvenly() {
        Sharding sharding = new Sharding(0, 64);
        int[] sizes = new int[64];
        LongStream.range(0, 64_000).forEach(i -> sizes[sharding.shardOfNumber(47_000_000_000L + i)]++);
        assertThat(Arrays.stream(sizes).boxed()).allMatch(size -> size > 850 && size < 1150);
    }

    @Property(tries = 60, seed = "1")
    void everyRowReadsBackAndIsSearchedExactly(@ForAll long seed) {
        Random random = new Random(seed);
        Map<Long, long[]> rows = new TreeMap<>();
        for (int i = random.nextInt(60); i > 0; i--) {
            rows.put(random.nextLong(1, 200), Samples.awkwardRow(random, 1 + random.nextInt(1 << random.nextInt(16))));
        }
        ShardFile file = disk.write(Samples.IDENTITY, rows);
        assertThat(file.digest().entries())
                .isEqualTo(rows.values().stream().mapToLong(row -> row.length).sum());
        try (PageCache cache = new PageCache(disk, random.nextBoolean() ? Samples.SMALL_CACHE : Samples.LARGE_CACHE);
                Shard shard = new Shard(file, cache)) {
            for (long subscriber = 1; subscriber < 200; subscriber++) {
                long[] row = rows.getOrDefault(subscriber, new long[0]);
                assertThat(Arrays.equals(shard.neighbours(subscriber), row)).isTrue();
                assertThat(Samples.degree(shard, subscriber)).isEqualTo(row.length);
                int oneIn = 1 << random.nextInt(7);
                long[] asked = LongStream.concat(
                                LongStream.of(1, Numbers.MAX),
                                Arrays.stream(row)
                                        .filter(_ -> random.nextInt(oneIn) == 0)
                                        .map(n -> n + random.nextInt(-1, 2)))
                        .sorted()
                        .distinct()
                        .toArray();
                assertThat(Samples.present(shard, subscriber, asked))
                        .isEqualTo(Arrays.stream(asked)
                                .filter(n -> Arrays.binarySearch(row, n) >= 0)
                                .toArray());
            }
        }
    }

    @Test
    void anEdgeTakesAboutSevenBytesAtDegree200() {
        ShardFile file = disk.write(Samples.IDENTITY, Samples.carrierRows(new Random(1), 2_000, 200));
        assertThat(file.dataPages()).isGreaterThan(Fences.PER_PAGE);
        assertThat(2.0 * file.pages() * Page.BYTES / file.digest().entries()).isBetween(6.5, 7.1);
    }

    @Test
    void aLookupReadsOnePageEvenInALongRow() {
        long[] hub =
                new Random(1).longs(200_000, 1, 1L << 36).sorted().distinct().toArray();
        ShardFile file = disk.write(Samples.IDENTITY, Map.of(5L, hub));
        try (PageCache cache = new PageCache(disk, Samples.LARGE_CACHE);
                Shard shard = new Shard(file, cache)) {
            assertThat(Samples.present(shard, 5, hub[123_456])).containsExactly(hub[123_456]);
            assertThat(Samples.degree(shard, 5)).isEqualTo(hub.length);
            assertThat(cache.reads()).isEqualTo(1);
            assertThat(file.dataPages()).isGreaterThan(100);
        }
    }

    @Test
    void damageIsReportedAsItsPageAndRepairedFromAReplica() {
        Map<Long, long[]> rows = Samples.carrierRows(new Random(2), 60, 200);
        ShardFile file = disk.write(Samples.IDENTITY, rows);
        List<byte[]> replica = disk.pagesOf(disk.write(Samples.IDENTITY, rows));
        Random random = new Random(3);
        for (int page = 0; page < file.pages(); page++) {
            int damaged = page;
            disk.pagesOf(file).get(page)[random.nextInt(Page.BYTES)] ^= (byte) (1 << random.nextInt(8));
            assertThat(file.scrub(disk, 0, file.pages())).containsExactly(page);
            assertThatThrownBy(() -> readAll(file.handle(), rows))
                    .isInstanceOfSatisfying(
                            DamagedPageException.class,
                            e -> assertThat(List.of(e.file(), e.page())).containsExactly(file.handle(), damaged));
            assertThat(file.isIntact(page, MemorySegment.ofArray(replica.get(page))))
                    .isTrue();
            disk.pagesOf(file).set(page, replica.get(page).clone());
            readAll(file.handle(), rows);
        }
    }

    @Test
    void aPageBelongsToOnePlaceOfOneFile() {
        ShardFile file = disk.write(Samples.IDENTITY, Samples.carrierRows(new Random(2), 20, 200));
        MemorySegment page = MemorySegment.ofArray(disk.pagesOf(file).get(1));
        assertThat(file.isIntact(1, page)).isTrue();
        assertThat(file.isIntact(0, page)).isFalse();
        assertThat(file.isIntact(1, MemorySegment.ofArray(new byte[Page.BYTES])))
                .isFalse();
        Sharding two = new Sharding(7, 2);
        assertThat(Stream.of(
                                Samples.IDENTITY,
                                new FileIdentity(new Sharding(8, 1), 0, -1, 3),
                                new FileIdentity(two, 0, -1, 3),
                                new FileIdentity(two, 1, -1, 3),
                                new FileIdentity(Samples.ONE_SHARD, 0, 5, 3),
                                new FileIdentity(Samples.ONE_SHARD, 0, -1, 4))
                        .map(identity -> identity.salt(1)))
                .doesNotHaveDuplicates();
    }

    @Test
    void refusesAForeignFileACutOneAndALaterFormat() {
        ShardFile file = disk.write(Samples.IDENTITY, Samples.carrierRows(new Random(2), 20, 200));
        assertThatThrownBy(() -> disk.open(file.handle(), new Sharding(8, 1), 0))
                .hasMessageContaining("another shard or cluster");
        for (int pages = 0; pages < file.pages(); pages++) {
            int cut = disk.add(disk.pagesOf(file).subList(0, pages));
            assertThatThrownBy(() -> disk.open(cut, Samples.ONE_SHARD, 0)).isInstanceOf(DamagedPageException.class);
        }
        byte[] trailer = disk.pagesOf(file).getLast();
        trailer[8] = 3;
        reseal(trailer, file.pages() - 1);
        assertThatThrownBy(() -> disk.open(file.handle(), Samples.ONE_SHARD, 0)).hasMessageContaining("has format 3");
    }

    @Test
    void theWriterRefusesEntriesOutOfOrderOrOutOfRange() {
        ShardWriter writer = new ShardWriter(new FileIdentity(new Sharding(7, 2), 0, -1, 0), _ -> {});
        writer.add(10, 20);
        for (long[] entry : new long[][] {{10, 20}, {9, 21}, {Sharding.KEY_MASK + 1, 1}, {11, 0}}) {
            assertThatThrownBy(() -> writer.add(entry[0], entry[1])).isInstanceOf(IllegalArgumentException.class);
        }
    }

    /** The CRC is made right again, so that the garbage reaches the decoders. */
    @Test
    void garbageBehindAValidCrcFailsOnlyAsCorrupt() {
        Random random = new Random(4);
        Map<Long, long[]> rows = Samples.carrierRows(random, 8, 200);
        List<byte[]> intact = disk.pagesOf(disk.write(Samples.IDENTITY, rows));
        int refused = 0;
        for (int attempt = 0; attempt < 3_000; attempt++) {
            List<byte[]> pages = new ArrayList<>(intact);
            int page = random.nextInt(pages.size());
            pages.set(page, pages.get(page).clone());
            for (int i = random.nextInt(4); i >= 0; i--) {
                pages.get(page)[random.nextInt(random.nextBoolean() ? 80 : Page.BYTES)] = (byte) random.nextInt();
            }
            reseal(pages.get(page), page);
            try (PageCache cache = new PageCache(disk, Samples.SMALL_CACHE);
                    Shard shard = new Shard(disk.open(disk.add(pages), Samples.ONE_SHARD, 0), cache)) {
                rows.forEach((subscriber, row) -> {
                    Samples.present(shard, subscriber, row[50], row[190]);
                    assertThat(shard.neighbours(subscriber)).isSorted();
                });
            } catch (TercetException | DamagedPageException expected) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(500);
    }

    private void readAll(int handle, Map<Long, long[]> rows) {
        try (PageCache cache = new PageCache(disk, Samples.LARGE_CACHE);
                Shard shard = new Shard(disk.open(handle, Samples.ONE_SHARD, 0), cache)) {
            rows.forEach((subscriber, row) ->
                    assertThat(shard.neighbours(subscriber)).isEqualTo(row));
        }
    }

    private static void reseal(byte[] page, int place) {
        Page.seal(ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN), Samples.IDENTITY.salt(place));
    }
}
