package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.api.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a caller without a token, or with a weak or revoked one, can take of a node. */
class LimitsOnStrangersTest extends Served {
    private static final Limits PATIENT = new Limits(200, 64 << 20, 64, 12, 8, 50_000, 600_000, 200);

    @Test
    void aHeadOfThousandsOfFieldsIsRefused() throws IOException {
        assertThat(statusOf("GET /livez HTTP/1.1\r\nHost: x\r\n" + "a:b\r\n".repeat(6_400) + "\r\n"))
                .isEqualTo(431);
        assertThat(statusOf(Wiretap.head("GET /livez", null, "a: " + "b".repeat(32_000))))
                .isEqualTo(200);
    }

    @Test
    void aTargetOfThousandsOfPiecesIsRefusedBeforeItIsSplit() throws IOException {
        String query = IntStream.range(0, 6_000).mapToObj(Integer::toString).collect(Collectors.joining("&"));
        assertThat(statusOf(Wiretap.head("GET /livez?" + query, null))).isEqualTo(414);
        assertThat(statusOf(Wiretap.head("GET " + "/a".repeat(1_000), null))).isEqualTo(414);
    }

    @Test
    void aBatchThatEndsAfterItsTokenWasRevokedIsRefused() throws Exception {
        restartWith(PATIENT);
        TokenIssuer.Issued issued = issuer.issue("feed", Role.INGEST);
        try (Wiretap wire = connect()) {
            wire.send(Wiretap.head("POST /v1/edges", issued.token(), "Content-Type: text/csv", "Content-Length: 5"))
                    .send("\n");
            awaitQuota("batches", Double.MIN_VALUE, 1);
            revoke(issued);
            assertThat(wire.send("1,2\n").reply().verdict()).isEqualTo("401 unauthenticated refused");
        }
        assertThat(cluster.saved).isEmpty();
    }

    @Test
    void aQuestionIsNotAnsweredAfterItsTokenWasRevoked() throws Exception {
        TokenIssuer.Issued issued = issuer.issue("nils", Role.ANALYST);
        cluster.alerts.whileListing = () -> cluster.revoke(issued.claims().id(), true);
        assertThat(call("GET /v1/lists/watch", issued.token()).status()).isEqualTo(401);
    }

    @Test
    void aChangeWithoutABodyIsNotMadeIfItsTokenWasRevokedWhileItWaited() throws Exception {
        restartWith(PATIENT);
        makeTheListLong();
        TokenIssuer.Issued issued = issuer.issue("nils", Role.ANALYST);
        String request = Wiretap.head("DELETE /v1/lists/watch/5", issued.token());
        try (Wiretap waiting = connect()) {
            try (Wiretap first = connect();
                    Wiretap second = connect();
                    Wiretap third = connect();
                    Wiretap fourth = connect()) {
                for (Wiretap slow : List.of(first, second, third, fourth)) {
                    assertThat(slow.send(request).replyHead().status()).isEqualTo(200);
                }
                waiting.send(request);
                awaitQuota("alerts", 5.0 / PATIENT.questions(), 1);
                revoke(issued);
            }
            assertThat(waiting.replyHead().status()).isEqualTo(401);
        }
        assertThat(cluster.alerts.listings).hasValue(4);
    }

    @Test
    void unreadAnswersHoldOnlyTheirTokensShare() throws Exception {
        restartWith(PATIENT);
        makeTheListLong();
        String greedy = token(Role.ANALYST);
        try (Wiretap slow = connect()) {
            String request = Wiretap.head("GET /v1/lists/watch", greedy);
            assertThat(slow.send(request).replyHead().status()).isEqualTo(200);
            assertThat(call("GET /v1/lists/watch", greedy).verdict()).isEqualTo("429 buffers_full");
            assertThat(call("GET /v1/count", greedy).status()).isEqualTo(200);
            assertThat(call("GET /v1/lists/watch", token(Role.ANALYST)).status())
                    .isEqualTo(200);
        }
        awaitQuota("replies", 0, 0);
    }

    @Test
    void aStrangersUnreadRepliesLeaveRoomForScrapesFromElsewhere() throws Exception {
        restartWith(PATIENT);
        // A scrape now has 12 MB, which is more than the kernel takes.
        server.exposeExpiry("n".repeat(12 << 20), Instant.EPOCH);
        String scrape = Wiretap.head("GET /metrics", null);
        InetAddress here = InetAddress.getLoopbackAddress();
        try (Wiretap slow = connect();
                Socket monitor = new Socket(here, server.port(), InetAddress.getByName("127.0.0.77"), 0)) {
            assertThat(slow.send(scrape).replyHead().status()).isEqualTo(200);
            assertThat(statusOf(scrape)).isEqualTo(429);
            monitor.getOutputStream().write(scrape.getBytes(StandardCharsets.US_ASCII));
            assertThat(monitor.getInputStream().readNBytes(12))
                    .asString(StandardCharsets.US_ASCII)
                    .isEqualTo("HTTP/1.1 200");
        }
    }

