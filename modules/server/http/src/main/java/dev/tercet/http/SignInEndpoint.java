package dev.tercet.http;

import dev.tercet.api.Role;
import dev.tercet.model.Json;
import java.io.IOException;
import java.net.URI;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The console's steps of single sign-on. The fields of a request say which step it is. */
record SignInEndpoint(Gate gate) {
    private static final int MAX_BYTES = 32 << 10;

    private record Step(
            @Nullable URI redirectUri,
            boolean again,
            @Nullable String code,
            @Nullable String nonce,
            @Nullable String verifier,
            @Nullable String refreshToken) {}

    private record Reply(
            boolean enabled,
            IdentityProvider.@Nullable Departure departure,
            IdentityProvider.@Nullable Session session) {}

    Route route() {
        return Route.open("POST", "/v1/sign-in", this::serve).reading(MAX_BYTES);
    }

    private void serve(Exchange exchange) throws IOException {
        IdentityProvider provider = gate.provider();
        byte[] json = provider == null ? new byte[0] : exchange.json();
        exchange.reply(
                provider == null || json.length == 0
                        ? new Reply(provider != null, null, null)
                        : gate.beforeSignIn(exchange, () -> take(provider, json)));
    }

    private Reply take(IdentityProvider provider, byte[] json) {
        try {
            Step step = Json.MAPPER.readValue(json, Step.class);
            if (step != null && step.refreshToken != null) {
                return admit(provider, provider.renew(step.refreshToken));
            } else if (step == null || step.redirectUri == null) {
                throw Parameters.bad("redirect_uri is missing");
            } else if (step.code == null) {
                return new Reply(true, provider.begin(step.redirectUri, step.again), null);
            } else if (step.nonce == null || step.verifier == null) {
                throw Parameters.bad("a code needs the nonce and the verifier of its departure");
            }
            return admit(provider, provider.finish(step.redirectUri, step.code, step.nonce, step.verifier));
        } catch (IOException | IllegalArgumentException malformed) {
            throw Parameters.bad("the body is not a step of a sign-in, as /openapi.json describes them");
        }
    }

    /** A revoked sign-in gets no new ID token, which by itself might pass for a later sign-in's. */
    private Reply admit(IdentityProvider provider, IdentityProvider.Session session) {
        gate.authorize(provider.verify(session.token()), Set.of(Role.ANALYST));
        return new Reply(true, null, session);
    }
}
