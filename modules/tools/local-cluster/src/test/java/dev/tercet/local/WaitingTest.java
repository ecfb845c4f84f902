package dev.tercet.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WaitingTest {
    private int looks;

    @Test
    void workThatGainsGroundOutlastsTheLimitAndWorkThatStallsDoesNot() throws IOException {
        assertThat(Waiting.whileGaining(Duration.ZERO, () -> true, () -> ++looks == 10))
                .isTrue();
        assertThat(Waiting.whileGaining(Duration.ZERO, () -> ++looks < 20, () -> false))
                .isFalse();
    }
}
