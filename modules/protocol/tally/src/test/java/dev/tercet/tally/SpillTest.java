package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.jvm.FileDisk;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.model.Credits;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tally on a real disk, with a small part of the memory that it would like. */
class SpillTest {
    private static final long MEMORY_BYTES = 11 << 20;
    private static final int EPOCHS = 20;
    private static final int EACH_EPOCH = 100_000;
    private static final Identity IDENTITY = OneTally.identity("tally", 60);

    @Test
    void aTallyThatOutgrowsItsShareStaysWithinItAndExact(@TempDir Path folder) {
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            Disk disk = new FileDisk(folder);
            Platform platform =
                    new Platform(scheduler, scheduler.scope(), null, null, null, disk, 2, MEMORY_BYTES, Map::of);
            scheduler.scope().async(() -> growAndRestart(platform)).join();
            assertThat(platform.counters().get(Counter.TALLY_SPILLS)).isPositive();
            assertThat(disk.list("")).containsExactly("tally");
        }
    }

    @Test
    void anEpochThatIsUnpackedAFewShardsAtATimeMissesNobody(@TempDir Path folder) {
        List<byte[]> credits = IntStream.range(0, 6)
                .mapToObj(some -> OneTally.encode(newcomers(some)))
                .toList();
        assertThat(credits.stream().mapToInt(bytes -> bytes.length).sum()).isGreaterThan(2 << 20);
        List<Long> indexes =
                LongStream.range(0, 600).map(i -> 1_000 * i).boxed().toList();
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            Platform platform = new Platform(
                    scheduler, scheduler.scope(), null, null, null, new FileDisk(folder), 2, 256 << 20, Map::of);
            List<List<Counts>> counts = scheduler
                    .scope()
                    .async(() -> {
                        try (Store store = OneTally.store(platform, IDENTITY)) {
                            store.recover();
                            store.apply(OneTally.ORIGIN + 1, credits);
                            return new Lookup(platform, new ReadBudget(platform), store)
                                    .subscribers(
                                            indexes.stream()
                                                    .map(SpillTest::number)
                                                    .toList(),
                                            List.of(store.applied()));
                        }
                    })
                    .join();
            assertThat(counts)
                    .containsExactly(
                            indexes.stream().map(index -> new Counts(index, 1)).toList());
        }
    }

    private static boolean growAndRestart(Platform platform) {
        MemoryShare share = new MemoryShare(platform);
        for (int life = 0; life < 2; life++) {
            try (Store store = new Store(platform, share, IDENTITY)) {
                store.recover();
                for (int epoch = (int) (store.applied() - OneTally.ORIGIN); epoch < EPOCHS; epoch++) {
                    store.apply(store.applied() + 1, List.of(OneTally.encode(newcomers(epoch))));
                }
                store.takeSnapshot();
                check(platform, store);
            }
            assertThat(share.hasRoom(MEMORY_BYTES / 2)).as("all is given back").isTrue();
        }
        return true;
    }

    private static void check(Platform platform, Store store) {
        List<Long> epochs = List.of(OneTally.ORIGIN + 1, store.applied());
        List<Long> numbers = List.of(number(7), number(EPOCHS * EACH_EPOCH - 1));
        Counts last = new Counts(EPOCHS * EACH_EPOCH - 1, 1);
        assertThat(new Lookup(platform, new ReadBudget(platform), store).subscribers(numbers, epochs))
                .containsExactly(List.of(new Counts(7, 1), Counts.ZERO), List.of(new Counts(7, 1), last));
        assertThat(new Ranker(platform, new ReadBudget(platform), store).top(1, 1, List.of(store.applied())))
                .containsExactly(List.of(new Rank(numbers.getLast(), last.triangles(), 0)));
        assertThat(store.tableBytes()).isGreaterThan(4 * MEMORY_BYTES);
        assertThat(store.table().residentBytes()).isLessThan(MEMORY_BYTES);
    }

    /** Subscriber i has closed i triangles. */
    private static Credits newcomers(int epoch) {
        long[] indexes = LongStream.range((long) epoch * EACH_EPOCH, (epoch + 1L) * EACH_EPOCH)
                .toArray();
        int[] contacts = new int[EACH_EPOCH];
        Arrays.fill(contacts, 1);
        return Credits.of(0, 1, Arrays.stream(indexes).map(SpillTest::number).toArray(), indexes, contacts);
    }

    private static long number(long index) {
        return 10_000_000_000L + index;
    }
}