    @Test
    void soDoThoseOfStrangersAtSeveralAddresses() throws Exception {
        restartWith(PATIENT);
        server.exposeExpiry("n".repeat(12 << 20), Instant.EPOCH);
        List<Socket> callers = new ArrayList<>();
        try {
            for (int stranger = 1; stranger <= 4; stranger++) {
                scrapeFrom("127.0.0.7" + stranger, callers);
            }
            assertThat(scrapeFrom("127.0.0.77", callers))
                    .as("the monitor's scrape")
                    .isEqualTo("HTTP/1.1 200");
            callers.getFirst().setSoTimeout(30_000);
            assertThat(callers.getFirst().getInputStream().readNBytes(12 << 20).length)
                    .as("what is left of the oldest stranger's reply")
                    .isLessThan(12 << 20);
        } finally {
            for (Socket caller : callers) {
                caller.close();
            }
        }
    }

    /** Reads only the beginning of the reply, and leaves the connection open. */
    private String scrapeFrom(String address, List<Socket> open) throws IOException {
        Socket caller = new Socket(InetAddress.getLoopbackAddress(), server.port(), InetAddress.getByName(address), 0);
        open.add(caller);
        caller.getOutputStream().write(Wiretap.head("GET /metrics", null).getBytes(StandardCharsets.US_ASCII));
        return new String(caller.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
    }

    @Test
    void aChangeWaitsUntilEarlierRepliesAreRead() throws Exception {
        restartWith(PATIENT);
        makeTheListLong();
        String request = Wiretap.head("PUT /v1/lists/watch/5", token(Role.ANALYST));
        try (Wiretap first = connect();
                Wiretap second = connect();
                Wiretap third = connect();
                Wiretap fourth = connect();
                Wiretap fifth = connect()) {
            for (Wiretap slow : List.of(first, second, third, fourth)) {
                assertThat(slow.send(request).replyHead().status()).isEqualTo(200);
            }
            fifth.send(request);
            awaitQuota("alerts", 5.0 / PATIENT.questions(), 1);
            assertThat(cluster.alerts.listings).hasValue(4);
        }
    }

    @Test
    void everyChangeOfThePlanCanSayWhatItsSenderHasSeen() throws IOException {
        for (String route : List.of(
                "sites/oslo/retire",
                "sites/oslo/restore",
                "replan",
                "triples",
                "triples/cancel",
                "sites/oslo/regions/oslo")) {
            assertThat(call("POST /v1/" + route + "?seen_version=2", operator).status())
                    .as(route)
                    .isEqualTo(503);
            assertThat(call("POST /v1/" + route + "?seen_version=3", operator).status())
                    .as(route)
                    .isEqualTo(200);
        }
        for (String request : List.of("PUT /v1/retention?retention_s=0", "POST /v1/tokens/x/revoke?unlisted=true")) {
            assertThat(call(request + "&seen_version=2", operator).status()).isEqualTo(503);
            assertThat(call(request + "&seen_version=3", operator).status()).isEqualTo(200);
        }
    }

    @Test
    void aBodyInABrokenEncodingGetsAnError() throws IOException {
        byte[] body = "\0\0\u00ff\u00fe{}".getBytes(StandardCharsets.ISO_8859_1);
        for (String route : List.of("PATCH /v1/alerts/7", "POST /v1/edges", "POST /v1/replan")) {
            try (Wiretap wire = connect()) {
                wire.send(Wiretap.head(route, operator, "Content-Type: application/json", "Content-Length: 6"));
                assertThat(wire.send(body).reply().status()).as(route).isEqualTo(400);
            }
        }
    }

    /** Its reply has 12 MB, which is more than the kernel takes. */
    private void makeTheListLong() {
        Alerts.Listed listed = new Alerts.Listed(71, "nils", 3_000, "n".repeat(1_200));
        cluster.alerts.numbers = new Alerts.Numbers(Collections.nCopies(10_000, listed));
    }

    private void revoke(TokenIssuer.Issued issued) throws IOException {
        assertThat(call("POST /v1/tokens/" + issued.claims().id() + "/revoke?unlisted=true", operator)
                        .status())
                .isEqualTo(200);
    }

    private int statusOf(String request) throws IOException {
        try (Wiretap wire = connect()) {
            return wire.send(request).reply().status();
        }
    }
}
