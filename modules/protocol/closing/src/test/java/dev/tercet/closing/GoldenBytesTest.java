package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** If this fails, a format has changed, and this release cannot read what the last one stored. */
class GoldenBytesTest {
    @Test
    void theSavedCostOfCounting() {
        List<CountingCost.Epoch> epochs = List.of(new CountingCost.Epoch(1_000, 0.5));
        assertThat(HexFormat.of().formatHex(CostKeeper.encode(new CountingCost.Measured(epochs, epochs))))
                .isEqualTo(
                        "d698532bbf66726563656e7481bf67656e74726965731903e86e6d696c6c6973506572456e747279fb3fe00000"
                                + "00000000ff6667726164656481bf67656e74726965731903e86e6d696c6c6973506572456e747279fb3fe0000000000000ffff");
    }
}
