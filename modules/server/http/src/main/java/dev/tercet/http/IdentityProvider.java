package dev.tercet.http;

import static dev.tercet.http.SignInClaims.refused;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The company's OpenID Connect provider. A node cannot sign tokens, so the provider's ID token is itself the bearer
 * token. The browser keeps the whole state of a sign-in, and any node can serve any step (journal/single-sign-on.md).
 *
 * <p>Only a sign-in's first ID token says when it began. So that token is put before the refresh token, and before each
 * renewed ID token.
 */
final class IdentityProvider {
    /** It may be in a bearer token, and is in no JWT. */
    private static final char SEPARATOR = '~';

    /** A longer pair would leave a request's head no room for a query, so the latest token then stands alone. */
    private static final int MAX_CHAIN_LENGTH = 12 << 10;

    private static final int TIMEOUT_MS = 5_000;
    private static final int MAX_KEY_BYTES = 1 << 20;
    private static final int MAX_CACHED = 10_000;

    /** The browser goes to the URL, and keeps the rest until it is back. */
    record Departure(String url, String state, String nonce, String verifier) {}

    record Session(
            String token,
            String name,
            long expiresInMs,
            @Nullable String refreshToken) {}

    private record Discovered(OIDCProviderMetadata metadata, IdTokenCheck check) {}

    /** A sign-in's first ID token, and the token that follows it. A lone token is both. */
    private record Chain(String first, String latest) {
        static Chain of(String text) {
            int separator = text.indexOf(SEPARATOR);
            return new Chain(separator < 0 ? text : text.substring(0, separator), text.substring(separator + 1));
        }

        String text() {
            return first.equals(latest) ? first : first + SEPARATOR + latest;
        }
    }

    private final SignInSettings settings;
    private final ClientID client;
    private final Map<String, Token> verified = new ConcurrentHashMap<>();
    /** A sign-in's first token stays good here if its key is later withdrawn. */
    private final Map<String, IDTokenClaimsSet> firsts = new ConcurrentHashMap<>();

    private volatile @Nullable Discovered discovered;

    IdentityProvider(SignInSettings settings) {
        this.settings = settings;
        this.client = new ClientID(settings.clientId());
    }

    /** @param again makes the user sign in anew, even if the provider remembers them */
    Departure begin(URI redirect, boolean again) {
        State state = new State();
        Nonce nonce = SignInClaims.nonceAt(Instant.now());
        CodeVerifier verifier = new CodeVerifier();
        URI url = new AuthenticationRequest.Builder(
                        ResponseType.CODE, Scope.parse("openid " + settings.scope()), client, redirect)
                .endpointURI(discover().metadata.getAuthorizationEndpointURI())
                .state(state)
                .nonce(nonce)
                .maxAge((int) SignInClaims.LONGEST_SESSION.toSeconds())
                .prompt(again ? new Prompt(Prompt.Type.LOGIN) : null)
                .codeChallenge(verifier, CodeChallengeMethod.S256)
                .build()
                .toURI();
        return new Departure(url.toString(), state.getValue(), nonce.getValue(), verifier.getValue());
    }

    Session finish(URI redirect, String code, String nonce, String verifier) {
        return redeem(
                new AuthorizationCodeGrant(new AuthorizationCode(code), redirect, new CodeVerifier(verifier)),
                new Nonce(nonce),
                null);
    }

    Session renew(String refreshToken) {
        Chain chain = Chain.of(refreshToken);
        return redeem(new RefreshTokenGrant(new RefreshToken(chain.latest)), null, chain.first);
    }

    /** Whether it claims to be from this provider. Nothing is checked. */
    boolean isNamedIn(String bearer) {
        try {
            return isVerified(bearer)
                    || settings.issuer()
                            .equals(SignedJWT.parse(Chain.of(bearer).latest)
                                    .getJWTClaimsSet()
                                    .getIssuer());
        } catch (ParseException | RuntimeException malformed) {
            return false;
        }
    }

    boolean isVerified(String bearer) {
        return verified.containsKey(bearer);
    }

    /** Fails with UNAUTHENTICATED, with FORBIDDEN if no group has a role, and with NOT_READY if the keys are out of reach. */
    Token verify(String bearer) {
        Token known = verified.get(bearer);
        return known != null ? known : validate(bearer, null);
    }

