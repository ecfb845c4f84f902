package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.Progress;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** If this fails, a format has changed, and this release cannot read what the last one stored. */
class GoldenBytesTest {
    @Test
    void theSavedLocalProgress() {
        byte[] bytes = LocalProgress.encode(new Progress(3, 70, 50, false));
        assertThat(HexFormat.of().formatHex(bytes))
                .isEqualTo("eca5f70cbf6776657273696f6e036977617465726d61726b18466a67656e65726174696f6e01"
                        + "68617263686976656418326774616c6c696564bf01183cff6864697370757465648100ff");
    }
}
