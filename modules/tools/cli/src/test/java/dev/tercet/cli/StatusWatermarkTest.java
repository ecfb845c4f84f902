package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusWatermarkTest {
    @Test
    void aNodeThatIsBehindDoesNotTakeTheWatermarkBack(@TempDir Path folder) throws IOException {
        WatermarkFile seen = new WatermarkFile(folder.resolve("watermark"));
        try (StandIn node = new StandIn(request -> "{'state': 'frozen', 'sites': [{'reachable': false}], 'watermark': "
                + (request.contains("/v1/count") ? 450 : 600) + "}")) {
            Files.writeString(
                    folder.resolve("cluster.json"),
                    ("{'nodes': [{'name': 'oslo-1', 'site': 'oslo', 'url': '" + node.url() + "'}]}")
                            .replace('\'', '"'));
            assertThat(Run.tercet("status", "--json", "-c", folder).out()).contains("\"watermark\":450");
            assertThat(seen.read()).isEqualTo(450);
            seen.raiseTo(700);
            assertThat(Run.tercet("status", "--json", "-c", folder).out()).contains("\"watermark\":700");
        }
    }
}