    private Token validate(String bearer, @Nullable Nonce nonce) {
        try {
            Chain chain = Chain.of(bearer);
            IDTokenClaimsSet latest = discover().check.claimsOf(chain.latest, null, SignInClaims.CLOCK_SKEW);
            IDTokenClaimsSet known = nonce == null ? firsts.get(chain.first) : null;
            IDTokenClaimsSet first = known != null ? known : validateFirst(chain.first, nonce);
            Token token = new SignInClaims(settings).tokenOf(first, latest);
            if (verified.size() >= MAX_CACHED) {
                verified.clear();
                firsts.clear();
            }
            firsts.put(chain.first, first);
            verified.put(bearer, token);
            return token;
        } catch (KeySourceException e) {
            throw unreachable(e);
        } catch (BadJOSEException | JOSEException | ParseException e) {
            throw refused("the sign-in is not valid: " + e.getMessage());
        }
    }

    /** The keys at hand have verified a later token, so one that they lack has been withdrawn, and waiting will not help. */
    private IDTokenClaimsSet validateFirst(String first, @Nullable Nonce nonce)
            throws BadJOSEException, JOSEException, ParseException {
        try {
            // It may have expired within the longest session.
            return discover().check.claimsOf(first, nonce, SignInClaims.LONGEST_SESSION);
        } catch (RateLimitReachedException e) {
            throw refused("the provider has withdrawn the key of this sign-in, so sign in again");
        }
    }

    /** @param first the sign-in's first ID token, or null if this grant is for that one */
    private Session redeem(AuthorizationGrant grant, @Nullable Nonce nonce, @Nullable String first) {
        URI endpoint = discover().metadata.getTokenEndpointURI();
        String secret = settings.clientSecret();
        HTTPRequest request = (secret == null
                        ? new TokenRequest.Builder(endpoint, client, grant)
                        : new TokenRequest.Builder(endpoint, new ClientSecretBasic(client, new Secret(secret)), grant))
                .build()
                .toHTTPRequest();
        request.setConnectTimeout(TIMEOUT_MS);
        request.setReadTimeout(TIMEOUT_MS);
        OIDCTokens tokens = tokensFrom(request);
        String latest = tokens.getIDTokenString();
        if (latest == null) {
            throw refused("the sign-in provider gave no ID token");
        }
        Chain chain = new Chain(Objects.requireNonNullElse(first, latest), latest);
        Token token = validate(chain.text(), nonce);
        return new Session(
                chain.text().length() <= MAX_CHAIN_LENGTH ? chain.text() : latest,
                token.name(),
                Objects.requireNonNull(token.expires()) - System.currentTimeMillis(),
                tokens.getRefreshToken() == null
                        ? null
                        : new Chain(chain.first, tokens.getRefreshToken().getValue()).text());
    }

    private OIDCTokens tokensFrom(HTTPRequest request) {
        try {
            HTTPResponse reply = request.send();
            reply.ensureStatusCode(200, 400, 401, 403);
            TokenResponse response = OIDCTokenResponseParser.parse(reply);
            if (!response.indicatesSuccess()) {
                throw refused("the sign-in provider says "
                        + response.toErrorResponse().getErrorObject().getCode());
            }
            return response.toSuccessResponse().getTokens().toOIDCTokens();
        } catch (IOException | GeneralException e) {
            throw unreachable(e);
        }
    }

    /** Not at the start, since a node must start while the provider is down. */
    private Discovered discover() {
        Discovered known = discovered;
        if (known != null) {
            return known;
        }
        try {
            Issuer issuer = new Issuer(settings.issuer());
            OIDCProviderMetadata metadata = OIDCProviderMetadata.resolve(issuer, TIMEOUT_MS, TIMEOUT_MS);
            var keys = JWKSourceBuilder.create(
                            metadata.getJWKSetURI().toURL(),
                            new DefaultResourceRetriever(TIMEOUT_MS, TIMEOUT_MS, MAX_KEY_BYTES))
                    .refreshAheadCache(false)
                    .outageTolerant(SignInClaims.LONGEST_LIFE.toMillis())
                    .build();
            known = new Discovered(metadata, new IdTokenCheck(issuer, client, keys));
            discovered = known;
            return known;
        } catch (IOException | GeneralException e) {
            throw unreachable(e);
        }
    }

    private TercetException unreachable(Exception e) {
        return new TercetException(
                ErrorCode.NOT_READY,
                "this node cannot use the sign-in provider " + settings.issuer() + ": " + e.getMessage());
    }
}
