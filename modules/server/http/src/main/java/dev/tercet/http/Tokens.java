package dev.tercet.http;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTVerifier;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.interfaces.DecodedJWT;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.interfaces.ECPublicKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Verifies bearer tokens, which are JWTs signed by a {@link TokenIssuer}. A node holds only the public key, so it
 * cannot make a token. It needs no other node to check one, so analysts at a site that is cut off can still sign in.
 */
public final class Tokens {
    public static final String PUBLIC_KEY_FILE = "token.pub";
    static final String ISSUER = "tercet";
    private static final int MAX_CACHED = 10_000;

    private final JWTVerifier verifier;
    /** A signature takes about half a millisecond to check, so each is checked once. */
    private final Map<String, Token> verified = new ConcurrentHashMap<>();
    /** Signatures are checked one at a time, so a flood of forged tokens costs the node one core at most. */
    private final Lock verifying = new ReentrantLock(true);

    private Tokens(ECPublicKey key) {
        // The caller checks the expiry on every request, so the library is told to let it pass.
        verifier = JWT.require(Algorithm.ECDSA256(key, null))
                .withIssuer(ISSUER)
                .acceptExpiresAt(Integer.MAX_VALUE)
                .build();
    }

    /** Reads the public key in a secrets folder. */
    public static Tokens load(Path secrets) throws IOException {
        return new Tokens(TokenKeys.readPublic(secrets.resolve(PUBLIC_KEY_FILE)));
    }

    /** Whether {@link #verify} will return without checking a signature. */
    boolean isVerified(String bearer) {
        return verified.containsKey(bearer);
    }

    /** Fails with UNAUTHENTICATED unless the issuer signed it. It may still be expired or revoked. */
    public Token verify(String bearer) {
        Token known = verified.get(bearer);
        if (known != null) {
            return known;
        }
        verifying.lock();
        try {
            if (verified.size() >= MAX_CACHED) {
                verified.clear();
            }
            return verified.computeIfAbsent(bearer, this::checkSignature);
        } finally {
            verifying.unlock();
        }
    }

    private Token checkSignature(String bearer) {
        try {
            DecodedJWT jwt = verifier.verify(bearer);
            return new Token(
                    jwt.getId(),
                    jwt.getSubject(),
                    Role.valueOf(jwt.getClaim("role").asString()),
                    jwt.getClaim("issued_ms").asLong(),
                    jwt.getExpiresAt() == null
                            ? null
                            : jwt.getExpiresAtAsInstant().toEpochMilli(),
                    jwt.getClaim("records_per_day").asLong(),
                    jwt.getClaim("mark").asLong());
        } catch (RuntimeException e) {
            // Not only the library's own exception: a header that is JSON null makes it throw a NullPointerException.
            throw new TercetException(ErrorCode.UNAUTHENTICATED, "the token is not one of this cluster's");
        }
    }
}
