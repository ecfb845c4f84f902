package dev.tercet.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InFlightTest {
    @Test
    void theBoundGrowsUntilTheClusterRefusesAndStaysWithinItsLimits() throws InterruptedException {
        InFlight batches = new InFlight(2, 5);
        send(batches, 2, false);
        assertThat(batches.free()).isEqualTo(4);
        send(batches, 10, false);
        assertThat(batches.free()).isEqualTo(5);
        send(batches, 10, true);
        assertThat(batches.free()).isEqualTo(2);
    }

    private static void send(InFlight batches, int count, boolean areRefused) throws InterruptedException {
        for (int i = 0; i < count; i++) {
            batches.begin();
            batches.end(areRefused);
        }
    }
}
