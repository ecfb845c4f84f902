package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.api.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every route has a bound on its body, and on how many of its requests one token runs. */
class RouteLimitsTest extends Served {
    /** The quotas of bytes are those of the least heap. */
    private static final Limits PATIENT = new Limits(200, 64 << 20, 64, 12, 8, 64 << 20, 600_000, 200);

    @BeforeEach
    void bePatient() throws IOException {
        restartWith(PATIENT);
    }

    @Test
    void everyBodyThatIsParsedWholeHasABoundOnItsBytesAndOnItsTokens() throws Exception {
        // A batch is streamed, and without a provider a sign-in reads nothing.
        List<Route> parsing = server.routes().stream()
                .filter(route -> route.maxBodyBytes() > 0 && route.needsToken())
                .filter(route -> !route.template().equals(IngestEndpoints.EDGES))
                .toList();
        assertThat(parsing).hasSizeGreaterThan(10);
        for (Route route : parsing) {
            String line = route.method() + " " + route.template().replaceAll("\\{\\w+}", "7");
            int most = (int) route.maxBodyBytes();
            assertThat(send(line, " ".repeat(most + 1)).verdict()).as(line).isEqualTo("413 too_large");

            String nest = "[".repeat(50) + "]".repeat(50);
            String nests = "{\"numbers\":[" + String.join(",", Collections.nCopies(most / 102 - 1, nest)) + "]}";
            String refusal = most > WholeBody.MAX_TOKENS ? "413 too_large" : "400 bad_request";
            boolean isFile = route.template().equals("/v1/written-numbers");
            assertThat(send(line, nests).verdict()).as(line).isEqualTo(isFile ? "400 bad_record" : refusal);
        }
        awaitQuota("bodies", 0, 0);
    }

    @Test
    void theLongestListIsTakenAndHoldsItsRoomUntilItIsAnswered() throws Exception {
        String list = LongStream.range(0, Alerts.MAX_LISTED)
                .mapToObj(i -> "{\"subscriber\": " + (479_000_000_000_000L + i)
                        + ", \"threshold\": 1000000, \"note\": \"" + "n".repeat(245) + "\"}")
                .collect(Collectors.joining(",", "{\"numbers\": [", "]}"));
        CompletableFuture<Void> saved = new CompletableFuture<>();
        cluster.alerts.whileListing = saved::join;
        try (Wiretap first = connect()) {
            first.send(Wiretap.head("POST /v1/lists/watch", operator, "Content-Length: " + list.length()) + list);
            awaitQuota("bodies", 0.4, 0.5);
            assertThat(send("POST /v1/lists/watch", list).verdict()).isEqualTo("429 buffers_full");
            saved.complete(null);
            assertThat(first.reply().status()).isEqualTo(200);
        } finally {
            saved.complete(null);
        }
        assertThat(cluster.alerts.added).hasSize(Alerts.MAX_LISTED);
        awaitQuota("bodies", 0, 0);
    }

    @Test
    void aListsFileIsNotHeldToTheLimitOnTheTokensOfJson() throws IOException {
        String file = "\"number\"" + "\t\"other\"".repeat(11) + "\n"
                + LongStream.range(0, Alerts.MAX_LISTED)
                        .mapToObj(i -> (4_791_230_000L + i) + "\t1".repeat(11) + "\n")
                        .collect(Collectors.joining());

        assertThat(send("POST /v1/written-numbers", file).json().path("numbers"))
                .hasSize(Alerts.MAX_LISTED);
    }

    @Test
    void aReplyThatCannotBeRefusedIsWholeAlsoWithoutRoomForItsText() throws Exception {
        cluster.alerts.numbers = new Alerts.Numbers(LongStream.rangeClosed(1, Alerts.MAX_LISTED)
                .mapToObj(number -> new Alerts.Listed(number, "nils", 3_000, "n".repeat(1_200)))
                .toList());
        try (Wiretap slow = connect()) {
            slow.send(Wiretap.head("GET /v1/lists/watch", operator)).replyHead();
            awaitQuota("replies", 0.5, 0.5);
            for (String line : List.of("GET /v1/lists/watch", "DELETE /v1/lists/watch/7")) {
                assertThat(call(line, operator).json().get("numbers")).hasSize(Alerts.MAX_LISTED);
            }
        }
        awaitQuota("replies", 0, 0);
    }

    @Test
    void aRouteWithoutAQuotaOfItsOwnRunsAFewOfATokensRequestsAndHoldsUpNoOther() throws Exception {
        AtomicInteger running = new AtomicInteger();
        CompletableFuture<Void> answered = new CompletableFuture<>();
        cluster.privacy.whileListing = () -> {
            running.incrementAndGet();
            answered.join();
        };
        String producer = token(Role.INGEST);
        List<Wiretap> crowd = new ArrayList<>();
        try {
            for (int i = 0; i < 60; i++) {
                crowd.add(connect().send(Wiretap.head("GET /v1/erasures/among", producer)));
            }
            awaitQuota("other requests", 60.0 / PATIENT.connections(), 1);
            assertThat(call("GET /v1/status", producer).status()).isEqualTo(200);
            assertThat(running.get()).isLessThanOrEqualTo(16);
        } finally {
            answered.complete(null);
        }
        for (Wiretap wire : crowd) {
            try (wire) {
                assertThat(wire.reply().status()).isEqualTo(200);
            }
        }
    }

    private Wiretap.Reply send(String methodAndPath, String body) throws IOException {
        try (Wiretap wire = connect()) {
            return wire.send(Wiretap.head(methodAndPath, operator, "Content-Length: " + body.length()))
                    .send(body.getBytes(StandardCharsets.UTF_8))
                    .reply();
        }
    }
}
