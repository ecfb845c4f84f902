package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Golden bytes. If one of these fails, the change needs a new format version. */
class FormatsTest {
    private static final Map<Long, long[]> ROWS =
            Map.of(4_790_000_001L, new long[] {100, 103, 110, 140, Numbers.MAX}, 12L, new long[] {4_790_000_001L});
    private static final Changes CHANGES =
            new Changes(0, HalfEpoch.departuresOf(300), Changes.Cause.MOVE_IN, 3, 5L << 32 | 6, Samples.entries(ROWS));

    @Test
    void aRun() {
        RunWriter runs = new RunWriter();
        runs.writeRun(new long[] {100, 103, 110, 140}, 0, 4);
        // Distances 3, 10 and 40 at width 3: lower bits 3, 2 and 0, and upper bits at 0 + 0, 1 + 1 and 5 + 2.
        assertThat(HexFormat.of().formatHex(runs.bytes, 0, runs.size))
                .isEqualTo("6400000000000c" + "0301" + "1300" + "85");
    }

    @Test
    void aFile() {
        MemoryDisk disk = new MemoryDisk();
        assertThat(disk.pagesOf(disk.write(Samples.IDENTITY, ROWS)).stream()
                        .map(page -> HexFormat.of().formatHex(page).replaceFirst("(00)++$", "")))
                .containsExactly(
                        "8fce410302001a00c73505d6f7b00000cf053d803a0a4e00"
                                + "6400000000000c0301130085ff7fc6a47e8dff8199811d0100fc",
                        "2f72ef72c73505d6f7b0000064000000000014",
                        "3edb3b24534852440200000007000000000000000100000000000000"
                                + "ffffffffffffffff0300000000000000010000000600000000000000802ad62428aaac78");
    }

    @Test
    void changesAndMessages() {
        assertThat(HexFormat.of().formatHex(CHANGES.encode()))
                .isEqualTo("02" + "0000" + "5802000000000000" + "02" + "0300000000000000" + "0600000005000000"
                        + "06000000" + "0700708e6b0aacef610110a06f5485b202"
                        + "111177c8060e3ce6fe8c49fd1a07fbcc890efb1a07" + "00".repeat(8));
        assertThat(HexFormat.of().formatHex(message()))
                .isEqualTo("02" + "5902000000000000" + "01000000" + "0000" + "0000" + "01" + "02000000"
                        + "4d000000000000" + "0c000000000000" + "00000000" + "4e000000000000" + "ff7fc6a47e8d03"
                        + "73ecffff"
                        + "03000000" + "02000000" + "1102c8060207" + "116414" + "00".repeat(8));
        assertThat(Changes.decode(CHANGES.encode()).encode()).isEqualTo(CHANGES.encode());
    }

    @Test
    void theCausesThatLowerDates() {
        for (Changes.Cause cause : Changes.Cause.values()) {
            if (cause != Changes.Cause.AGES) {
                byte[] bytes = new Changes(0, HalfEpoch.arrivalsOf(300), cause, 3, 6, Samples.entries(ROWS)).encode();
                String head = HexFormat.of().formatHex(bytes, 0, 12);
                assertThat(Changes.lowersDates(bytes, 0)).isEqualTo(cause.name().startsWith("LOWERED"));
                assertThat(head.equals("020000590200000000000004")).isEqualTo(cause == Changes.Cause.LOWERED);
                assertThat(head.equals("020000590200000000000005")).isEqualTo(cause == Changes.Cause.LOWERED_LIVE);
            }
        }
    }

    @Test
    void aLongRow() {
        LongList row = new LongList();
        row.add(5);
        LongStream.range(0, 32).forEach(i -> row.add(47_000_000_000L + (i << 16)));
        row.add(Numbers.MAX);
        byte[] bytes = new Wire.Writer(0).field(Wire.VERSION, 1).row(row).seal();

        assertThat(HexFormat.of().formatHex(bytes))
                .startsWith("02" + "01000000" + "010a" + "20000000" + "00166bf10a0000" + "00000000" + "00000100")
                .endsWith("00001f00" + "01000000" + "07feff8c49fd1a07" + "00000000" + "00".repeat(8));
        fuzz(bytes, damaged -> new Wire.Reader(damaged).row(row.size, new LongList()));
    }

    @Test
    void rowsOfAnyDensityComeBack() {
        Random random = new Random(1);
        for (int size = 0; size < 500; size++) {
            LongList row = new LongList();
            Arrays.stream(Samples.awkwardRow(random, size)).forEach(row::add);
            LongList read = new LongList();
            new Wire.Reader(new Wire.Writer(0).field(Wire.VERSION, 1).row(row).seal()).row(row.size, read);
            assertThat(read.toArray()).isEqualTo(row.toArray());
        }
    }

