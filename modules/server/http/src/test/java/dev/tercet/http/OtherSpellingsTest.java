package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OtherSpellingsTest extends Served {
    private static final long OLD = 5_215_526_189_501L;
    private static final long SAVED = 525_526_189_501L;
    private static final String JSON = "application/json";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/v1/subscribers/@",
                "/v1/subscribers?numbers=7,@",
                "/v1/subscribers/@/contacts",
                "/v1/subscribers/@/triangles",
                "/v1/subscribers/@/days",
                "/v1/history?number=@",
                "/v1/group?numbers=7,@",
                "/v1/near?numbers=@",
                "/v1/alerts?number=@"
            })
    void aQuestionIsRefusedOnlyIfTheCallsAreUnderTheOtherSpelling(String path) throws IOException {
        String target = path.replace("@", "" + OLD);
        assertThat(get(target).status()).isEqualTo(200);
        cluster.withoutContacts = Set.of(OLD, SAVED);
        assertThat(get(target).status()).isEqualTo(200);
        cluster.withoutContacts = Set.of(OLD);
        assertNamesTheSavedSpelling(get(target));
    }

    @Test
    void soIsAWatchButNotAQuestionAboutBoth() throws IOException {
        cluster.withoutContacts = Set.of(OLD);
        assertNamesTheSavedSpelling(get("/v1/watch?numbers=" + OLD));
        assertThat(get("/v1/subscribers?numbers=" + OLD + "," + SAVED).status()).isEqualTo(200);
    }

    @Test
    void anErasureIsSavedButSucceedsOnlyIfItCannotHaveMissedItsSubscriber() throws IOException {
        assertNamesTheSavedSpelling(call("DELETE /v1/subscribers/" + OLD, operator));
        cluster.withoutContacts = Set.of(OLD, SAVED);
        assertNamesTheSavedSpelling(call("POST /v1/erasures?numbers=4791234567," + OLD, operator));
        assertThat(cluster.privacy.erased).containsExactly(OLD, 4_791_234_567L, OLD);
        assertThat(call("POST /v1/erasures?numbers=" + OLD + "," + SAVED, operator)
                        .status())
                .isEqualTo(200);
        cluster.withoutContacts = Set.of(SAVED);
        assertThat(call("DELETE /v1/subscribers/" + OLD, operator).status()).isEqualTo(200);
        cluster.talliesReachable = false;
        cluster.privacy.erased.clear();
        assertNamesTheSavedSpelling(call("DELETE /v1/subscribers/" + OLD, operator));
        assertThat(cluster.privacy.erased).containsExactly(OLD);
    }

    @Test
    void aListOrACaseTakesAnOldSpellingOnlyIfTheGraphHasIt() throws IOException {
        cluster.withoutContacts = Set.of(OLD, SAVED);
        assertNamesTheSavedSpelling(call("PUT /v1/lists/watch/" + OLD, operator));
        assertNamesTheSavedSpelling(post("/v1/lists/allow", JSON, "{\"numbers\": [4791234567, " + OLD + "]}"));
        assertNamesTheSavedSpelling(post("/v1/alerts", JSON, "{\"members\": [4791234567, " + OLD + "]}"));
        assertThat(cluster.alerts.added).isEmpty();
        post("/v1/lists/watch", JSON, "{\"numbers\": [\"+52 1 55 2618 9501\"]}");
        cluster.withoutContacts = Set.of();
        call("PUT /v1/lists/watch/" + OLD, operator);
        assertThat(cluster.alerts.added).map(Alerts.Addition::subscriber).containsExactly(SAVED, OLD);
    }

    @Test
    void amongIdsThatAreNoTelephoneNumbersOnlyTheGraphCanShowAMiss() throws IOException {
        String list = "{\"numbers\": [999000111222333, " + OLD + "]}";
        String erasure = "POST /v1/erasures?numbers=999000111222333," + OLD;
        cluster.withoutContacts = Set.of(OLD, SAVED);
        assertThat(post("/v1/lists/watch", JSON, list).status()).isEqualTo(200);
        assertThat(call(erasure, operator).status()).isEqualTo(200);
        cluster.withoutContacts = Set.of(OLD);
        assertNamesTheSavedSpelling(post("/v1/lists/watch", JSON, list));
        assertNamesTheSavedSpelling(call(erasure, operator));
    }

    /** An earlier release took such digits, and one of them must not keep a whole list from being followed. */
    @Test
    void digitsThatAreOnAListCanStillBeAskedAbout() throws IOException {
        cluster.withoutContacts = Set.of(OLD);
        cluster.alerts.numbers = new Alerts.Numbers(List.of(new Alerts.Listed(OLD, "nils", 3_000, "")));
        assertThat(get("/v1/subscribers?numbers=7," + OLD).status()).isEqualTo(200);
    }

    @Test
    void aNumberLeavesAListOnlyAsItIsListed() throws IOException {
        Alerts.Listed saved = new Alerts.Listed(SAVED, "nils", 3_000, "");
        cluster.alerts.numbers = new Alerts.Numbers(List.of(saved));
        assertNamesTheSavedSpelling(call("DELETE /v1/lists/watch/" + OLD, operator));
        cluster.alerts.numbers = new Alerts.Numbers(List.of(saved, new Alerts.Listed(OLD, "nils", 3_000, "")));
        assertThat(call("DELETE /v1/lists/watch/" + OLD, operator).status()).isEqualTo(200);
    }

    @Test
    void aListsFileIsReadAsTheCommandReadsIt() throws IOException {
        assertThat(post("/v1/written-numbers", "text/csv", "Phone No.;threshold\n+" + OLD + ";3\n")
                        .json())
                .hasToString("{\"numbers\":[{\"subscriber\":" + SAVED + ",\"threshold\":3}]}");
        assertThat(post("/v1/written-numbers", "text/csv", "number\n+" + OLD + "\n+47 94100211/12\n")
                        .field("detail"))
                .contains("line 3");
    }

    private static void assertNamesTheSavedSpelling(Wiretap.Reply reply) throws IOException {
        assertThat(reply.status()).isEqualTo(409);
        assertThat(reply.field("detail")).contains(OLD + " is saved as " + SAVED);
    }
}
