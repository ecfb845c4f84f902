package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.FeedPosition;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrintedPositionsTest {
    @Test
    void aBareWatermarkGetsTheOneClusterThatItWasPrintedFor(@TempDir Path folder) {
        PrintedPositions printed = new PrintedPositions(folder.resolve("positions"));
        List.of("1000@live", "1000@live", "2000@live", "2000@test")
                .forEach(text -> printed.add(FeedPosition.parse(text)));

        assertThat(printed.resolve("1000")).isEqualTo(new FeedPosition(1000, "live"));
        assertThat(printed.resolve("3000@test")).isEqualTo(new FeedPosition(3000, "test"));
        for (String doubtful : List.of("2000", "3000", "100")) {
            assertThat(printed.resolve(doubtful).cluster()).isNull();
        }
    }
}
