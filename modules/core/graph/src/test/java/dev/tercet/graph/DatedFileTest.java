package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of many pages whose entries have dates. */
class DatedFileTest {
    private static final int NOW = 30_000_700 * Dates.MINUTE;
    private static final Dates KEPT = Dates.keptAt(Dates.stampOf(NOW));
    private static final Duty DUTY = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);

    private final Random random = new Random(1);
    private final MemoryDisk disk = new MemoryDisk();
    private final Entries entries = Samples.entries(Samples.carrierRows(random, 1_000, 200));

    /** A twelfth of the edges is new each day, as at a carrier with 100 billion edges and 100,000 new ones a second. */
    @Test
    void datesTakeUnderOneSeventhOfAFileAndComeBackAsTheyWent() {
        long[] values = values(() -> NOW - (int) (random.nextExponential() * 12 * Dates.DAY));
        long[] onlyAges = Arrays.stream(values).map(Value::age).toArray();
        ShardFile dated = write(values);

        assertThat((double) dated.pages() / write(onlyAges).pages()).isBetween(1.05, 1.15);
        assertThat(dated.digest()).isEqualTo(write(onlyAges).digest());
        assertThat(dated.fingerprint()).isNotEqualTo(write(onlyAges).fingerprint());
        assertThat(read(dated)).isEqualTo(values);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 1_000, 200_000, NOW})
    void datesOfAnyRangeComeBack(int minutes) {
        long[] values = Arrays.stream(values(() -> NOW - random.nextInt(minutes)))
                .map(value -> Value.of(Ages.NONE, Value.date(value)))
                .toArray();

        assertThat(read(write(values))).isEqualTo(values);
    }

    @Test
    void aFileWhoseDatesHaveAllFadedIsAsIfItNeverHadAny() {
        long[] values = values(() -> NOW - random.nextInt(200_000));
        ShardFile plain = write(Arrays.stream(values).map(Value::age).toArray());
        try (PageCache cache = new PageCache(disk, Samples.LARGE_CACHE);
                Shard shard = new Shard(write(values), cache)) {
            shard.freeze(Samples.IDENTITY.epoch());
            ShardFile later = disk.rewrite(shard, Dates.keptAt(Dates.stampOf(NOW + 92 * Dates.DAY)));

            assertThat(disk.pagesOf(later)).containsExactlyElementsOf(disk.pagesOf(plain));
        }
    }

    /** Between the two files, every third edge leaves, comes back with another date, and does both once more. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSalvageRestoresTheDatesFromAnEarlierOrALaterFile(boolean donorIsLater) {
        long[] values = values(() -> NOW - random.nextInt(200_000));
        ShardFile earlier = write(values);
        List<Changes> log = new ArrayList<>();
        ShardFile later;
        try (PageCache cache = new PageCache(disk, Samples.LARGE_CACHE);
                Shard shard = new Shard(earlier, cache)) {
            Entries some = new Entries();
            for (int i = 0; i < entries.size(); i += 3) {
                some.add(entries.key(i), entries.neighbour(i));
            }
            ShardGroup group = group(shard);
            for (int epoch = 4; epoch < 6; epoch++) {
                long[] old = Valuation.NONE.ofStored(group, new Rows(), some);
                long[] fresh = Valuation.of(NOW + epoch).ofArriving(Samples.ONE_SHARD, some);
                for (HalfEpoch half : List.of(HalfEpoch.departuresOf(epoch), HalfEpoch.arrivalsOf(epoch))) {
                    log.addAll(new ChangeList(group, half)
                            .add(Changes.Cause.EDGES, some, half.departures() ? old : fresh)
                            .toList());
                    shard.apply(log.getLast());
                }
            }
            shard.freeze(5);
            later = disk.rewrite(shard, KEPT);
        }
        ShardFile damaged = donorIsLater ? earlier : later;
        ShardFile donor = donorIsLater ? later : earlier;
        List<byte[]> broken = new ArrayList<>(disk.pagesOf(damaged));
        broken.set(7, new byte[Page.BYTES]);
        List<byte[]> salvaged = new ArrayList<>();

        Salvage salvage = new Salvage(damaged.identity(), KEPT, broken.size(), broken.getLast(), salvaged::add);
        feed(salvage.survey(), broken);
        feed(salvage.donor(donor.identity(), donor.pages(), disk.pagesOf(donor).getLast()), disk.pagesOf(donor));
        log.forEach(salvage::add);
        salvage.finish(feed(salvage.merge(), broken));

        assertThat(salvaged).containsExactlyElementsOf(disk.pagesOf(damaged));
    }

    private static DamagedFile feed(DamagedFile file, List<byte[]> pages) {
        pages.subList(0, file.dataPages()).forEach(file::read);
        return file;
    }

    private long[] values(IntSupplier dates) {
        long[] values = new long[entries.size()];
        Arrays.setAll(
                values,
                i -> Samples.ONE_SHARD.number(entries.key(i)) < entries.neighbour(i)
                        ? Value.of(1 + random.nextInt(36), KEPT.fade(dates.getAsInt()))
                        : Value.NONE);
        return values;
    }

    private ShardFile write(long[] values) {
        List<byte[]> pages = new ArrayList<>();
        ShardWriter writer = new ShardWriter(Samples.IDENTITY, pages::add);
        for (int i = 0; i < entries.size(); i++) {
            writer.add(entries.key(i), entries.neighbour(i), values[i]);
        }
        writer.finish();
        return disk.open(disk.add(pages), Samples.ONE_SHARD, 0);
    }

    private long[] read(ShardFile file) {
        try (PageCache cache = new PageCache(disk, Samples.SMALL_CACHE);
                Shard shard = new Shard(file, cache)) {
            return Valuation.NONE.ofStored(group(shard), new Rows(), entries);
        }
    }

    private static ShardGroup group(Shard shard) {
        return new ShardGroup(Grouping.ofParts(Samples.ONE_SHARD, 1), 0, DUTY, List.of(shard));
    }
}
