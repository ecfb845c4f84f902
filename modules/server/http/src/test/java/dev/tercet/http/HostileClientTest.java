package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Role;
import java.io.IOException;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class HostileClientTest extends Served {
    @Test
    void aTruncatedBatchIsNotSaved() throws IOException {
        try (Wiretap wire = connect()) {
            wire.send(csvHead("Content-Length: 100")).send("1,2\n3,4\n").stopSending();
            assertThat(wire.reply().verdict()).isEqualTo("400 bad_request refused");
        }
        try (Wiretap wire = connect()) {
            wire.send(csvHead("Transfer-Encoding: chunked"))
                    .send("4\r\n1,2\n\r\n")
                    .stopSending();
            assertThat(wire.reply().verdict()).isEqualTo("400 bad_request refused");
        }
        assertThat(cluster.saved).isEmpty();
    }

    @Test
    void stalledBodiesHoldLittleAndTimeOut() throws Exception {
        List<Wiretap> stalled = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            stalled.add(connect().send(csvHead("Content-Length: 30000000")).send("1,2\n"));
        }
        try (Wiretap wire = connect()) {
            assertThat(wire.post("/v1/edges", operator, BINARY, binary(1_000_000))
                            .status())
                    .isEqualTo(200);
        }
        for (Wiretap wire : stalled) {
            try (wire) {
                assertThat(wire.reply().verdict()).isEqualTo("400 bad_request refused");
            }
        }
        assertThat(cluster.saved).hasSize(1);
        awaitQuota("batches", 0, 0);
    }

    @Test
    void drippingClientsAreCutOffAndIdleOnesAreNot() throws Exception {
        try (Wiretap idle = connectAndAsk();
                Wiretap silent = connect();
                Wiretap head = connectAndAsk();
                Wiretap body = connectAndAsk()) {
            String count = Wiretap.head("GET /v1/count", operator);
            assertThatThrownBy(() -> drip(head.send("GET /v1/count HTTP/1.1\r\nX: "), "x"))
                    .isInstanceOf(SocketException.class);
            assertThatThrownBy(() -> drip(body.send(csvHead("Content-Length: 5000")), "\n"))
                    .isInstanceOf(SocketException.class);
            assertThat(silent.rest()).isEmpty();
            assertThat(idle.send(count).reply().status()).isEqualTo(200);
        }
    }

    @Test
    void aCrowdOfIdleConnectionsMakesWay() throws Exception {
        List<Wiretap> crowd = new ArrayList<>();
        for (int i = 0; i < LIMITS.connections() + 20; i++) {
            crowd.add(connect().send(Wiretap.head("GET /livez", null)));
        }
        assertThat(get("/v1/count").status()).isEqualTo(200);
        assertThat(metric("tercet_http_connections")).isLessThanOrEqualTo(LIMITS.connections());
        for (Wiretap wire : crowd) {
            wire.close();
        }
    }

    @Test
    void aCrowdThatAsksAgainAtTheLimitMakesWayToo() throws Exception {
        String probe = Wiretap.head("GET /livez", null);
        List<Wiretap> crowd = new ArrayList<>();
        for (int i = 0; i < LIMITS.connections(); i++) {
            crowd.add(connect().send(probe));
            crowd.getLast().reply();
        }
        for (Wiretap wire : crowd) {
            wire.send(probe);
        }
        for (int i = 0; i < 20; i++) {
            crowd.add(connect().send(probe));
        }
        assertThat(get("/v1/count").status()).isEqualTo(200);
        for (Wiretap wire : crowd) {
            wire.close();
        }
    }

    @Test
    void aCrowdThatIsNeverIdleDisplacesOnlyItsOwn() throws Exception {
        Limits patient = new Limits(40, 64 << 20, 16, 12, 8, 50_000, 600_000, 200);
        for (String token : Arrays.asList(null, token(Role.INGEST))) {
            restartWith(patient);
            List<Wiretap> crowd = new ArrayList<>();
            try (Wiretap colleague = connectAndAsk()) {
                for (int i = 0; i < 3 * patient.connections(); i++) {
                    Wiretap wire = connect();
                    crowd.add(wire);
                    wire.send(Wiretap.head("GET /v1/status", token)).reply();
                    wire.send(Wiretap.head("POST /v1/edges", token, "Content-Type: text/csv", "Content-Length: 99"));
                }
                assertThat(get("/v1/count").status()).isEqualTo(200);
                assertThat(colleague
                                .send(Wiretap.head("GET /v1/count", operator))
                                .reply()
                                .status())
                        .isEqualTo(200);
                assertThat(metric("tercet_http_connections")).isLessThanOrEqualTo(patient.connections());
            }
            for (Wiretap wire : crowd) {
                wire.close();
            }
        }
    }

    @Test
    void connectionsLeaveMostDescriptorsAndMostOfTheHeapToTheNode() {
        assertThat(Limits.of(64L << 30, 1_024).connections()).isEqualTo(256);
        assertThat(Limits.of(512 << 20, 1 << 20).connections()).isEqualTo(2_048);
        assertThat(Limits.of(64L << 30, 1 << 20).connections()).isEqualTo(8_192);
    }

    @Test
    void oversizedHeadsAndBodiesGetAClearError() throws IOException {
        assertThat(get("/v1/count?x=" + "1".repeat(33_000)).verdict()).startsWith("414 too_large");
        try (Wiretap wire = connect()) {
            assertThat(wire.send(csvHead("Content-Length: 99999999999")).reply().verdict())
                    .isEqualTo("413 too_large refused");
        }
    }

    @Test
    void damagedRequestsNeverCauseAServerError() throws Exception {
        List<String> valid = List.of(
                csvHead("Content-Length: 8") + "1,2\n3,4\n",
                csvHead("Transfer-Encoding: chunked") + "4\r\n1,2\n\r\n0\r\n\r\n",
                Wiretap.head("GET /v1/subscribers/47/triangles?limit=5&cursor=a&at=9&consistency=local", operator),
                Wiretap.head("GET /v1/batches/oslo/a%2Fb/1", operator),
                Wiretap.head("GET /webjars/chart/1.0.0/chart.min.js", null),
                Wiretap.head("POST /v1/replan", operator, "Content-Length: 47")
                        + "{\"sites\": [{\"name\": \"a\"}, null], \"links\": [{}]}");
        Set<String> statuses = new TreeSet<>();
        Random random = new Random(1);
        for (int i = 0; i < 2_400; i++) {
            // Mostly the token is kept whole, or nearly all the damage would end at the gate.
            String request = valid.get(i % valid.size()).replace(operator, i % 5 == 0 ? operator : "TOKEN");
            request = new String(
                    Fuzz.damage(request.getBytes(StandardCharsets.ISO_8859_1), random), StandardCharsets.ISO_8859_1);
            try (Wiretap wire = connect()) {
                String reply = wire.send(request.replace("TOKEN", operator))
                        .stopSending()
                        .rest();
                assertThat(reply).as(request).doesNotContain("HTTP/1.1 500", "text/html", "Exception");
                statuses.add(reply.isEmpty() ? "none" : reply.substring(9, 12));
            }
        }
        assertThat(statuses).contains("200", "400", "401", "404", "405");
        awaitQuota("batches", 0, 0);
    }

    private String csvHead(String framing) {
        return Wiretap.head("POST /v1/edges?producer=p&sequence=1", operator, "Content-Type: text/csv", framing);
    }

    private static void drip(Wiretap wire, String drop) throws Exception {
        for (int i = 0; i < 100; i++) {
            Thread.sleep(TIMEOUT_MS / 10);
            wire.send(drop);
        }
    }
}
