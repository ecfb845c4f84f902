package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Credits;
import dev.tercet.model.PackedWriter;
import dev.tercet.platform.Disk;
import dev.tercet.platform.ReadBudget;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Subscribers whose counts have fallen to zero leave the table, the snapshot and the log. */
class ForgettingTest {
    private static final int HISTORY_S = 960;
    private static final Identity IDENTITY = OneTally.identity("tally", HISTORY_S);
    private static final long MINUTE = IDENTITY.epochs(60_000);
    private static final long ERASED = 199_887_766_554_433L;

    /** Three histories until a subscriber leaves, and one more until the snapshot is old enough to be replaced. */
    private static final int BOUND_MINUTES = 4 * HISTORY_S / 60 + 2;

    private final World world = new World(1, Topologies.of(2, 1));
    private final Machine machine = world.machine("a-1");
    private final Store store = OneTally.store(machine.boot(), IDENTITY);
    private long watermark;
    private final Upkeep upkeep = new Upkeep(store, () -> watermark, () -> Long.MAX_VALUE, () -> Long.MAX_VALUE);

    @AfterEach
    void close() {
        world.close();
        store.close();
    }

    @Test
    void aNumberLeavesEveryFileInTimeEvenIfNothingElseEverHappens() {
        addAndErase();
        idle(HISTORY_S / 60, true);
        assertThat(isStored(ERASED)).isTrue();
        idle(BOUND_MINUTES - HISTORY_S / 60, true);
        assertThat(isStored(ERASED)).isFalse();
        assertThat(isStored(11)).isTrue();
    }

    @Test
    void aNumberThatWasInNoTriangleLeavesToo() {
        machine.run(() -> {
            store.recover();
            store.apply(OneTally.ORIGIN + 1, List.of(oneContact(1)));
            store.apply(OneTally.ORIGIN + 2, List.of(oneContact(-1)));
        });
        assertThat(isStored(ERASED)).isTrue();
        idle(BOUND_MINUTES, true);
        assertThat(isStored(ERASED)).isFalse();
    }

    @Test
    void aNumberStaysWhileAFrozenWatermarkNeedsItAndThenLeaves() {
        addAndErase();
        idle(10 * BOUND_MINUTES, false);
        machine.run(store::takeSnapshot);
        Lookup lookup = new Lookup(machine.platform(), new ReadBudget(machine.platform()), store);
        assertThat(machine.<List<List<Counts>>>call(() -> lookup.subscribers(List.of(ERASED), List.of(watermark))))
                .containsExactly(List.of(new Counts(1, 1)));
        idle(BOUND_MINUTES, true);
        assertThat(isStored(ERASED)).isFalse();
    }

    /** What the pools hold spills beyond the tallies' share of the memory, and none of it is on the heap. */
    @Test
    void thoseWhoLeaveWhileTIsFrozenAreKeptInThePools() {
        int leavers = 50_000;
        long[] numbers = LongStream.range(0, leavers).map(i -> ERASED + i).toArray();
        machine.run(() -> {
            store.recover();
            store.apply(OneTally.ORIGIN + 1, List.of(credits(1, numbers)));
        });
        watermark = store.applied();
        long present = store.table().residentBytes();
        machine.run(() -> store.apply(OneTally.ORIGIN + 2, List.of(credits(-1, numbers))));
        assertThat(store.table().residentBytes() - present)
                .as("waiting to leave")
                .isGreaterThan(4L * leavers);
        idle(BOUND_MINUTES, false);
        assertThat(store.table().residentBytes() - present).as("tombstones").isGreaterThan(20L * leavers);

        machine.run(() -> {
            store.takeSnapshot();
            try (Store again = OneTally.store(machine.platform(), IDENTITY)) {
                again.recover();
                Lookup lookup = new Lookup(machine.platform(), new ReadBudget(machine.platform()), again);
                List<Long> some =
                        LongStream.range(0, 500).mapToObj(i -> ERASED + 100 * i).toList();
                assertThat(lookup.subscribers(some, List.of(watermark)).getFirst())
                        .containsOnly(new Counts(1, 1));
            }
        });
        idle(BOUND_MINUTES, true);
        assertThat(store.table().residentBytes()).isEqualTo(present);
    }

