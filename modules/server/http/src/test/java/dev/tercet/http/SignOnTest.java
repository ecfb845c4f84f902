package dev.tercet.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import dev.tercet.api.Token;
import dev.tercet.model.Json;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Single sign-on with providers that use the freedom which the standard gives them, or take more. */
class SignOnTest extends Served {
    private static final String BACK = "http://127.0.0.1/";
    private static final long HOUR_S = 3_600;

    private FakeProvider provider;

    @BeforeEach
    void useProvider() throws Exception {
        provider = new FakeProvider();
        Files.writeString(folder.resolve(SignInSettings.FILE), """
                {"issuer": "%s", "client_id": "tercet", "roles": {"platform": "operator"}}""".formatted(provider.issuer));
        restartWith(Limits.forHeap(0));
    }

    @AfterEach
    void stopProvider() {
        provider.close();
    }

    @Test
    void onlyAnIdTokenThatWasGivenToThisApplicationIsAccepted() throws IOException {
        assertThat(statusWith(provider.sign(nils(Map.of("azp", "tercet", "typ", "ID")))))
                .isEqualTo(200);
        for (Map<String, ?> foreign : List.<Map<String, ?>>of(
                Map.of("aud", List.of("tercet", "account")),
                Map.of("aud", List.of("tercet", "wiki", "project"), "azp", "wiki"),
                Map.of("aud", List.of("tercet", "project"), "client_id", "tercet"),
                Map.of("aud", List.of("tercet", "account"), "azp", "tercet", "typ", "Bearer"),
                Map.of("aud", List.of("wiki"), "azp", "tercet"),
                Map.of("azp", "wiki"),
                Map.of("client_id", "wiki"),
                Map.of("appid", "wiki"),
                Map.of("cid", "wiki"),
                Map.of("client_id", "tercet", "scope", "openid profile"),
                Map.of("azp", "tercet", "scp", List.of("api.read")),
                Map.of("azp", "tercet", "scope", "api.read", "nonce", "another application's"),
                Map.of("aud", List.of("tercet", "api"), "azp", "tercet", "scope", "api.read"),
                Map.of("aud", List.of("tercet", "api"), "azp", "tercet", "scope", "api.read", "nonce", ownNonce()),
                Map.of("typ", "Bearer"),
                Map.of("token_use", "access"))) {
            assertThat(statusWith(provider.sign(nils(foreign))))
                    .as("%s", foreign)
                    .isEqualTo(401);
        }
    }

    @Test
    void aProviderMayPutTheScopeIntoItsIdTokensButNoAccessTokenRenewsASignIn() throws IOException {
        String scoped = provider.sign(nils(Map.of("scp", "openid")));
        String first = provider.sign(nils(Map.of("scp", "openid", "nonce", ownNonce())));
        String ordinary = provider.sign(nils(Map.of("nonce", ownNonce())));
        String hashed = provider.sign(
                nils(Map.of("aud", List.of("tercet", "project"), "azp", "tercet", "scope", "openid", "at_hash", "x")));

        assertThat(List.of(first, first + "~" + scoped, hashed, ordinary + "~" + scoped, scoped + "~" + ordinary))
                .map(this::statusWith)
                .containsExactly(200, 200, 200, 401, 401);
    }

