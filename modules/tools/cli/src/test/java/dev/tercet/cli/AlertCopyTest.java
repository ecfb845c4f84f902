package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.client.TercetClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Against a stand-in for a node, whose one alert gets a verdict just after it is first read. */
class AlertCopyTest {
    private volatile boolean isJudged;

    @Test
    void aCopyHasTheEventsOfItsAlertsAndAgreesWithThem() throws IOException {
        List<AlertArchive> pieces = new ArrayList<>();
        try (StandIn node = new StandIn(this::reply)) {
            new AlertCopy(TercetClient.of(List.of(node.url()), "t", null)).into(pieces::add);
        }

        assertThat(pieces).hasSize(1);
        assertThat(pieces.getFirst().alerts())
                .map(details -> details.alert().state())
                .containsExactly(Alerts.State.FRAUD);
        assertThat(pieces.getFirst().events())
                .containsExactly(
                        new AlertArchive.Mark(1, 5, Alerts.Happening.RAISED),
                        new AlertArchive.Mark(1, 6, Alerts.Happening.FRAUD));
    }

    private String reply(String target) {
        if (target.startsWith("/v1/alerts/1")) {
            String state = isJudged ? "fraud" : "new";
            isJudged = true;
            return "{'id': '1', 'state': '" + state + "'}";
        } else if (target.contains("after=0")) {
            return "{'alerts': [{'id': '1'}], 'after': '1', 'events': [{'event': 'raised', 'position': 5, 'id': '1'}]}";
        } else if (target.contains("after=5") && isJudged) {
            return "{'events': [{'event': 'fraud', 'position': 6, 'id': '1'}]}";
        }
        return "{'numbers': [], 'alerts': [], 'events': []}";
    }
}
