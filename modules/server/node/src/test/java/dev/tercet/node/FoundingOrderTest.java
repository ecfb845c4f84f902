package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingOrderTest {
    @TempDir
    private Path folder;

    @Test
    void anOrderThatHasEndedLeavesNoneBehind() throws Exception {
        FoundingOrder order = new FoundingOrder(folder.resolve("data"));
        assertThat(order.isGiven()).isFalse();

        try (DataFolder _ = new DataFolder(folder.resolve("data"))) {
            assertThatThrownBy(() -> FoundingOrder.give(folder.resolve("data"), Duration.ZERO))
                    .hasMessageContaining("must be up and empty");
        }

        assertThat(order.isGiven()).isFalse();
    }
}
