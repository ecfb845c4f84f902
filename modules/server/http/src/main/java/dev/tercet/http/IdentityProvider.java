package dev.tercet.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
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
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The company's OpenID Connect provider. A node cannot sign tokens, so the provider's ID token is itself the bearer
 * token. The browser keeps the whole state of a sign-in, and any node can serve any step (journal/single-sign-on.md).
 */
final class IdentityProvider {
    /** However long the provider lets an ID token last, a leaver loses access this soon after its last renewal. */
    private static final Duration LONGEST_LIFE = Duration.ofMinutes(15);
    /** Asking for a limit also obliges the provider to say when the user signed in, which revocations go by. */
    private static final int LONGEST_SESSION_S = 12 * 3_600;

    private static final String ID_PREFIX = "sso-";
    private static final Pattern OTHER_CHARACTER = Pattern.compile("^[._@-]|[^A-Za-z0-9._@-]");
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

    private record Discovered(OIDCProviderMetadata metadata, IDTokenValidator validator) {}

    private final SignInSettings settings;
    private final ClientID client;
    private final Map<String, Token> verified = new ConcurrentHashMap<>();
    private volatile @Nullable Discovered discovered;

    IdentityProvider(SignInSettings settings) {
        this.settings = settings;
        this.client = new ClientID(settings.clientId());
    }

    /** @param again makes the user sign in anew, even if the provider remembers them */
    Departure begin(URI redirect, boolean again) {
        State state = new State();
        Nonce nonce = new Nonce();
        CodeVerifier verifier = new CodeVerifier();
        URI url = new AuthenticationRequest.Builder(
                        ResponseType.CODE, Scope.parse("openid " + settings.scope()), client, redirect)
                .endpointURI(discover().metadata.getAuthorizationEndpointURI())
                .state(state)
                .nonce(nonce)
                .maxAge(LONGEST_SESSION_S)
                .prompt(again ? new Prompt(Prompt.Type.LOGIN) : null)
                .codeChallenge(verifier, CodeChallengeMethod.S256)
                .build()
                .toURI();
        return new Departure(url.toString(), state.getValue(), nonce.getValue(), verifier.getValue());
    }

    Session finish(URI redirect, String code, String nonce, String verifier) {
        return redeem(
                new AuthorizationCodeGrant(new AuthorizationCode(code), redirect, new CodeVerifier(verifier)),
                new Nonce(nonce));
    }

    Session renew(String refreshToken) {
        return redeem(new RefreshTokenGrant(new RefreshToken(refreshToken)), null);
    }

    /** Such tokens are not put on the cluster's list, which each day's sign-ins would soon fill. */
    static boolean isSignIn(Token token) {
        return token.id().startsWith(ID_PREFIX);
    }

    /** Whether it claims to be from this provider. Nothing is checked. */
    boolean isNamedIn(String bearer) {
        try {
            return isVerified(bearer)
                    || settings.issuer()
                            .equals(SignedJWT.parse(bearer).getJWTClaimsSet().getIssuer());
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
            Token token = tokenOf(discover().validator.validate(SignedJWT.parse(bearer), nonce));
            if (verified.size() >= MAX_CACHED) {
                verified.clear();
            }
            verified.put(bearer, token);
            return token;
        } catch (KeySourceException e) {
            throw unreachable(e);
        } catch (BadJOSEException | JOSEException | ParseException e) {
            throw refused("the sign-in is not valid: " + e.getMessage());
        }
    }

    /** Its id, date and mark are the sign-in's, so that a renewal escapes no revocation. */
    private Token tokenOf(IDTokenClaimsSet claims) {
        String name = nameOf(claims);
        Instant issued = claims.getIssueTime().toInstant();
        Instant expires = Collections.min(List.of(claims.getExpirationTime().toInstant(), issued.plus(LONGEST_LIFE)));
        Long signedIn = claims.getAuthenticationTime() == null
                ? null
                : claims.getAuthenticationTime().toInstant().toEpochMilli();
        UUID session = UUID.nameUUIDFromBytes((claims.getSubject().getValue() + " " + signedIn).getBytes(UTF_8));
        return new Token(
                ID_PREFIX + HexFormat.of().toHexDigits(session.getLeastSignificantBits()),
                name,
                roleOf(name, claims),
                signedIn == null ? 0 : signedIn,
                expires.toEpochMilli(),
                null,
                signedIn);
    }

    /** A name is also that of a file in the audit log, so any other character is written as its code. */
    private String nameOf(IDTokenClaimsSet claims) {
        String name = OTHER_CHARACTER
                .matcher(Objects.requireNonNullElse(claims.getStringClaim(settings.nameClaim()), ""))
                .replaceAll(other -> "u%04x".formatted(other.group().codePointAt(0)));
        if (!TokenIssuer.NAME.matcher(name).matches()) {
            throw refused("the ID token's claim " + settings.nameClaim() + " is missing, or longer than 64 characters");
        }
        return name;
    }

    private Role roleOf(String name, IDTokenClaimsSet claims) {
        Object claim = claims.getClaim(settings.groupsClaim());
        List<?> groups = claim instanceof List<?> several ? several : Collections.singletonList(claim);
        return settings.roles().entrySet().stream()
                .filter(group -> groups.contains(group.getKey()))
                .map(Map.Entry::getValue)
                .max(Comparator.comparing(role -> role == Role.OPERATOR))
                .orElseThrow(
                        () -> new TercetException(ErrorCode.FORBIDDEN, name + " is in no group that has a role here"));
    }

    private Session redeem(AuthorizationGrant grant, @Nullable Nonce nonce) {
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
        String bearer = tokens.getIDTokenString();
        if (bearer == null) {
            throw refused("the sign-in provider gave no ID token");
        }
        Token token = validate(bearer, nonce);
        return new Session(
                bearer,
                token.name(),
                Objects.requireNonNull(token.expires()) - System.currentTimeMillis(),
                tokens.getRefreshToken() == null
                        ? null
                        : tokens.getRefreshToken().getValue());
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
                    .outageTolerant(LONGEST_LIFE.toMillis())
                    .build();
            var publicKeys = new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys);
            known = new Discovered(metadata, new IDTokenValidator(issuer, client, publicKeys, null));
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

    private static TercetException refused(String why) {
        return new TercetException(ErrorCode.UNAUTHENTICATED, why);
    }
}
