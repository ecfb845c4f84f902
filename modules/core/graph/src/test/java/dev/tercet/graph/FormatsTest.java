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
import org.junit.jupiter.api.Test;

/** Golden bytes. If one of these fails, the change needs a new format version. */
class FormatsTest {
    private static final Map<Long, long[]> ROWS =
            Map.of(4_790_000_001L, new long[] {100, 103, 110, 140, Numbers.MAX}, 12L, new long[] {4_790_000_001L});
    private static final Changes CHANGES =
            new Changes(0, HalfEpoch.departuresOf(300), 3, 5L << 32 | 6, Samples.entries(ROWS));
    private static final Message MESSAGE = new Message(
            HalfEpoch.arrivalsOf(300),
            1,
            2,
            3,
            true,
            List.of(
                    new Offer(12, new long[] {50}, 6, new Offer.Row(new long[] {100, 103, 110, 140}, new long[] {50, 60
                    })),
                    new Offer(13, new long[] {Numbers.MAX}, 5_000, null)));

    @Test
    void aRun() {
        RunWriter runs = new RunWriter();
        runs.writeAll(new long[] {100, 103, 110, 140}, 0, 4);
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
                        "56c489b002001a00d1b58b3f1427000096c0385157f81d00"
                                + "8199811d0100fc6400000000000c0301130085ff7fc6a47e8dff",
                        "b5ce81a5d1b58b3f142700008199811d010004",
                        "d28d9913534852440100000007000000000000000100000000000000"
                                + "ffffffffffffffff03000000000000000100000006000000000000004c28c707b017e92a");
    }

    @Test
    void aTrailerAndASliceKeyWithHubs() {
        Sharding sharding = new Sharding(7, 4, new long[] {9, 5});
        List<byte[]> pages = new ArrayList<>();
        new ShardWriter(new FileIdentity(sharding, 3, 1, 2), pages::add).finish();
        assertThat(HexFormat.of().formatHex(pages.getFirst(), 0, 84))
                .isEqualTo("299f195353485244010000000700000000000000040000000300000001000000000000000200000000000000"
                        + "00".repeat(20) + "0200000005000000000000000900000000000000");
        assertThat(sharding.sliceKey(9, 3)).isEqualTo(844_424_930_133_032L);
    }

    @Test
    void changesAndMessages() {
        assertThat(HexFormat.of().formatHex(CHANGES.encode()))
                .isEqualTo("180000000100d80400030506d1ebaefcc3e20901c495b48db1a87405"
                        + "8199811d0100fc6400000000000c0301130085ff7fc6a47e8dff");
        assertThat(HexFormat.of().formatHex(MESSAGE.encode()))
                .isEqualTo("1200000001d904010203010c01060104020d01882700"
                        + "320000000000fc6400000000000c03011300853200000000000c01010202ff7fc6a47e8dff");
        assertThat(Changes.decode(CHANGES.encode()).encode()).isEqualTo(CHANGES.encode());
        assertThat(Message.decode(MESSAGE.encode()).encode()).isEqualTo(MESSAGE.encode());
    }

    @Test
    void damagedChangesAndMessagesFailOnlyAsCorrupt() {
        fuzz(CHANGES.encode(), bytes -> Changes.decode(bytes).encode());
        fuzz(MESSAGE.encode(), bytes -> Message.decode(bytes).encode());
    }

    private static void fuzz(byte[] intact, Consumer<byte[]> decoder) {
        for (int length = 0; length < intact.length; length++) {
            byte[] cut = Arrays.copyOf(intact, length);
            assertThatThrownBy(() -> decoder.accept(cut)).isInstanceOf(TercetException.class);
        }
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
