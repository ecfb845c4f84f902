package dev.tercet.http;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.sun.net.httpserver.HttpServer;
import dev.tercet.model.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** An OpenID provider on loopback, which redeems any grant with the claims that it was last told. */
final class FakeProvider implements AutoCloseable {
    final String issuer;
    volatile long clockAheadS;
    volatile Map<String, Object> nextClaims = Map.of();

    volatile CompletableFuture<Void> givesKeys = CompletableFuture.completedFuture(null);

    private volatile ECKey key = newKey();
    private final KeyPair edwards = newEdwardsKey();
    private final HttpServer server;

    FakeProvider() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        issuer = "http://127.0.0.1:" + server.getAddress().getPort();
        byte[] encoded = edwards.getPublic().getEncoded();
        Base64URL point = Base64URL.encode(Arrays.copyOfRange(encoded, encoded.length - 32, encoded.length));
        OctetKeyPair published = new OctetKeyPair.Builder(Curve.Ed25519, point).build();
        serve("/keys", () -> {
            givesKeys.join();
            return new JWKSet(List.of(key, published)).toJSONObject();
        });
        serve(
                "/token",
                () -> Map.of(
                        "access_token",
                        "a",
                        "token_type",
                        "Bearer",
                        "refresh_token",
                        "r~r",
                        "id_token",
                        sign(nextClaims)));
        serve(
                "/",
                () -> Map.of(
                        "issuer",
                        issuer,
                        "authorization_endpoint",
                        issuer + "/authorize",
                        "token_endpoint",
                        issuer + "/token",
                        "jwks_uri",
                        issuer + "/keys",
                        "subject_types_supported",
                        List.of("public")));
        server.start();
    }

    void replaceKey() {
        key = newKey();
    }

    private static ECKey newKey() {
        try {
            return new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
    }

    long clockS() {
        return System.currentTimeMillis() / 1_000 + clockAheadS;
    }

    private static KeyPair newEdwardsKey() {
        try {
            return KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private Payload payload(Map<String, Object> claims) {
        Map<String, Object> all = new HashMap<>(Map.of("iss", issuer, "iat", clockS(), "exp", clockS() + 300));
        all.putAll(claims);
        return new Payload(all);
    }

    String signWithEdDsa(JWSHeader header, Map<String, Object> claims) throws GeneralSecurityException {
        byte[] signed = new JWSObject(header, payload(claims)).getSigningInput();
        Signature signature = Signature.getInstance("Ed25519");
        signature.initSign(edwards.getPrivate());
        signature.update(signed);
        return new String(signed, StandardCharsets.US_ASCII) + "." + Base64URL.encode(signature.sign());
    }

    String sign(Map<String, Object> claims) {
        try {
            JWSObject token = new JWSObject(
                    new JWSHeader.Builder(JWSAlgorithm.ES256)
                            .keyID(key.getKeyID())
                            .build(),
                    payload(claims));
            token.sign(new ECDSASigner(key));
            return token.serialize();
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void serve(String path, Supplier<Object> reply) {
        server.createContext(path, exchange -> {
            try (exchange) {
                byte[] json = Json.write(reply.get());
                exchange.getResponseHeaders().set("Content-Type", "application/json");
                exchange.sendResponseHeaders(200, json.length);
                exchange.getResponseBody().write(json);
            }
        });
    }
}
