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
            describe(folder, node);
            assertThat(Run.tercet("status", "--json", "-c", folder).out()).contains("\"watermark\":450");
            assertThat(seen.read()).isEqualTo(450);
            seen.raiseTo(700);
            assertThat(Run.tercet("status", "--json", "-c", folder).out()).contains("\"watermark\":700");
        }
    }

    @Test
    void aSiteThatIsCatchingUpCanStillAnswerLocallyAfterAStatus(@TempDir Path folder) throws IOException {
        try (StandIn node = new StandIn(
                request -> "{'state': 'fresh', 'sites': [{'reachable': true}], 'held_back_by': [], 'watermark': "
                        + (request.contains("consistency=local") ? 450 : 600) + "}")) {
            describe(folder, node);
            assertThat(Run.tercet("status", "--json", "-c", folder).out()).contains("watermark");
            assertThat(new WatermarkFile(folder.resolve("watermark")).read())
                    .as("the floor of later questions")
                    .isLessThanOrEqualTo(450);
        }
    }

    private static void describe(Path folder, StandIn node) throws IOException {
        Files.writeString(
                folder.resolve("cluster.json"),
                ("{'nodes': [{'name': 'oslo-1', 'site': 'oslo', 'url': '" + node.url() + "'}]}").replace('\'', '"'));
    }
}
