package dev.tercet.http;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The tokens that this node has accepted in the last hour, so that a metric can warn before one of them expires. */
final class TokensInUse {
    private static final long LATELY_MS = 3_600_000;

    private final Map<Token, Long> lastUsed = new ConcurrentHashMap<>();

    void note(Token token) {
        lastUsed.put(token, System.currentTimeMillis());
    }

    /** In seconds since 1970, or infinite if no such token expires. */
    double firstExpiryS(Role role) {
        lastUsed.values().removeIf(millis -> millis < System.currentTimeMillis() - LATELY_MS);
        return lastUsed.keySet().stream()
                .filter(token -> token.role() == role)
                .flatMap(token -> Stream.ofNullable(token.expires()))
                .mapToDouble(millis -> millis / 1000.0)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }
}
