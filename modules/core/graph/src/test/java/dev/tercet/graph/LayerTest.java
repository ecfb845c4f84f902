package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerTest {
    /** A shard in the middle, so that keys lie on both sides of its range, as those of hubs do. */
    private static final FileIdentity IDENTITY = new FileIdentity(new Sharding(7, 3), 1, Samples.ALL_CLASSES, 3);

    private static final int TODAY = 30_000_000;

    private final MemoryDisk disk = new MemoryDisk();
    private final PageCache cache = new PageCache(disk, Samples.LARGE_CACHE);
    private final ShardFile file = disk.write(IDENTITY, Map.of());
    private Shard shard = new Shard(file, cache);
    /** The values of the entries that are present, by key and neighbour. */
    private final TreeMap<Long, TreeMap<Long, Long>> expected = new TreeMap<>();

    private long epoch = IDENTITY.epoch();

    @AfterEach
    void close() {
        shard.close();
        cache.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aShardHoldsTheSameWhereverItIsPackedSavedAndRewritten(int seed) {
        Random random = new Random(seed);
        TreeMap<Long, long[]> possible = new TreeMap<>();
        for (long key : random.longs(300, 0, Sharding.KEY_MASK).toArray()) {
            possible.put(key, Samples.awkwardRow(random, 1 + random.nextInt(random.nextInt(20) == 0 ? 900 : 12)));
        }
        for (long key : new long[] {
            0, IDENTITY.sharding().firstKey(1), IDENTITY.sharding().firstKey(2) - 1, Sharding.KEY_MASK
        }) {
            possible.put(key, new long[] {1, Numbers.MAX});
        }
        for (int step = 0; step < 30; step++) {
            churn(random, possible, seed % 2 == 0);
            if (random.nextInt(3) > 0) {
                shard.freeze(epoch);
                requireExpected(possible);
                if (random.nextInt(5) == 0) {
                    shard.install(disk.rewrite(shard));
                } else {
                    shard.install(shard.pack(random.nextBoolean() ? TODAY : random.nextInt(Integer.MAX_VALUE))
                            .get());
                }
                restartFromSavedLayer();
            }
            requireExpected(possible);
        }
    }

    @Test
    void aRowOfManyPiecesHoldsTheSameAfterPackingsAndRewrites() {
        Random random = new Random(1);
        TreeMap<Long, long[]> possible = new TreeMap<>(
                Map.of(5L, LongStream.rangeClosed(1, 6L * EditedRows.PIECE).toArray(), 6L, new long[] {1, 2}));
        for (int step = 1; step <= 6; step++) {
            churn(random, possible, true);
            shard.freeze(epoch);
            if (step % 3 == 0) {
                shard.install(disk.rewrite(shard));
            } else {
                shard.install(shard.pack(TODAY).get());
            }
            requireExpected(possible);
        }
    }

    @Test
    void packingAndRewritingAHubsRowTakesLessHeapThanOneListOfIt() {
        int contacts = 2_000_000;
        Entries entries = new Entries();
        LongStream.rangeClosed(1, contacts).forEach(contact -> entries.add(5, contact));
        epoch++;
        apply(Changes.Cause.EDGES, entries, ValueList.EMPTY, new byte[0]);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();

        pack();
        shard.freeze(++epoch);
        shard.install(disk.rewrite(shard));

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan((long) Long.BYTES * contacts);
        assertThat(shard.file().digest().entries()).isEqualTo(contacts);
    }

    @Test
    void anExcerptEndsSoonerRatherThanHoldAllThatHasComeAndGone() {
        ValueExcerpt excerpt = new ValueExcerpt(shard, new Excerpt.Place(0, 0), 10);
        for (long neighbour = 1; neighbour <= 100 && excerpt.entries().covers(5, neighbour); neighbour++) {
            excerpt.see(5, neighbour, Value.gain(Value.NONE), 1);
            excerpt.see(5, neighbour, Value.gain(Value.NONE), 2);
        }

        assertThat(excerpt.entries().through()).isEqualTo(new Excerpt.Place(5, 10));
    }

    @Test
    void editsThatCancelEachOtherLeaveNothing() {
        Changes changes = gain(5, 77, Value.of(9, TODAY));
        pack();
        shard.undo(changes);
        pack();
        assertThat(shard.layer().isEmpty()).isTrue();
        assertThat(shard.deltaBytes()).isZero();
    }

    @Test
    void theBytesOfASavedLayerArePinned() {
        gain(5, 4_790_000_001L, Value.of(9, TODAY - 1));
        gain(5, 4_790_000_002L, Value.NONE);
        pack();
        List<byte[]> pages = disk.save(shard.layer());
        assertThat(pages).hasSize(2);
        assertThat(HexFormat.of().formatHex(pages.get(0), 0, 84))
                .isEqualTo("ca355cd84c4159520100000080c3c901030000000000000000000000000000000000000000000000"
                        + "050000000000000002000000000000004164ecaa3512dc1f0000000000000000010000001600000066e67982");
        assertThat(HexFormat.of().formatHex(pages.get(1), 0, 24))
                .isEqualTo("050000000000844c02028199811d13563033b023c0000000");
    }

    @Test
    void aDamagedCutOrForeignFileIsRefused() {
        List<byte[]> pages = savedSample();
        Random random = new Random(1);
        int bytes = (int) (shard.layer().end - shard.layer().start);
        for (int trial = 0; trial < 500; trial++) {
            int at = random.nextInt(trial % 2 == 0 ? 84 : Page.BYTES + bytes);
            List<byte[]> damaged = copy(pages);
            damaged.get(at / Page.BYTES)[at % Page.BYTES] ^= (byte) (1 << random.nextInt(8));
            requireRefused(damaged, file);
        }
        for (int size = 0; size < pages.size(); size++) {
            requireRefused(pages.subList(0, size), file);
        }
        for (FileIdentity other : List.of(
                new FileIdentity(new Sharding(8, 3), 1, IDENTITY.duty(), 3),
                new FileIdentity(IDENTITY.sharding(), 2, IDENTITY.duty(), 3),
                new FileIdentity(IDENTITY.sharding(), 1, 5, 3),
                new FileIdentity(IDENTITY.sharding(), 1, IDENTITY.duty(), 4))) {
            requireRefused(pages, disk.write(other, Map.of()));
        }
        requireRefused(pages, disk.write(IDENTITY, Map.of(1L, new long[] {2})));
    }

    /** Rows are read without checks of bounds, so wrong heads must be found even under a right CRC. */
    @Test
    void wrongRowsUnderARightChecksumNeverLeadOutsideTheLayer() {
        List<byte[]> pages = savedSample();
        int bytes = (int) (shard.layer().end - shard.layer().start);
        Random random = new Random(2);
        int refused = 0;
        for (int trial = 0; trial < 2_000; trial++) {
            List<byte[]> damaged = copy(pages);
            int at = random.nextInt(bytes);
            damaged.get(1 + at / Page.BYTES)[at % Page.BYTES] = (byte) (random.nextBoolean() ? 0 : random.nextInt());
            try (Layer layer = disk.load(resealed(damaged, bytes), file).layer()) {
                LongList keys = new LongList();
                layer.appendKeys(0, Sharding.KEY_MASK, Integer.MAX_VALUE, keys);
                for (long key : keys.toArray()) {
                    assertThat(PackedRow.end(layer.find(key))).isBetween(layer.start, layer.end);
                }
            } catch (TercetException e) {
                assertThat(e).hasMessageContaining("not well formed");
                refused++;
            }
        }
        assertThat(refused).isBetween(100, 1_900);
    }

    private void churn(Random random, TreeMap<Long, long[]> possible, boolean hasValues) {
        epoch++;
        for (Changes.Cause cause : List.of(Changes.Cause.MOVE_OUT, Changes.Cause.AGES, Changes.Cause.MOVE_IN)) {
            Entries entries = new Entries();
            LongList values = new LongList();
            List<Integer> ages = new ArrayList<>();
            int rarity = 1 + random.nextInt(8);
            possible.forEach((key, neighbours) -> {
                TreeMap<Long, Long> row = expected.computeIfAbsent(key, _ -> new TreeMap<>());
                for (long neighbour : neighbours) {
                    Long old = row.get(neighbour);
                    if (random.nextInt(rarity) > 0 || (old == null) != (cause == Changes.Cause.MOVE_IN)) {
                        continue;
                    }
                    entries.add(key, neighbour);
                    int age = hasValues ? random.nextInt(256) : Ages.NONE;
                    if (old == null) {
                        int[] dates = {0, 1, TODAY, TODAY - random.nextInt(500), Integer.MAX_VALUE};
                        row.put(neighbour, Value.of(age, hasValues ? dates[random.nextInt(dates.length)] : 0));
                        values.add(row.get(neighbour));
                    } else if (cause == Changes.Cause.AGES) {
                        ages.addAll(List.of(Value.age(old), age));
                        row.put(neighbour, Value.of(age, Value.date(old)));
                    } else {
                        values.add(old);
                        row.remove(neighbour);
                    }
                }
            });
            byte[] ageBytes = new byte[ages.size()];
            for (int i = 0; i < ageBytes.length; i++) {
                ageBytes[i] = ages.get(i).byteValue();
            }
            apply(cause, entries, ValueList.of(values.values, 0, values.size), ageBytes);
        }
    }

    private void requireExpected(TreeMap<Long, long[]> possible) {
        Rows rows = new Rows();
        LongList list = new LongList();
        possible.forEach((key, neighbours) -> {
            TreeMap<Long, Long> row = expected.getOrDefault(key, new TreeMap<>());
            long[] present = row.keySet().stream().mapToLong(Long::longValue).toArray();
            rows.take(shard, key);
            assertThat(rows.degree(0)).isEqualTo(present.length);
            assertThat(rows.read(0, list).toArray()).isEqualTo(present);

            long[] states = new long[neighbours.length];
            rows.readStates(0, neighbours, 0, neighbours.length, true, states);
            assertThat(states)
                    .isEqualTo(Arrays.stream(neighbours)
                            .map(neighbour -> row.containsKey(neighbour) ? Value.gain(row.get(neighbour)) : 0)
                            .toArray());

            rows.probe.numbers.size = 0;
            rows.probe.numbers.addAll(neighbours, 0, neighbours.length);
            rows.markPresent(0, new int[] {0, neighbours.length}, 1);
            rows.probe.keepMarked();
            assertThat(rows.probe.numbers.toArray()).isEqualTo(present);

            list.size = 0;
            rows.forEachNeighbour(shard, key, 0, 40, list::add);
            assertThat(list.toArray()).isEqualTo(present);
        });
        List<List<Long>> listed = new ArrayList<>();
        for (Excerpt.Place place = new Excerpt.Place(0, 0);
                place.key() < Sharding.KEY_MASK || place.neighbour() < Rows.END; ) {
            Excerpt excerpt = Excerpt.ofRows(shard, place, 50);
            excerpt.forEach((key, neighbour) -> listed.add(List.of(key, neighbour)));
            place = excerpt.through();
        }
        assertThat(listed)
                .isEqualTo(expected.entrySet().stream()
                        .flatMap(row ->
                                row.getValue().keySet().stream().map(neighbour -> List.of(row.getKey(), neighbour)))
                        .toList());
    }

    private void restartFromSavedLayer() {
        List<byte[]> pages = new ArrayList<>();
        new LayerFile(shard.layer(), 123).write(pages::add);
        ShardFile below = shard.file();
        Digest digest = shard.digest();
        shard.close();
        LayerFile saved = disk.load(pages, below);
        shard = new Shard(below, saved.layer(), cache);
        assertThat(saved.changes()).isEqualTo(123);
        assertThat(saved.layer().span().epoch()).isEqualTo(epoch);
        assertThat(shard.digest()).isEqualTo(digest);
    }

    private Changes gain(long key, long neighbour, long value) {
        Entries entries = new Entries();
        entries.add(key, neighbour);
        epoch++;
        return apply(Changes.Cause.EDGES, entries, ValueList.of(new long[] {value}, 0, 1), new byte[0]);
    }

    private Changes apply(Changes.Cause cause, Entries entries, ValueList values, byte[] ages) {
        Changes changes = new Changes(
                IDENTITY.shard(),
                HalfEpoch.arrivalsOf(epoch),
                cause,
                IDENTITY.duty(),
                shard.digest().checksum(),
                entries,
                values,
                ages);
        shard.apply(changes);
        return changes;
    }

    private void pack() {
        shard.freeze(epoch);
        shard.install(shard.pack(TODAY).get());
    }

    private List<byte[]> savedSample() {
        Random random = new Random(3);
        for (long key : random.longs(200, 0, Sharding.KEY_MASK).toArray()) {
            for (long neighbour : Samples.awkwardRow(random, key % 50 == 0 ? 200 : 3)) {
                gain(key, neighbour, Value.of(random.nextInt(256), TODAY));
            }
        }
        pack();
        return disk.save(shard.layer());
    }

    private void requireRefused(List<byte[]> pages, ShardFile below) {
        assertThatThrownBy(() -> disk.load(pages, below)).isInstanceOf(TercetException.class);
    }

    private static List<byte[]> copy(List<byte[]> pages) {
        return new ArrayList<>(pages.stream().map(byte[]::clone).toList());
    }

    private static List<byte[]> resealed(List<byte[]> pages, int bytes) {
        CRC32C crc = new CRC32C();
        for (int at = 0; at < bytes; at += Page.BYTES) {
            crc.update(pages.get(1 + at / Page.BYTES), 0, Math.min(Page.BYTES, bytes - at));
        }
        ByteBuffer header = ByteBuffer.wrap(pages.getFirst()).order(ByteOrder.LITTLE_ENDIAN);
        pages.set(0, Page.seal(header.putInt(80, (int) crc.getValue()), IDENTITY.salt(-1)));
        return pages;
    }
}
