package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Wire;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** What a relay is sent. If one of these changes, two releases can no longer read each other. */
class RelayBytesTest {
    @Test
    void anEnvelope() {
        assertGolden(
                new Mesh.Envelope("a-1", "pull", new byte[] {1}, 2),
                Mesh.Envelope.class,
                "bf646e6f646563612d31637270636470756c6c677265717565737441016d74696d656f75744d696c6c697302" + "ff");
    }

    private static <T> void assertGolden(T message, Class<T> type, String hex) {
        assertThat(HexFormat.of().formatHex(Wire.encode(message))).isEqualTo(hex);
        assertThat(Wire.decode(HexFormat.of().parseHex(hex), type))
                .usingRecursiveComparison()
                .isEqualTo(message);
    }
}
