package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.model.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AccessTest extends Served {
    @Test
    void refusesTokensThatAreMissingForeignUnsignedOrExpired() throws IOException {
        String foreign = Tokens.loadOrCreate(folder.resolve("other"))
                .issue("eve", Role.OPERATOR, null)
                .token();
        String unsigned = JWT.create()
                .withIssuer("tercet")
                .withJWTId("1")
                .withClaim("role", "OPERATOR")
                .sign(Algorithm.none());
        String expired = tokens.issue("kari", Role.OPERATOR, Instant.now().minusSeconds(5))
                .token();
        for (String token : Arrays.asList(null, "", "a.b.c", "bnVsbA.bnVsbA.", foreign, unsigned, expired)) {
            Wiretap.Reply reply = call("GET /v1/count", token);
            assertThat(reply.verdict()).as(token).isEqualTo("401 unauthenticated");
            assertThat(reply.headers()).containsKey("WWW-Authenticate");
        }
        assertThat(call(
                                "GET /v1/count",
                                tokens.issue("kari", Role.ANALYST, Instant.now().plusSeconds(600))
                                        .token())
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aRevokedTokenStopsWorking() throws IOException {
        Tokens.Issued issued = tokens.issue("ola", Role.ANALYST, null);
        assertThat(call("GET /v1/count", issued.token()).status()).isEqualTo(200);
        assertThat(call("POST /v1/tokens/" + issued.id() + "/revoke", operator).status())
                .isEqualTo(200);
        assertThat(call("GET /v1/count", issued.token()).verdict()).isEqualTo("401 unauthenticated");
    }

    @Test
    void recordsWhoLookedAtWhom() throws IOException {
        for (String path : List.of(
                "count",
                "history",
                "subscribers/5",
                "subscribers?numbers=6,7",
                "subscribers/8/triangles",
                "history?number=9",
                "surges",
                "rings")) {
            get("/v1/" + path);
        }
        try (Wiretap watch = connect()) {
            watch.send(Wiretap.head("GET /v1/watch?numbers=10", operator)).replyHead();
        }
        call("POST /v1/sites/oslo/retire", operator);
        assertThat(Files.readAllLines(folder.resolve("audit/audit.log")))
                .map(line -> Json.read(line.getBytes(StandardCharsets.UTF_8), JsonNode.class))
                .allMatch(entry -> entry.get("name").asText().equals("kari")
                        && entry.get("client").asText().equals("127.0.0.1"))
                .map(entry -> entry.get("action").asText() + entry.get("about"))
                .containsExactly(
                        "subscribers[5]",
                        "subscribers[6,7]",
                        "triangles[8]",
                        "history[9]",
                        "surges[71]",
                        "rings[71,72,73]",
                        "watch[10]",
                        "retire\"oslo\"");
    }

    @Test
    void aLookUpThatCannotBeRecordedIsRefused() throws IOException {
        Path obstacle = Files.createDirectory(folder.resolve("audit/audit.log"));
        assertThat(get("/v1/subscribers/5").verdict()).isEqualTo("503 not_ready");
        Files.delete(obstacle);
        assertThat(get("/v1/subscribers/5").status()).isEqualTo(200);
    }

    @Test
    void theAuditLogKeepsItsNewestFiles() throws IOException {
        Path rolling = folder.resolve("rolling");
        try (AuditLog log = new AuditLog(rolling, 1)) {
            IntStream.range(0, 20).forEach(i -> log.record(Gate.ANYONE, "here", "look", i));
        }
        assertThat(rolling.toFile().list()).hasSize(AuditLog.FILES);
        assertThat(rolling.resolve("audit.log")).content().contains("\"about\":19");
        assertThat(rolling.resolve("audit.log.7")).content().contains("\"about\":12");
    }
}
