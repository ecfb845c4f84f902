package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import dev.tercet.api.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccessTest extends Served {
    @Test
    void refusesTokensThatAreMissingForeignUnsignedOrExpired() throws IOException {
        String foreign = TokenIssuer.loadOrCreate(folder.resolve("other"))
                .issue("eve", Role.OPERATOR)
                .token();
        String expired = issuer.issue("kari", Role.OPERATOR, Instant.now().minusSeconds(5), null)
                .token();
        String zeroSignature = operator.substring(0, operator.lastIndexOf('.') + 1) + "A".repeat(86);
        for (String token : Arrays.asList(
                null, "", "a.b.c", "bnVsbA.bnVsbA.", foreign, forged(Algorithm.none()), zeroSignature, expired)) {
            Wiretap.Reply reply = call("GET /v1/count", token);
            assertThat(reply.verdict()).as(token).isEqualTo("401 unauthenticated");
            assertThat(reply.headers()).containsKey("WWW-Authenticate");
        }
        String valid = issuer.issue("kari", Role.ANALYST, Instant.now().plusSeconds(600), null)
                .token();
        assertThat(call("GET /v1/count", valid).status()).isEqualTo(200);
    }

    @Test
    void whatANodeHoldsCannotSignAToken() throws IOException {
        Path publicKey = folder.resolve(Tokens.PUBLIC_KEY_FILE);
        assertThat(publicKey).content().doesNotContain("PRIVATE");
        for (byte[] key : List.of(
                Files.readAllBytes(publicKey), TokenKeys.readPublic(publicKey).getEncoded())) {
            assertThat(call("GET /v1/count", forged(Algorithm.HMAC256(key))).status())
                    .isEqualTo(401);
        }
    }

    @Test
    void aTokenThatWasAcceptedStillExpires() throws Exception {
        TokenIssuer.Issued issued =
                issuer.issue("ola", Role.ANALYST, Instant.now().plusSeconds(2), null);
        call("GET /v1/count", issued.token());
        while (System.currentTimeMillis() <= issued.claims().expires()) {
            Thread.sleep(50);
        }
        assertThat(call("GET /v1/count", issued.token()).field("detail")).contains("expired");
    }

    @Test
    void aTokenIsListedOnceUsedAndStopsWorkingOnceRevoked() throws Exception {
        TokenIssuer.Issued issued =
                issuer.issue("ola", Role.INGEST, Instant.now().plusSeconds(600), 5L);
        assertThat(call("GET /v1/status", issued.token()).status()).isEqualTo(200);
        for (int tries = 0; !cluster.listed.contains(issued.claims()); tries++) {
            assertThat(tries).isLessThan(3_000);
            Thread.sleep(10);
        }
        assertThat(get("/v1/tokens").text()).contains("\"ola\"").doesNotContain(issued.token());
        assertThat(call("POST /v1/tokens/" + issued.claims().id() + "/revoke", operator)
                        .status())
                .isEqualTo(200);
        assertThat(call("GET /v1/status", issued.token()).verdict()).isEqualTo("401 unauthenticated");
    }

    @Test
    void aMetricHasTheFirstExpiryOfTheTokensInUse() throws IOException {
        for (long expiryS : List.of(4_100_000_000L, 4_000_000_000L)) {
            call(
                    "GET /v1/status",
                    issuer.issue("switch", Role.INGEST, Instant.ofEpochSecond(expiryS), null)
                            .token());
        }
        assertThat(metric("tercet_token_expiry_timestamp_seconds{role=\"ingest\"}"))
                .isEqualTo(4e9);
    }

    @Test
    void onlyAnOperatorRevokesTheOlderTokens() throws IOException {
        String analyst = issuer.issue("kari", Role.ANALYST).token();
        assertThat(call("POST /v1/tokens/revoke-older", analyst).status()).isEqualTo(403);
        String nils = issuer.issue("nils", Role.OPERATOR).token();
        assertThat(call("POST /v1/tokens/revoke-older", nils).status()).isEqualTo(200);
        assertThat(cluster.revokedBefore).containsExactly("nils");
        assertThat(call("POST /v1/tokens/revoke-older?key_replaced=true", nils).status())
                .isEqualTo(200);
        assertThat(cluster.revokedBefore).endsWith("nils with a new key");
    }

    @Test
    void onlyATokenThatIsNewToTheNodeNeedsRoomAmongTheAnonymous() throws IOException {
        Limits noRoom = new Limits(4, 64 << 20, 16, 12, 8, 50_000, 600_000, 200);
        Tokens tokens = Tokens.load(folder);
        tokens.verify(operator);
        try (ApiServer crowded = ApiServer.start(
                        new ApiServer.Options("127.0.0.1", 0, null, tokens, folder.resolve("audit"), noRoom),
                        new Backend(cluster, cluster, cluster, cluster.alerts, cluster.privacy));
                Wiretap wire = new Wiretap(crowded.port())) {
            for (String request :
                    List.of(Wiretap.head("GET /v1/count", "forged"), Wiretap.head("GET /metrics", null))) {
                assertThat(wire.send(request).reply().verdict()).isEqualTo("503 overloaded");
            }
            assertThat(wire.send(Wiretap.head("GET /v1/count", operator))
                            .reply()
                            .status())
                    .isEqualTo(200);
        }
    }

    @Test
    void aNameCannotLeaveTheAuditFolderOrPassAsAnonymous() {
        for (String name : List.of("../kari", "..", "_anonymous", "kari\n", "")) {
            assertThatThrownBy(() -> issuer.issue(name, Role.ANALYST)).hasMessageContaining("a name is");
        }
    }

    private static String forged(Algorithm algorithm) {
        return JWT.create()
                .withIssuer("tercet")
                .withJWTId("1")
                .withSubject("kari")
                .withClaim("role", "OPERATOR")
                .withClaim("issued_ms", 1)
                .sign(algorithm);
    }
}