    /** One address has room for five first checks. */
    @Test
    void aBurstWithOneNewTokenSharesItsFirstCheck() throws IOException {
        restartWith(new Limits(40, 64 << 20, 64, 12, 8, 50_000, 600_000, 200));
        provider.givesKeys = new CompletableFuture<>();
        String request = Wiretap.head("GET /v1/count", provider.sign(nils(Map.of())));
        List<Wiretap> burst = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            burst.add(connect().send(request));
        }
        provider.givesKeys.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);

        for (Wiretap wire : burst) {
            try (wire) {
                assertThat(wire.reply().status()).isEqualTo(200);
            }
        }
    }

    private static String ownNonce() {
        return SignInClaims.nonceAt(Instant.now()).getValue();
    }

    @Test
    void aProviderMayAddAudiencesToThisApplicationsTokens() throws Exception {
        Map<String, ?> audiences = Map.of("aud", List.of("tercet", "project"));
        assertThat(statusWith(provider.sign(nils(Map.of("aud", List.of("project", "tercet"), "azp", "tercet")))))
                .isEqualTo(200);

        Path settings = folder.resolve(SignInSettings.FILE);
        Files.writeString(
                settings,
                Files.readString(settings).replace("\"roles\"", "\"other_audiences\": [\"project\"], \"roles\""));
        restartWith(Limits.forHeap(0));
        assertThat(statusWith(provider.sign(nils(audiences)))).isEqualTo(200);
        for (Map<String, ?> foreign : List.<Map<String, ?>>of(
                Map.of("aud", List.of("project")),
                Map.of("aud", List.of("tercet", "project", "wiki")),
                Map.of("aud", List.of("tercet", "project"), "azp", "project"))) {
            assertThat(statusWith(provider.sign(nils(foreign))))
                    .as("%s", foreign)
                    .isEqualTo(401);
        }
    }

    @Test
    void aTokenThatOnlyPointsToItsGroupsIsRefusedWithThatCause() {
        Map<String, Object> claims = new HashMap<>(nils(Map.of("_claim_names", Map.of("groups", "src1"))));
        claims.remove("groups");
        assertThatThrownBy(() -> Tokens.load(folder).verify(provider.sign(claims)))
                .hasMessageContaining("_claim_names");
    }

    @Test
    void aTokenMayBeSignedWithEdDsa() throws Exception {
        for (JWSAlgorithm name : List.of(JWSAlgorithm.EdDSA, JWSAlgorithm.Ed25519)) {
            assertThat(statusWith(provider.signWithEdDsa(new JWSHeader(name), nils(Map.of()))))
                    .isEqualTo(200);
        }
        JWSHeader header = new JWSHeader(JWSAlgorithm.EdDSA);
        String good = provider.signWithEdDsa(header, nils(Map.of()));
        String other = provider.signWithEdDsa(header, nils(Map.of("sub", "other")));
        for (String bad : List.of(
                other.substring(0, other.lastIndexOf('.')) + good.substring(good.lastIndexOf('.')),
                good.substring(0, good.length() - 8),
                provider.signWithEdDsa(header, nils(Map.of("aud", "wiki"))),
                provider.signWithEdDsa(header, nils(Map.of("exp", provider.clockS() - HOUR_S))),
                provider.signWithEdDsa(
                        new JWSHeader.Builder(header)
                                .type(new JOSEObjectType("at+jwt"))
                                .build(),
                        nils(Map.of())))) {
            assertThat(statusWith(bad)).isEqualTo(401);
        }
    }

    @Test
    void theIdOfASignInTellsApartTwoPeopleWhoGiveTheSameName() throws IOException {
        Tokens tokens = Tokens.load(folder);
        assertThat(tokens.verify(provider.sign(nils(Map.of("sub", "a")))).id()).startsWith("sso-0cc175b9c0f1-");
        assertThat(tokens.verify(provider.sign(nils(Map.of("sub", "b")))).id()).startsWith("sso-92eb5ffee6ae-");
    }

    @Test
    void aSignInIsNotDatedAheadByItsProvidersClock() throws IOException {
        provider.clockAheadS = 45;
        long before = System.currentTimeMillis();
        assertThat(tokenOf(signIn()).mark()).isBetween(before, System.currentTimeMillis());

        String fromElsewhere = provider.sign(nils(Map.of("auth_time", provider.clockS())));
        assertThat(Tokens.load(folder).verify(fromElsewhere).mark()).isLessThan(System.currentTimeMillis());
    }

    @Test
    void aRenewalIsTheSameSignInWhateverItSaysOfItsBeginning() throws IOException {
        JsonNode session = signIn();
        Token first = tokenOf(session);
        for (Map<String, ?> claims : List.<Map<String, ?>>of(
                Map.of(), Map.of("auth_time", provider.clockS() + 30), Map.of("preferred_username", "kari"))) {
            session = renew(session, claims).json().get("session");
            assertThat(tokenOf(session))
                    .usingRecursiveComparison()
                    .ignoringFields("expires")
                    .isEqualTo(first);
            assertThat(statusWith(session.get("token").asText())).isEqualTo(200);
        }
        assertThat(renew(session, Map.of("sub", "2")).status()).isEqualTo(401);
        assertThat(renew(session, Map.of("groups", List.of())).status()).isEqualTo(403);
    }

    @Test
    void aTokenWithHundredsOfGroupsStillFitsIntoARequestWhenItIsRenewed() throws IOException {
        Map<String, ?> large =
                Map.of("groups", List.of("platform", "g".repeat(14_000)), "auth_time", provider.clockS());
        provider.nextClaims = nils(large);
        JsonNode session = step(Map.of("refresh_token", provider.sign(nils(large)) + "~r"))
                .json()
                .get("session");
        assertThat(statusWith(session.get("token").asText())).isEqualTo(200);
    }

    @Test
    void aSignInOutlivesItsKeyWhereItIsKnownAndIsElsewhereToldToBeginAgain() throws Exception {
        JsonNode session = signIn();
        provider.replaceKey();
        assertThat(statusWith(
                        renew(session, Map.of()).json().at("/session/token").asText()))
                .isEqualTo(200);

        restartWith(Limits.forHeap(0));
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(renew(session, Map.of()).status()).isEqualTo(401);
        }
        assertThat(statusWith(signIn().get("token").asText())).isEqualTo(200);
    }

    @Test
    void aRevokedSignInIsNotRenewed() throws IOException {
        JsonNode session = signIn();
        cluster.revoked.add(tokenOf(session).id());
        assertThat(renew(session, Map.of()).status()).isEqualTo(401);
    }

    @Test
    void aSignInLastsTwelveHours() throws IOException {
        assertThat(statusWith(issuedHoursAgo(11) + "~" + provider.sign(nils(Map.of()))))
                .isEqualTo(200);
        assertThat(statusWith(issuedHoursAgo(12) + "~" + provider.sign(nils(Map.of()))))
                .isEqualTo(401);
        assertThat(statusWith(issuedHoursAgo(1))).isEqualTo(401);
        assertThat(statusWith(provider.sign(nils(Map.of("auth_time", provider.clockS() - 13 * HOUR_S)))))
                .isEqualTo(401);
    }

    @Test
    void aNameIsRevokedAsItIsSpelt() throws IOException {
        String name = Tokens.load(folder)
                .verify(provider.sign(nils(Map.of("preferred_username", "bjørn.ås"))))
                .name();
        for (String spelt : List.of("bjørn.ås", "bjørn.a\u030as", name)) {
            cluster.revoked.clear();
            assertThat(revoke(spelt)).isEqualTo(200);
            assertThat(cluster.revoked).containsExactly(name);
        }
        assertThat(revoke("bj" + Character.toString(0xFFFD) + "rn")).isEqualTo(400);
        assertThat(revoke("n".repeat(65))).isEqualTo(400);
    }

    @Test
    void aSignInCannotRevokeOlderTokens() throws IOException {
        assertThat(call("POST /v1/tokens/revoke-older", signIn().get("token").asText())
                        .field("detail"))
                .contains("token create");
        assertThat(cluster.revokedBefore).isEmpty();
    }

    private static Map<String, Object> nils(Map<String, ?> more) {
        Map<String, Object> claims = new HashMap<>(
                Map.of("sub", "1", "aud", "tercet", "preferred_username", "nils", "groups", List.of("platform")));
        claims.putAll(more);
        return claims;
    }

    private String issuedHoursAgo(int hours) {
        long then = provider.clockS() - hours * HOUR_S;
        return provider.sign(nils(Map.of("iat", then, "auth_time", then, "exp", then + 300)));
    }

    private JsonNode signIn() throws IOException {
        JsonNode departure = step(Map.of("redirect_uri", BACK)).json().get("departure");
        String nonce = departure.get("nonce").asText();
        provider.nextClaims = nils(Map.of("nonce", nonce, "auth_time", provider.clockS()));
        return step(Map.of("redirect_uri", BACK, "code", "c", "nonce", nonce, "verifier", departure.get("verifier")))
                .json()
                .get("session");
    }

    private Wiretap.Reply renew(JsonNode session, Map<String, ?> claims) throws IOException {
        provider.nextClaims = nils(claims);
        return step(Map.of("refresh_token", session.get("refresh_token")));
    }

    private Wiretap.Reply step(Map<String, ?> fields) throws IOException {
        return post("/v1/sign-in", "application/json", new String(Json.write(fields), UTF_8));
    }

    /** As a node sees it that took no part in the sign-in. */
    private Token tokenOf(JsonNode session) throws IOException {
        return Tokens.load(folder).verify(session.get("token").asText());
    }

    private int statusWith(String bearer) throws IOException {
        return call("GET /v1/count", bearer).status();
    }

    private int revoke(String name) throws IOException {
        return call("POST /v1/tokens/" + URLEncoder.encode(name, UTF_8) + "/revoke?unlisted=true", operator)
                .status();
    }
}
