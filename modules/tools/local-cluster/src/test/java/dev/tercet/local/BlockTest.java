package dev.tercet.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlockTest {
    @Test
    void clientsPortsLieOutsideTheEphemeralRange() {
        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(Block.anyFree(16_384, 32_767).port(Block.MAX_NODES)).isLessThan(16_384);
        }
    }

    /** Clusters that start together look for a block before either holds one. */
    @Test
    void noBlockIsEverybodysFirstChoice() {
        assertThat(Stream.generate(() -> Block.anyFree(16_384, 32_767))
                        .limit(100)
                        .collect(Collectors.groupingBy(Block::number, Collectors.counting()))
                        .values())
                .allMatch(times -> times < 30);
    }

    @Test
    void aRangeThatCoversEveryBlockDoesNotKeepAClusterFromStarting() {
        assertThat(Block.anyFree(1_024, 65_535).port(0)).isBetween(1_024, 65_535);
    }
}