    @Test
    void ages() {
        Parcel parcel = new Parcel();
        parcel.add(5, 9, 38);
        assertThat(HexFormat.of().formatHex(Parcel.encode(List.of(parcel)).getFirst()))
                .isEqualTo("02" + "00000000" + "01000000" + "010a" + "0112" + "26" + "00".repeat(8));

        Changes changes = new Changes(
                0, HalfEpoch.arrivalsOf(300), Changes.Cause.AGES, 3, 6, parcel.entries, ValueList.EMPTY, new byte[] {
                    1, 38
                });
        assertThat(HexFormat.of().formatHex(changes.encode()))
                .isEqualTo("02" + "0000" + "5902000000000000" + "03" + "0300000000000000" + "0600000000000000"
                        + "01000000" + "010a" + "0112" + "0126" + "00".repeat(8));
        fuzz(changes.encode(), bytes -> Changes.decode(bytes).encode());

        List<byte[]> pages = new ArrayList<>();
        ShardWriter writer = new ShardWriter(Samples.IDENTITY, pages::add);
        writer.add(5, new long[] {9, 10}, new long[] {0, 38}, 0, 2);
        writer.finish();
        // The run, and then where the row's ages end, and the age of its last entry alone.
        assertThat(HexFormat.of().formatHex(pages.getFirst()).replaceFirst("(00)++$", ""))
                .endsWith("09000000000000" + "0101" + "02" + "0100" + "26");
    }

    @Test
    void values() {
        Parcel parcel = new Parcel();
        parcel.add(5, 9, Value.of(38, 30_000_001));
        parcel.add(5, 10, Value.NONE);
        parcel.add(5, 11, Value.of(39, 29_998_080));
        assertThat(HexFormat.of().formatHex(parcel.encode(0)))
                .isEqualTo("02" + "00000000" + "03000000" + "01000a" + "1101120202" + "260027" + "ff0000bcc9010b"
                        + "8207400000" + "00".repeat(8));
        Changes changes = new Changes(
                0,
                HalfEpoch.arrivalsOf(300),
                Changes.Cause.EDGES,
                3,
                6,
                parcel.entries,
                ValueList.of(parcel.sort(), 0, 3));
        assertThat(HexFormat.of().formatHex(changes.encode()))
                .isEqualTo("02" + "0000" + "5902000000000000" + "00" + "0300000000000000" + "0600000000000000"
                        + "03000000" + "01000a" + "1101120202" + "260200bcc9010b" + "091e001800" + "00".repeat(8));
        damage(changes.encode(), some -> Changes.decode(some).edits(false));

        List<byte[]> pages = new ArrayList<>();
        ShardWriter writer = new ShardWriter(Samples.IDENTITY, pages::add);
        writer.add(5, parcel.entries.neighbours.values, parcel.sort(), 0, 3);
        writer.finish();
        assertThat(pages.stream().map(page -> HexFormat.of().formatHex(page).replaceFirst("(00)++$", "")))
                .containsExactly(
                        "36b29b7a01400a0005000000000000000900000000000002010a" + "0300260027"
                                + "81c3c901b028000002020093",
                        "c5b81b8905000000000000000900000000000c",
                        "fc48156e534852440200000007000000000000000100000000000000ffffffffffffffff"
                                + "03000000000000000100000003000000000000001b963832559a9b15d80dbcb14949fd5c");
    }

    @Test
    void damagedChangesAndMessagesFailOnlyAsCorrupt() {
        fuzz(CHANGES.encode(), bytes -> Changes.decode(bytes).encode());
        fuzz(message(), bytes -> {
            Message message = Message.decode(bytes);
            for (int item = 0; item < message.items; item++) {
                if (message.kind(item) >= 0) {
                    Wire.Reader row = new Wire.Reader(bytes).seek(message.rowAt(message.kind(item)));
                    long steady = row.field(Integer.BYTES);
                    long changing = row.field(Integer.BYTES);
                    row.row(steady, new LongList());
                    row.list(changing, new LongList());
                }
            }
        });
    }

    private static byte[] message() {
        MemoryDisk disk = new MemoryDisk();
        Duty duty = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
        try (PageCache cache = new PageCache(disk, Samples.SMALL_CACHE);
                Shard shard = new Shard(disk.write(Samples.IDENTITY, Map.of()), cache)) {
            ShardGroup group = new ShardGroup(Grouping.ofParts(Samples.ONE_SHARD, 1), 0, duty, List.of(shard));
            Outbox outbox = new Outbox(group, group.grouping.roundBytes(), 1);
            LongList steady = new LongList();
            steady.addAll(new long[] {100, 103, 1_000}, 0, 3);
            outbox.pack(steady, new long[] {50, 60}, 0, 2);
            outbox.ship(0, 77, 12);
            outbox.ask(78, Numbers.MAX, 5_000);
            return Outbox.send(group, HalfEpoch.arrivalsOf(300), 1, List.of(outbox))
                    .getFirst()
                    .encode();
        }
    }

    private static void fuzz(byte[] intact, Consumer<byte[]> decoder) {
        for (int length = 0; length < intact.length; length++) {
            byte[] cut = Arrays.copyOf(intact, length);
            assertThatThrownBy(() -> decoder.accept(cut)).isInstanceOf(TercetException.class);
        }
        damage(intact, decoder);
    }

    private static void damage(byte[] intact, Consumer<byte[]> decoder) {
        Random random = new Random(1);
        for (int attempt = 0; attempt < 30_000; attempt++) {
            byte[] bytes = intact.clone();
            for (int i = random.nextInt(3); i >= 0; i--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            try {
                decoder.accept(bytes);
            } catch (TercetException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
            }
        }
    }
}
