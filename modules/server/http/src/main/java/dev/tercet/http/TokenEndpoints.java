package dev.tercet.http;

import dev.tercet.api.Operations;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster's list of tokens, and their revocation. */
final class TokenEndpoints {
    private static final Logger LOG = LoggerFactory.getLogger(TokenEndpoints.class);

    /** What a decoder puts in place of bytes that it cannot read. */
    private static final int LOST_LETTER = 0xFFFD;

    private record Revoked(String id, boolean revoked, List<Token> tokens) {}

    private final Operations operations;
    private final Gate gate;
    private final AuditLog audit;
    private final Quota registrations;

    TokenEndpoints(Operations operations, Gate gate, AuditLog audit, Metrics metrics) {
        this.gate = gate;
        this.operations = operations;
        this.audit = audit;
        this.registrations = metrics.quota("registrations", 8);
    }

    List<Route> routes() {
        return List.of(
                Route.get("/v1/tokens", exchange -> exchange.reply(Map.of("tokens", operations.tokens()))),
                Route.open("/v1/tokens/mark", this::mark),
                Route.post("/v1/tokens/register", this::register, Role.values()),
                Route.post("/v1/tokens/revoke-older", this::revokeOlder).taking("key_replaced", OperatorEndpoints.SEEN),
                Route.post("/v1/tokens/{id}/revoke", this::revoke).taking("unlisted", OperatorEndpoints.SEEN));
    }

    /** A revoked token may ask this too. They are no secret, since only the token key can put them into a token. */
    private void mark(Exchange exchange) throws IOException {
        exchange.identify(gate.identify(exchange));
        exchange.reply(new Operations.Marks(operations.markOf(exchange.token().name()), operations.issue()));
    }

    /** A token can list only itself, so nothing gets on the list that the issuer did not sign. */
    private void register(Exchange exchange) throws IOException {
        if (exchange.token().comesFromSignIn()) {
            throw Parameters.bad("sign-ins are not listed");
        }
        try (Quota.Share _ = registrations.take(exchange.token().id(), 1)) {
            audit.recordWithinQuota(
                    exchange.token(),
                    exchange.client(),
                    "register",
                    exchange.token().role());
            operations.register(exchange.token());
        }
        exchange.reply(exchange.token());
    }

    private void revokeOlder(Exchange exchange) throws IOException {
        Token own = exchange.token();
        if (own.comesFromSignIn()) {
            throw Parameters.bad("nothing is revoked: a sign-in may be hours old, and would spare every token since;"
                    + " make an operator's token with `tercet token create`, and give the command with that");
        }
        boolean keyReplaced = exchange.parameters().flag("key_replaced");
        audit.record(own, exchange.client(), "revoke-older", own.id());
        LOG.info("{} asks to revoke every token that is older than {}", own.name(), own.id());
        exchange.reply(Map.of(
                "tokens",
                operations.havingSeen(OperatorEndpoints.seenVersion(exchange)).revokeOlder(own, keyReplaced)));
    }

    private void revoke(Exchange exchange) throws IOException {
        String idOrName = idOrName(exchange.parameters().name("id"));
        boolean unlisted = exchange.parameters().flag("unlisted");
        audit.record(exchange.token(), exchange.client(), "revoke", idOrName);
        LOG.info("{} asks to revoke: {}", exchange.token().name(), idOrName);
        exchange.reply(new Revoked(
                idOrName,
                true,
                operations.havingSeen(OperatorEndpoints.seenVersion(exchange)).revoke(idOrName, unlisted)));
    }

    /** Fails for a text that no token can have, since revoking it would seem to work and end nothing. */
    private static String idOrName(String spelt) {
        String written = SignInClaims.nameFor(spelt.strip());
        if (spelt.indexOf(LOST_LETTER) >= 0) {
            throw Parameters.bad(
                    "nothing is revoked: a letter of " + spelt + " was lost on the way; use a UTF-8 locale");
        } else if (!TokenIssuer.NAME.matcher(written).matches()) {
            throw Parameters.bad("nothing is revoked: no token can have the name or id " + spelt);
        }
        return written;
    }
}
