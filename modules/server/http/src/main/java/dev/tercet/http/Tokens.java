package dev.tercet.http;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.interfaces.DecodedJWT;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.interfaces.ECPublicKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Verifies bearer tokens, which are JWTs signed by a {@link TokenIssuer}. A node holds only the public key, so it
 * cannot make a token. It needs no other node to check one, so analysts at a site that is cut off can still sign in.
 */
public final class Tokens {
    public static final String PUBLIC_KEY_FILE = "token.pub";
    static final String ISSUER = "tercet";
    private static final int MAX_CACHED = 10_000;

    /** @param verified a signature takes about half a millisecond to check, so each is checked once */
    private record Keys(List<ECPublicKey> all, Map<String, Token> verified) {}

    private final Path secrets;
    /** Signatures are checked one at a time, so a flood of forged tokens costs the node one core at most. */
    private final Lock verifying = new ReentrantLock(true);

    private volatile Keys keys = new Keys(List.of(), Map.of());
    private volatile @Nullable IdentityProvider provider;
    private Optional<SignInSettings> signIn = Optional.empty();

    private Tokens(Path secrets) {
        this.secrets = secrets;
    }

    /** Reads the public keys in a secrets folder, and its settings for single sign-on if it has any. */
    public static Tokens load(Path secrets) throws IOException {
        Tokens tokens = new Tokens(secrets);
        tokens.reload();
        return tokens;
    }

    /** Reads the folder again. The tokens of a key that has gone are refused from then on. */
    public synchronized void reload() throws IOException {
        List<ECPublicKey> found = TokenKeys.readAllPublic(secrets.resolve(PUBLIC_KEY_FILE));
        if (!found.equals(keys.all)) {
            keys = new Keys(found, new ConcurrentHashMap<>());
        }
        Optional<SignInSettings> settings = SignInSettings.read(secrets);
        if (!settings.equals(signIn)) {
            provider = settings.map(IdentityProvider::new).orElse(null);
            signIn = settings;
        }
    }

    @Nullable
    IdentityProvider provider() {
        return provider;
    }

    /** Whether {@link #verify} will return without checking a signature. */
    boolean isVerified(String bearer) {
        IdentityProvider company = provider;
        return keys.verified.containsKey(bearer) || (company != null && company.isVerified(bearer));
    }

    /** Fails with UNAUTHENTICATED unless an issuer or the provider signed it. It may still be expired or revoked. */
    public Token verify(String bearer) {
        Keys present = keys;
        Token known = present.verified.get(bearer);
        if (known != null) {
            return known;
        }
        IdentityProvider company = provider;
        if (company != null && company.isNamedIn(bearer)) {
            return company.verify(bearer);
        }
        verifying.lock();
        try {
            if (present.verified.size() >= MAX_CACHED) {
                present.verified.clear();
            }
            return present.verified.computeIfAbsent(
                    bearer,
                    _ -> present.all.stream()
                            .flatMap(key -> signedWith(key, bearer).stream())
                            .findFirst()
                            .orElseThrow(() -> new TercetException(
                                    ErrorCode.UNAUTHENTICATED, "the token is not one of this cluster's")));
        } finally {
            verifying.unlock();
        }
    }

    private static Optional<Token> signedWith(ECPublicKey key, String bearer) {
        try {
            // The caller checks the expiry on every request, so the library is told to let it pass.
            DecodedJWT jwt = JWT.require(Algorithm.ECDSA256(key, null))
                    .withIssuer(ISSUER)
                    .acceptExpiresAt(Integer.MAX_VALUE)
                    .build()
                    .verify(bearer);
            return Optional.of(new Token(
                    jwt.getId(),
                    jwt.getSubject(),
                    Role.valueOf(jwt.getClaim("role").asString()),
                    jwt.getClaim("issued_ms").asLong(),
                    jwt.getExpiresAt() == null
                            ? null
                            : jwt.getExpiresAtAsInstant().toEpochMilli(),
                    jwt.getClaim("records_per_day").asLong(),
                    jwt.getClaim("mark").asLong(),
                    jwt.getClaim("issues").asList(String.class),
                    Boolean.TRUE.equals(jwt.getClaim("checks_erasures").asBoolean())));
        } catch (RuntimeException e) {
            // Not only the library's own exception: a header that is JSON null makes it throw a NullPointerException.
            return Optional.empty();
        }
    }
}