    /** Every hour, forty new subscribers arrive and those of the hour before depart. */
    @Test
    @Tag("slow")
    void aYearOfChurnTakesNoMoreRoomThanAMonth() {
        machine.run(store::recover);
        churn(0, 30 * 24);
        long tableBytes = store.tableBytes();
        long fileBytes = bytesIn("tally/table/");
        churn(30 * 24, 365 * 24);
        assertThat(store.tableBytes()).isLessThanOrEqualTo(tableBytes * 5 / 4);
        assertThat(bytesIn("tally/table/")).isLessThanOrEqualTo(fileBytes * 5 / 4);
        assertThat(store.log().span().all().size()).isLessThan(5);
        assertThat(bytesIn("tally/history/")).isLessThanOrEqualTo(2L * 365 * 24 * Interval.BYTES);
    }

    private void churn(int firstHour, int endHour) {
        IntStream.range(firstHour, endHour)
                .forEach(hour -> machine.run(() -> {
                    byte[] departures = hour == 0 ? new byte[0] : credits(-1, cohort(hour - 1));
                    store.apply(store.applied() + 60 * MINUTE, List.of(credits(1, cohort(hour)), departures));
                    watermark = store.applied();
                    upkeep.run();
                }));
    }

    private static long[] cohort(int hour) {
        return LongStream.range(0, 40).map(i -> 100_000_000L + 40L * hour + i).toArray();
    }

    private void addAndErase() {
        machine.run(() -> {
            store.recover();
            store.apply(OneTally.ORIGIN + 1, List.of(credits(1, 11, ERASED)));
            watermark = store.applied();
            store.takeSnapshot();
            store.apply(OneTally.ORIGIN + 2, List.of(credits(-1, ERASED)));
        });
    }

    private void idle(int minutes, boolean watermarkMoves) {
        machine.run(() -> {
            for (int minute = 0; minute < minutes; minute++) {
                store.advance(store.applied() + MINUTE);
                watermark = watermarkMoves ? store.applied() : watermark;
                upkeep.run();
                upkeep.run();
            }
        });
    }

    /** Looks in memory, among the newcomers of each log file, and for the number's varint in any other file. */
    private boolean isStored(long number) {
        Shard shard = store.table().shard(store.table().shardOf(number));
        return shard.find(number) >= 0
                || !shard.tombstones().of(number, 0).isEmpty()
                || machine.disk().files().stream()
                        .anyMatch(
                                path -> path.contains("/log/") ? isNewcomerIn(path, number) : hasVarint(path, number));
    }

    private boolean isNewcomerIn(String path, long number) {
        try (Disk.File file = machine.platform().disk().open(path)) {
            return Salvage.ofLog(file, 0).entries().stream()
                    .flatMap(piece -> Arrays.stream(
                            EntryBytes.verifiedIn(file, piece.offset()).read(0, Table.SHARDS)))
                    .filter(Objects::nonNull)
                    .anyMatch(
                            block -> IntStream.range(0, block.newcomers()).anyMatch(i -> block.newcomer(i) == number));
        }
    }

    private boolean hasVarint(String path, long number) {
        HexFormat hex = HexFormat.ofDelimiter(" ");
        return hex.formatHex(machine.disk().read(path))
                .contains(hex.formatHex(new PackedWriter(10).varint(number).toArray()));
    }

    private long bytesIn(String folder) {
        return machine.disk().files().stream()
                .filter(path -> path.startsWith(folder))
                .mapToLong(path -> machine.disk().read(path).length)
                .sum();
    }

    private static byte[] oneContact(int sign) {
        return OneTally.encode(Credits.of(0, sign, new long[] {ERASED}, new long[1], new int[] {sign}));
    }

    private static byte[] credits(int sign, long... numbers) {
        long[] triangles = new long[numbers.length];
        int[] contacts = new int[numbers.length];
        Arrays.fill(triangles, sign);
        Arrays.fill(contacts, sign);
        return OneTally.encode(Credits.of(sign, sign, numbers, triangles, contacts));
    }
}
