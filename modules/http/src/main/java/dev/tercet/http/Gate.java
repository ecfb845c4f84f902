package dev.tercet.http;

import dev.tercet.api.Operations;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Set;

/** Decides who is calling, and whether they may. */
final class Gate {
    /** Who everybody is on a node that has no token key. */
    static final Tokens.Holder ANYONE = new Tokens.Holder("none", "anyone", Role.OPERATOR);

    private static final String SCHEME = "Bearer ";

    private final Tokens tokens;
    private final Operations operations;

    /** @param tokens null to let everybody in */
    Gate(Tokens tokens, Operations operations) {
        this.tokens = tokens;
        this.operations = operations;
    }

    Tokens.Holder check(Exchange exchange, Set<Role> roles) {
        if (tokens == null || roles == null) {
            return ANYONE;
        }
        String credentials = exchange.header("Authorization");
        if (credentials == null || !credentials.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new TercetException(ErrorCode.UNAUTHENTICATED, "send a token as Authorization: Bearer TOKEN");
        }
        Tokens.Holder holder =
                tokens.verify(credentials.substring(SCHEME.length()).strip());
        if (operations.isRevoked(holder.id())) {
            throw new TercetException(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
        }
        if (holder.role() != Role.OPERATOR && !roles.contains(holder.role())) {
            throw new TercetException(
                    ErrorCode.FORBIDDEN,
                    "a token with the role " + holder.role().id() + " may not do this");
        }
        return holder;
    }
}
