package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Alerts;
import dev.tercet.api.Alerts.State;
import dev.tercet.api.Answers;
import dev.tercet.api.Role;
import dev.tercet.model.Json;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AlertsTest extends Served {
    @Test
    void readsFiltersAndEdits() throws IOException {
        get("/v1/alerts?since=5&state=new,open&owner=nils");
        get("/v1/alerts?since=&state=&cursor=");
        Wiretap.Reply edited = send("PATCH /v1/alerts/7", "{\"state\": \"fraud\", \"owner\": null}");
        assertThat(cluster.alerts.asked)
                .containsExactly(
                        new Alerts.Filter(5, Set.of(State.NEW, State.OPEN), "nils"),
                        new Alerts.Filter(0, Set.of(), null),
                        new Alerts.Edit(State.FRAUD, "", null, null));
        assertThat(Json.MAPPER.treeToValue(edited.json(), Alerts.Details.class)).isEqualTo(cluster.alerts.get(7));
    }

    @Test
    void alertsAreFoundByNumberAndOnlyTheWatchListTakesAThreshold() throws IOException {
        get("/v1/alerts?number=47");
        send("PUT /v1/lists/watch/47", "{\"threshold\": 3}");
        assertThat(send("PUT /v1/lists/watch/47", "{\"threshold\": 0}").status())
                .isEqualTo(400);
        assertThat(send("PUT /v1/lists/allow/47", "{\"threshold\": 3}").status())
                .isEqualTo(400);
        assertThat(cluster.alerts.asked).containsExactly(new Alerts.Filter(0, Set.of(), null, 47L), 3);
    }

    @Test
    void anEditCanHaveAnIdAndSayWhatItsAuthorSaw() throws IOException {
        send("PATCH /v1/alerts/7", "{\"if_state\": \"open\", \"if_edges\": 45, \"edit_id\": \"x\"}");
        assertThat(cluster.alerts.asked).containsExactly(new Alerts.Edit(null, null, null, null, State.OPEN, 45, "x"));
    }

    @Test
    void refusesAnEditThatItDoesNotWhollyUnderstand() throws IOException {
        for (String body : List.of(
                "{\"state\": \"done\"}",
                "{\"notes\": \"x\"}",
                "{\"owner\": 3}",
                "{\"note\": \"\\ud800\"}",
                "{\"if_edges\": [3]}",
                "[]",
                "{")) {
            assertThat(send("PATCH /v1/alerts/7", body).status()).as(body).isEqualTo(400);
        }
        assertThat(send("PATCH /v1/alerts/x", "{}").status()).isEqualTo(404);
        assertThat(send("POST /v1/alerts/7", "{}").headers()).containsEntry("Allow", "GET, PATCH");
        assertThat(cluster.alerts.asked).isEmpty();
    }

    @Test
    void aCaseTakesNumbersAsPeopleWriteThemAndItsKeyFromAHeader() throws IOException {
        String json = "{\"members\": [71, \"72\", \"+44 (0)20 7946 0958\"], \"note\": \"why\"}";
        try (Wiretap wire = connect()) {
            wire.send(
                    Wiretap.head("POST /v1/alerts", operator, "Idempotency-Key: k", "Content-Length: " + json.length())
                            + json);
            assertThat(wire.reply().field("id")).isEqualTo("7");
        }
        for (String body : List.of(
                "{}",
                "{\"members\": []}",
                "{\"members\": [0]}",
                "{\"members\": [71.5]}",
                "{\"members\": [null]}",
                "{\"members\": [\"912 34 567\"]}",
                "{\"members\": [71], \"notes\": \"x\"}")) {
            assertThat(send("POST /v1/alerts", body).status()).as(body).isEqualTo(400);
        }
        assertThat(cluster.alerts.asked).containsExactly(new Alerts.Case(List.of(71L, 72L, 442079460958L), "why", "k"));
    }

    @Test
    void aListTakesManyNumbersOrNoneOfThem() throws IOException {
        send("POST /v1/lists/watch", "{\"numbers\": [5, {\"subscriber\": 6, \"note\": \"x\", \"threshold\": 2}]}");
        for (String last : List.of("\"six\"", "{\"note\": \"x\"}", "{\"subscriber\": 8, \"threshold\": 2}")) {
            assertThat(send("POST /v1/lists/allow", "{\"numbers\": [7, " + last + "]}")
                            .status())
                    .as(last)
                    .isEqualTo(400);
        }
        assertThat(cluster.alerts.added)
                .containsExactly(new Alerts.Addition(5, null, null), new Alerts.Addition(6, "x", 2));
    }

    @Test
    void anAlertStandsForItsMembersAndBadQuestionsAreRefused() throws IOException {
        assertThat(get("/v1/near?alert=7").json().at("/subscribers/0/direct").asInt())
                .isEqualTo(3);
        assertThat(get("/v1/group?numbers=7&on=2027-01-04").field("triangles")).isEqualTo("4");
        for (String path : List.of(
                "near",
                "near?alert=7&numbers=7",
                "near?numbers=7&max_contacts=0",
                "group",
                "group?numbers=7&on=2027-02-30",
                "subscribers/7/days?days=91")) {
            assertThat(get("/v1/" + path).status()).as(path).isEqualTo(400);
        }
    }

    @Test
    void theMembersThatAVerdictRestsOnMayBeAnArray() throws IOException {
        send("PATCH /v1/alerts/7", "{\"if_members\": [71, 72]}");
        assertThat(cluster.alerts.asked)
                .containsExactly(new Alerts.Edit(null, null, null, null, null, null, null, List.of(71L, 72L)));
    }

    @Test
    void datedEdgesTellNothingOfLaterCalls() throws IOException {
        assertThat(get("/v1/export/edges?dates=true").json().get("rows")).hasToString("[[71,72,60000],[71,74,0]]");
    }

    @Test
    void aBackfillIsSavedAsOne() throws IOException {
        String batch = "{\"edges\": [[1, 2]]}";
        assertThat(send("POST /v1/edges", batch).status()).isEqualTo(200);
        assertThat(send("POST /v1/edges?backfill=true", batch).status()).isEqualTo(200);
        assertThat(cluster.saved).map(saved -> saved.isBackfill()).containsExactly(false, true);
    }

    @Test
    void aBackfillNeedsARoleOfItsOwn() throws IOException {
        try (Wiretap wire = connect()) {
            Wiretap.Reply refusal = wire.post("/v1/edges?backfill=true", token(Role.INGEST), BINARY, binary(1));
            assertThat(refusal.status()).isEqualTo(403);
            assertThat(refusal.field("outcome")).isEqualTo("refused");
        }
        assertThat(cluster.saved).isEmpty();
        try (Wiretap wire = connect()) {
            assertThat(wire.post("/v1/edges?backfill=true", token(Role.BACKFILL), BINARY, binary(1))
                            .status())
                    .isEqualTo(200);
        }
    }

    @Test
    void surgesCanLeaveOutHubs() throws IOException {
        assertThat(get("/v1/surges?max_contacts=4").json().get("subscribers")).hasSize(1);
        assertThat(get("/v1/surges?max_contacts=3").json().get("subscribers")).isEmpty();
    }

    @Test
    void surgesTakeDaysAndAPrefix() throws IOException {
        JsonNode week =
                get("/v1/surges?window_s=604800&prefix=47&max_contacts=4").json();
        assertThat(week.get("watermark").asLong() - week.get("since").asLong()).isEqualTo(604_800_000);
        assertThat(week.at("/subscribers/0/subscriber").asLong()).isEqualTo(4771);
        assertThat(get("/v1/surges?prefix=047").status()).isEqualTo(400);
    }

    @Test
    void surgesLookPastTheHubsOrSayThatTheyWereCutShort() throws IOException {
        cluster.hubs = 2_020;
        JsonNode whole = get("/v1/surges?max_contacts=4").json();
        assertThat(whole.get("subscribers")).hasSize(1);
        assertThat(whole.has("cut_short")).isFalse();

        cluster.hubs = Answers.MAX_RANKED;
        assertThat(get("/v1/surges?max_contacts=4").field("cut_short")).isEqualTo("true");
    }

    private Wiretap.Reply send(String request, String json) throws IOException {
        try (Wiretap wire = connect()) {
            wire.send(Wiretap.head(
                            request, operator, "Content-Type: application/json", "Content-Length: " + json.length())
                    + json);
            return wire.reply();
        }
    }
}
