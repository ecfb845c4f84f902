package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusWatermarkTest {
    @Test
    void aNodeThatIsBehindDoesNotTakeTheWatermarkBack(@TempDir Path folder) throws IOException {
        AtomicLong known = new AtomicLong(700);
        try (StandIn node = new StandIn(_ -> "{'state': 'frozen', 'watermark': " + known + "}")) {
            Files.writeString(
                    folder.resolve("cluster.json"),
                    ("{'nodes': [{'name': 'oslo-1', 'site': 'oslo', 'url': '" + node.url() + "'}]}").replace('\'', '"'));
            assertThat(Run.tercet("status", "--json", "-c", folder).out()).contains("\"watermark\":700");
            known.set(450);
            assertThat(Run.tercet("status", "--json", "-c", folder).out()).contains("\"watermark\":700");
        }
    }
}
