package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** If this fails, a format has changed, and this release cannot read what the last one stored. */
class GoldenBytesTest {
    @Test
    void theSavedLocalProgress() {
        byte[] bytes = LocalProgress.encode(new Progress(3, 70, 50, false, Schedule.FIRST));
        assertThat(HexFormat.of().formatHex(bytes))
                .isEqualTo("119781febf6776657273696f6e036977617465726d61726b184668617263686976656418326864697370"
                        + "75746564f4687363686564756c659f00008100ffff");
    }
}
