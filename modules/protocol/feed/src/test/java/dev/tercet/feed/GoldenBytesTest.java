package dev.tercet.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Wire;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a reader and a source send. If one of these changes, two releases can no longer read each other. */
class GoldenBytesTest {
    @Test
    void aRequest() {
        assertGolden(
                new Pull(new FeedId(FeedId.Kind.CREDITS, 2, 3), 4, new Share(1, 8), 5, Pull.Role.RELAY, 9, 6, 7, 8),
                Pull.class,
                "bf64666565649f67435245444954530203ff6474616773046573686172659f0108ff"
                        + "6561667465720564726f6c656552454c41596866726f6d53697465096d"
                        + "7265666572656e636573466f72066a70696563654279746573076a6275727374427974657308ff");
    }

    @Test
    void aChunk() {
        assertGolden(new Chunk(9, List.of(new Chunk.Item(8, new byte[] {1, 2}))), Chunk.class, "9f09819f08420102ffff");
    }

    @Test
    void theRecordsOfALogFile() {
        Chunk chunk = new Chunk(9, List.of(new Chunk.Item(6, new byte[] {1, 2})));
        assertThat(HexFormat.of().formatHex(new LogRecords(7).encode(4, chunk)))
                .isEqualTo("000000000000000400000000000000060000000203f89f52a94e41370102"
                        + "0000000000000006000000000000000900000000000000000d007705");
    }

    private static <T> void assertGolden(T message, Class<T> type, String hex) {
        assertThat(HexFormat.of().formatHex(Wire.encode(message))).isEqualTo(hex);
        assertThat(Wire.decode(HexFormat.of().parseHex(hex), type))
                .usingRecursiveComparison()
                .isEqualTo(message);
    }
}
