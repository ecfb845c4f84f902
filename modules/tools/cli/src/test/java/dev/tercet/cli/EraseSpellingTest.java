package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class EraseSpellingTest {
    @Test
    void anErasureFailsIfTheNumberStaysWithoutItsNationalPrefix() throws IOException {
        try (StandIn node = new StandIn(_ -> "{'live': true, 'stamp': 700, 'watermark': 700, 'contacts': 2}")) {
            Run run = Run.tercet("erase", "+4402079460958", "--url", node.url());
            assertThat(run.exitCode()).isNotZero();
            assertThat(run.err()).contains("still in the graph", "[442079460958]");
            assertThat(Run.tercet("erase", "+4402079460958", "+442079460958", "--url", node.url())
                            .exitCode())
                    .isZero();
        }
    }
}
