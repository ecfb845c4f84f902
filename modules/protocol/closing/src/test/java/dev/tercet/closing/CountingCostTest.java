package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountingCostTest {
    private final CountingCost cost = new CountingCost();

    @Test
    void lightTrafficDoesNotHideWhatADenseGraphCost() {
        IntStream.range(0, 100).forEach(_ -> cost.add(50_000, 1_000));
        IntStream.range(0, 1_000).forEach(_ -> cost.add(1_000, 1));
        assertThat(cost.millisPerEntry()).isBetween(0.018, 0.02);
    }

    @Test
    void aNewLeaderTakesTheMeasureOfMoreEdges() {
        IntStream.range(0, 100).forEach(_ -> cost.add(50_000, 1_000));
        CountingCost successor = new CountingCost();
        IntStream.range(0, 100).forEach(_ -> successor.add(1_000, 0));

        cost.takeIfMore(successor.measured());
        successor.takeIfMore(cost.measured());
        IntStream.range(0, 100).forEach(_ -> successor.add(1_000, 0));
        assertThat(cost.millisPerEntry()).isEqualTo(0.02);
        assertThat(successor.millisPerEntry()).isBetween(0.018, 0.02);
    }

    @Test
    void aDamagedFileIsPassedOver() {
        IntStream.range(0, 8).forEach(millis -> cost.add(1_000, millis));
        byte[] bytes = CostKeeper.encode(cost.measured());
        assertThat(CostKeeper.decode(bytes)).isEqualTo(cost.measured());

        bytes[bytes.length / 2] ^= 1;
        assertThat(CostKeeper.decode(bytes)).isEqualTo(CountingCost.Measured.NOTHING);
        assertThat(CostKeeper.decode(new byte[3])).isEqualTo(CountingCost.Measured.NOTHING);
    }

    @Test
    void aMachineThatHasSlowedDownCountsAtOnce() {
        IntStream.range(0, 1_000).forEach(_ -> cost.add(50_000, 0));
        IntStream.range(0, 64).forEach(_ -> cost.add(1_000, 20));
        assertThat(cost.millisPerEntry()).isEqualTo(0.02);
    }
}
