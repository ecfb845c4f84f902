package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class BatchCommandTest {
    @Test
    void showsTheStampOfASavedBatch() throws IOException {
        try (StandIn node = new StandIn(target -> target.equals("/v1/batches/oslo/p/7") ? "{'stamp': 700}" : "{}")) {
            Run run = Run.tercet("batch", "oslo", "p", "7", "--not-after", "900", "--url", node.url());
            assertThat(run.out()).contains("saved with the stamp 700");
        }
    }
}
