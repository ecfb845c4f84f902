package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.client.TercetClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AlertsCommandTest {
    @Test
    void anAlertsReasonIsDated() {
        Alerts.Alert alert = new Alerts.Alert(
                "7", List.of(1L, 2L, 3L), 60_000, 90_000, 5, 1, "Sudden.", Alerts.State.NEW, null, List.of());
        assertThat(AlertsCommand.describe(new Alerts.Details(99_000, alert, List.of(), List.of(), List.of())))
                .containsSubsequence("Sudden.", "1970-01-01T00:01:00Z");
    }

    @Test
    @Timeout(60)
    void aFilterThatFollowingWouldIgnoreIsRefused() {
        for (String filter : List.of("--state=fraud", "--last=1h", "--number=4791234567")) {
            assertThat(Run.tercet("alerts", "--follow", filter).err()).contains("give every alert");
        }
    }

    /** A page may be short without being the last, and a restore leaves a gap in the ids. */
    @Test
    void theAlertsThatARestoredClusterMayHaveInheritedAreReadToTheEndOfItsEvents() throws IOException {
        Map<String, String> pages = Map.of(
                "0", "{'events': [{'id': '1', 'position': 1}, {'id': '3', 'position': 3}]}",
                "3", "{'events': [{'id': '4', 'position': 9}]}",
                "9", "{'events': [{'id': '1800000000000', 'position': 1800000000000}]}",
                "1800000000000", "{'events': []}");
        try (StandIn node = new StandIn(target -> pages.getOrDefault(target.replaceAll(".*after=|&.*", ""), "{}"))) {
            assertThat(new AlertCopy(TercetClient.of(List.of(node.url()), "t", null)).eventsAfter(0))
                    .map(AlertArchive.Mark::id)
                    .containsExactlyInAnyOrder(1L, 3L, 4L, 1_800_000_000_000L);
        }
    }
}
