package dev.tercet.http;

import dev.tercet.api.Operations;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides who is calling, and whether they may. */
final class Gate {
    /** Who everybody is on a node that was given no secrets. */
    static final Token ANYONE = new Token("none", "anyone", Role.OPERATOR, 0, null, null);

    private static final String SCHEME = "Bearer ";

    private record FirstCheck(Exchange checker, Quota.Share place, CompletableFuture<Token> result) {}

    private final @Nullable Tokens tokens;
    private final Operations operations;
    private final Executor background;
    private final Quota anonymous;
    private final Map<String, FirstCheck> firstChecks = new ConcurrentHashMap<>();
    private final TokensInUse inUse = new TokensInUse();
    /** The ids of the tokens that this node has added to the cluster's list, or is adding. */
    private final Set<String> listed = ConcurrentHashMap.newKeySet();

    /**
     * @param tokens null to let everybody in
     * @param anonymous see {@link #beforeSignIn}
     */
    Gate(@Nullable Tokens tokens, Operations operations, Executor background, Quota anonymous) {
        this.tokens = tokens;
        this.operations = operations;
        this.background = background;
        this.anonymous = anonymous;
    }

    TokensInUse inUse() {
        return inUse;
    }

    @Nullable
    IdentityProvider provider() {
        return tokens == null ? null : tokens.provider();
    }

    /** Fails with UNAUTHENTICATED unless the request has a token with a good signature. */
    Token identify(Exchange exchange) {
        if (tokens == null) {
            return ANYONE;
        }
        String credentials = exchange.header("Authorization");
        if (credentials == null || !credentials.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new TercetException(ErrorCode.UNAUTHENTICATED, "send a token as Authorization: Bearer TOKEN");
        }
        String bearer = credentials.substring(SCHEME.length()).strip();
        return tokens.isVerified(bearer) ? tokens.verify(bearer) : checkFirst(exchange, bearer, tokens);
    }

    /** A burst of requests with one new token shares one check, and so takes one place among the anonymous. */
    private Token checkFirst(Exchange exchange, String bearer, Tokens keys) {
        FirstCheck check = firstChecks.computeIfAbsent(
                bearer, _ -> new FirstCheck(exchange, placeFor(exchange), new CompletableFuture<>()));
        if (check.checker == exchange) {
            try (Quota.Share _ = check.place) {
                check.result.completeAsync(() -> keys.verify(bearer), Runnable::run);
            } finally {
                firstChecks.remove(bearer);
            }
        }
        try {
            return check.result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    /**
     * Does costly work for a caller who is not known, within a quota for the caller's address. Such work is done one
     * request at a time, and without the quota a flood would leave ever more threads waiting.
     */
    <T> T beforeSignIn(Exchange exchange, Supplier<T> work) {
        try (Quota.Share _ = placeFor(exchange)) {
            return work.get();
        }
    }

    private Quota.Share placeFor(Exchange exchange) {
        try {
            return anonymous.take(exchange.client(), 1);
        } catch (TercetException full) {
            throw new TercetException(ErrorCode.OVERLOADED, full.getMessage());
        }
    }

    /** Fails with UNAUTHENTICATED if the token has expired or is revoked, and with FORBIDDEN for the wrong role. */
    void authorize(Token token, Set<Role> roles) {
        if (tokens == null) {
            return;
        }
        if (token.expires() != null && token.expires() <= System.currentTimeMillis()) {
            throw new TercetException(
                    ErrorCode.UNAUTHENTICATED, "the token expired at " + Instant.ofEpochMilli(token.expires()));
        }
        if (operations.isRevoked(token)) {
            throw new TercetException(
                    ErrorCode.UNAUTHENTICATED,
                    token.comesFromSignIn()
                            ? "the sign-in has been revoked, or it is from before the cluster was restored"
                            : "the token or its name has been revoked, or its secrets folder had not heard of this"
                                    + " cluster's last restore or `revoke-older`;"
                                    + " an operator gets a new one by naming this cluster to `tercet token create`");
        }
        if (!token.comesFromSignIn()) {
            inUse.note(token);
            if (listed.add(token.id())) {
                background.execute(() -> list(token));
            }
        }
        if (token.role() != Role.OPERATOR && !roles.contains(token.role())) {
            throw new TercetException(
                    ErrorCode.FORBIDDEN, "a token with the role " + token.role().id() + " may not do this");
        }
    }

    /** A token can be signed while the cluster is out of reach, so its first use puts it on the list too. */
    private void list(Token token) {
        try {
            operations.register(token);
        } catch (TercetException noQuorum) {
            listed.remove(token.id());
        }
    }
}
