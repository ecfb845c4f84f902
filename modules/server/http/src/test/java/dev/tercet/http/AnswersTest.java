package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Moment;
import dev.tercet.api.Role;
import dev.tercet.model.Numbers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class AnswersTest extends Served {
    @Test
    void oneSubscriberIsFlat() throws IOException {
        assertThat(get("/v1/subscribers/47").text())
                .isEqualTo(
                        "{\"watermark\":1000000,\"subscriber\":47,\"triangles\":1000047,\"contacts\":4,\"clustering\":0.5}");
    }

    @Test
    void aThousandOfTheLongestNumbersFitInAQuery() throws IOException {
        String numbers = String.join("%2C", Collections.nCopies(1_000, Long.toString(Numbers.MAX)));
        assertThat(get("/v1/subscribers?numbers=" + numbers).json().get("subscribers"))
                .hasSize(1_000);
        assertThat(get("/v1/subscribers?numbers=1," + numbers).verdict()).isEqualTo("400 bad_request");
    }

    @Test
    void passesTheMomentOn() throws IOException {
        get("/v1/count");
        get("/v1/rings?consistency=local&min_watermark=5&at=7&timeout_ms=9");
        assertThat(cluster.moments).containsExactly(Moment.LATEST, new Moment(true, 5, 7L, 9));
    }

    @Test
    void aWaitMayOutlastTheTimeoutForSlowClients() throws IOException {
        try (Wiretap wire = connect()) {
            wire.send(
                    Wiretap.head("GET /v1/count?min_watermark=2000000&timeout_ms=" + (2 * TIMEOUT_MS + 500), operator));
            assertThat(wire.reply().verdict()).isEqualTo("503 watermark_behind");
            assertThat(wire.send(Wiretap.head("GET /v1/count", operator))
                            .reply()
                            .status())
                    .isEqualTo(200);
        }
    }

    @Test
    void waitsAreBoundedAndLeaveRoomForOtherQuestions() throws Exception {
        long future = System.currentTimeMillis() + 3_600_000;
        String wait = "/v1/count?timeout_ms=60000&min_watermark=" + future;
        List<Wiretap> waiting = new ArrayList<>();
        for (int i = 0; i < LIMITS.questions() / 2; i++) {
            waiting.add(connect().send(Wiretap.head("GET " + wait, operator)));
        }
        awaitQuota("waits", 0.5, 0.5);
        assertThat(get(wait).verdict()).isEqualTo("429 buffers_full");
        assertThat(get("/v1/count").status()).isEqualTo(200);
        cluster.advance(future);
        for (Wiretap wire : waiting) {
            try (wire) {
                assertThat(wire.reply().status()).isEqualTo(200);
            }
        }
    }

    @Test
    void oneTokensSearchesWaitForEachOtherAndForNobodyElse() throws Exception {
        String greedy = token(Role.ANALYST);
        List<Wiretap> searching = new ArrayList<>();
        for (int i = 0; i < LIMITS.searches() / 2; i++) {
            String search = "GET /v1/rings?timeout_ms=60000&min_watermark=" + (FakeCluster.START + 1);
            searching.add(connect().send(Wiretap.head(search, greedy)));
        }
        awaitQuota("searches", 0.5, 0.5);
        assertThat(cluster.moments).hasSizeLessThanOrEqualTo(AnswerEndpoints.SEARCHES_PER_ANALYST);
        for (String path : List.of("rings", "surges", "subscribers/5/triangles")) {
            assertThat(call("GET /v1/" + path, greedy).verdict()).isEqualTo("429 buffers_full");
            assertThat(call("GET /v1/" + path, token(Role.ANALYST)).status()).isEqualTo(200);
        }
        assertThat(call("GET /v1/count", greedy).status()).isEqualTo(200);
        cluster.advance(1);
        for (Wiretap wire : searching) {
            try (wire) {
                assertThat(wire.reply().status()).isEqualTo(200);
            }
        }
    }

    @Test
    void oneTokensLargeLookUpsWaitForEachOtherAndForNobodyElse() throws Exception {
        String greedy = token(Role.ANALYST);
        String large = "GET /v1/subscribers?at=7&numbers=" + String.join(",", Collections.nCopies(1_000, "47"));
        String held = large + "&timeout_ms=60000&min_watermark=" + (FakeCluster.START + 1);
        try (Wiretap one = connect().send(Wiretap.head(held, greedy));
                Wiretap two = connect().send(Wiretap.head(held, greedy))) {
            while (cluster.moments.size() < 2) {
                Thread.sleep(10);
            }
            var refusal = call(large + "&timeout_ms=0", greedy);
            assertThat(refusal.verdict()).isEqualTo("429 too_costly");
            assertThat(refusal.headers()).containsEntry("Retry-After", "1");
            assertThat(call(large, token(Role.ANALYST)).status()).isEqualTo(200);
            assertThat(call("GET /v1/subscribers/47", greedy).status()).isEqualTo(200);
            cluster.advance(1);
            assertThat(List.of(one.reply().status(), two.reply().status())).containsOnly(200);
        }
    }

    @Test
    void aSearchWhoseClientLeftWhileItWaitedIsNotRun() throws Exception {
        String analyst = token(Role.ANALYST);
        String search =
                Wiretap.head("GET /v1/rings?timeout_ms=60000&min_watermark=" + (FakeCluster.START + 1), analyst);
        List<Wiretap> running = new ArrayList<>();
        for (int i = 0; i < AnswerEndpoints.SEARCHES_PER_ANALYST; i++) {
            running.add(connect().send(search));
        }
        while (cluster.moments.size() < running.size()) {
            Thread.sleep(10);
        }
        try (Wiretap _ = connect().send(search)) {
            awaitQuota("searches", (running.size() + 0.5) / LIMITS.searches(), 1);
        }
        // The search counts in the quota a moment before it begins to wait.
        Thread.sleep(1_000);
        cluster.advance(1);
        awaitQuota("searches", 0, 0);
        for (Wiretap wire : running) {
            wire.close();
        }
        assertThat(cluster.moments).hasSameSizeAs(running);
    }

    @Test
    void aRunningQuestionCanTellWhenItsClientHasLeft() throws Exception {
        CompletableFuture<Boolean> atFirst = new CompletableFuture<>();
        CompletableFuture<Boolean> inTheEnd = new CompletableFuture<>();
        cluster.onQuestion = hasClientGone -> {
            atFirst.complete(hasClientGone.getAsBoolean());
            for (int look = 0; look < 3_000 && !hasClientGone.getAsBoolean(); look++) {
                LockSupport.parkNanos(10_000_000);
            }
            inTheEnd.complete(hasClientGone.getAsBoolean());
        };
        try (Wiretap _ = connect().send(Wiretap.head("GET /v1/rings", token(Role.ANALYST)))) {
            assertThat(atFirst.get(60, TimeUnit.SECONDS)).isFalse();
        }
        assertThat(inTheEnd.get(60, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void badQuestionsAreProblems() throws IOException {
        for (String path : List.of(
                "subscribers/0",
                "subscribers/1000000000000000",
                "subscribers/x",
                "subscribers/07911123456",
                "subscribers?numbers=47,047",
                "history?number=047",
                "count?as_of=5",
                "count?AT=5",
                "rings?window=900",
                "subscribers",
                "subscribers?numbers=1,,2",
                "count?at=-1",
                "count?consistency=strong",
                "count?min_watermark=soon",
                "surges?window_s=901",
                "rings?limit=0",
                "history?points=1001")) {
            assertThat(get("/v1/" + path).verdict()).as(path).isEqualTo("400 bad_request");
        }
        assertThat(get("/probe.js?token=1").verdict()).isEqualTo("400 bad_request");
        assertThat(get("/v1/nothing?x=1").verdict()).isEqualTo("404 not_found");
        assertThat(call("DELETE /v1/count", operator).headers()).containsEntry("Allow", "GET");
        assertThat(post("/v1/replan", "application/json", "{\"sites\": 3}").verdict())
                .isEqualTo("400 bad_request");
        assertThat(cluster.moments).isEmpty();
    }

    @Test
    void readinessFollowsTheNodeAndLivenessDoesNot() throws IOException {
        cluster.ready = false;
        assertThat(call("GET /readyz", null).verdict()).isEqualTo("503 not_ready");
        assertThat(call("GET /livez", null).status()).isEqualTo(200);
    }

    @Test
    void servesTheConsoleAndNothingElseFromTheClassPath() throws IOException {
        Wiretap.Reply script = call("GET /probe.js", null);
        assertThat(script.text()).contains("console file");
        assertThat(script.headers())
                .containsEntry("Content-Type", "text/javascript;charset=utf-8")
                .containsKey("Content-Security-Policy");
        assertThat(call("GET /webjars/chart/1.0.0/chart.min.js", null).text()).contains("library");
        for (String path : List.of(
                "/../http/openapi.json",
                "/x/../../http/openapi.json",
                "/..%2Fhttp%2Fopenapi.json",
                "/webjars/../../../logback-test.xml",
                "/webjars/chart")) {
            assertThat(call("GET " + path, null).status()).as(path).isIn(400, 404);
        }
    }
}
