package dev.tercet.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlockTest {
    @Test
    void clientsPortsLieOutsideTheEphemeralRange() {
        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(Block.anyFree(16_384, 32_767).port(Block.MAX_NODES)).isLessThan(16_384);
        }
    }

    @Test
    void aRangeThatCoversEveryBlockDoesNotKeepAClusterFromStarting() {
        assertThat(Block.anyFree(1_024, 65_535).port(0)).isBetween(1_024, 65_535);
    }
}
