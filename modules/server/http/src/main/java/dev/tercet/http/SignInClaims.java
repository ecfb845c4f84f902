package dev.tercet.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.oauth2.sdk.id.Audience;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.text.Normalizer;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides what the provider's ID tokens, whose signatures are checked already, say about a person and their sign-in. */
record SignInClaims(SignInSettings settings) {
    /** However long the provider lets an ID token last, a leaver loses access this soon after its last renewal. */
    static final Duration LONGEST_LIFE = Duration.ofMinutes(15);

    static final Duration LONGEST_SESSION = Duration.ofHours(12);

    /** The provider's clock may differ from a node's by this much. */
    static final Duration CLOCK_SKEW = Duration.ofMinutes(1);

    /** The standard's claim for the application that a token was given to, and those that access tokens use for it. */
    private static final List<String> HOLDER_CLAIMS = List.of("azp", "client_id", "appid", "cid");

    private static final List<String> SCOPE_CLAIMS = List.of("scope", "scp", "scopes");

    private static final Pattern OTHER_CHARACTER = Pattern.compile("^[._@-]|[^A-Za-z0-9._@-]");
    private static final Pattern DATED_NONCE = Pattern.compile("tercet\\.(\\d{1,15})\\..+");

    /** The provider signs the nonce, so any node can later tell when the sign-in began without trusting that clock. */
    static Nonce nonceAt(Instant now) {
        return new Nonce("tercet." + now.toEpochMilli() + "." + new Nonce().getValue());
    }

    /** A name is also that of a file in the audit log, so any other character is written as its code. */
    static String nameFor(String spelt) {
        return OTHER_CHARACTER
                .matcher(Normalizer.normalize(spelt, Normalizer.Form.NFC))
                .replaceAll(other -> "u%04x".formatted(other.group().codePointAt(0)));
    }

    /**
     * The id, name, date and mark come from a sign-in's first ID token, so that no renewal escapes a revocation,
     * whatever the provider puts into it. The role comes from the latest.
     */
    Token tokenOf(IDTokenClaimsSet first, IDTokenClaimsSet latest) {
        requireOurs(first);
        requireOurs(latest);
        requireNoAccessToken(first, first);
        requireNoAccessToken(latest, first);
        if (!first.getSubject().equals(latest.getSubject())) {
            throw refused("the renewal is for somebody else than the sign-in");
        }
        Instant firstIssued = first.getIssueTime().toInstant();
        Instant oldest = firstIssued.minus(LONGEST_SESSION).minus(CLOCK_SKEW);
        if (authenticated(first).orElse(firstIssued).isBefore(oldest)) {
            throw refused("the provider last checked who you are over " + LONGEST_SESSION.toHours() + " hours ago");
        }
        Instant expires = Collections.min(List.of(
                latest.getExpirationTime().toInstant(),
                latest.getIssueTime().toInstant().plus(LONGEST_LIFE),
                firstIssued.plus(LONGEST_SESSION)));
        String name = nameOf(first);
        long began = earliestBeginning(first).toEpochMilli();
        // Some providers let people change their names, so the id tells the audit log who this really is.
        UUID person = UUID.nameUUIDFromBytes(first.getSubject().getValue().getBytes(UTF_8));
        return new Token(
                Token.SIGN_IN_PREFIX + HexFormat.of().toHexDigits(person.getMostSignificantBits() >>> 16, 12) + "-"
                        + began,
                name,
                roleOf(name, latest),
                began,
                expires.toEpochMilli(),
                null,
                began);
    }

    /** A provider may add audiences to our own tokens, as Zitadel adds its project. It then names us as their holder. */
    private void requireOurs(IDTokenClaimsSet claims) {
        String client = settings.clientId();
        Optional<String> stranger = strangerIn(claims);
        if (!HOLDER_CLAIMS.stream()
                .map(claims::getClaim)
                .filter(Objects::nonNull)
                .allMatch(client::equals)) {
            throw refused("the token was given to another application than " + client);
        } else if (stranger.isPresent() && claims.getClaim("azp") == null) {
            throw refused("the token is also meant for another application, " + stranger.get()
                    + ", and has no claim azp that says to which it was given");
        }
    }

    /**
     * Many providers do not mark their access tokens, but all say what those may do. A few put that into ID tokens too.
     * Such a one has the hash of the access token that came with it, or is for us alone and of a sign-in that we began.
     */
    private void requireNoAccessToken(IDTokenClaimsSet claims, IDTokenClaimsSet first) {
        boolean isMarked = "Bearer".equalsIgnoreCase(claims.getStringClaim("typ"))
                || "access".equals(claims.getStringClaim("token_use"));
        boolean isOwnSignIn = hasScope(first)
                && nonceOf(first).matches()
                && strangerIn(claims).isEmpty();
        if (isMarked || (hasScope(claims) && claims.getClaim("at_hash") == null && !isOwnSignIn)) {
            throw refused("the token is an access token, and only an ID token signs a person in");
        }
    }

    private static boolean hasScope(IDTokenClaimsSet claims) {
        return SCOPE_CLAIMS.stream().map(claims::getClaim).anyMatch(Objects::nonNull);
    }

    private static Matcher nonceOf(IDTokenClaimsSet claims) {
        return DATED_NONCE.matcher(Objects.requireNonNullElse(claims.getStringClaim("nonce"), ""));
    }

    /** An audience that is neither this application nor one that its settings trust. */
    private Optional<String> strangerIn(IDTokenClaimsSet claims) {
        return claims.getAudience().stream()
                .map(Audience::getValue)
                .filter(audience -> !audience.equals(settings.clientId())
                        && !settings.otherAudiences().contains(audience))
                .findFirst();
    }

    /** Revocations go by this, so it errs towards the past. */
    private static Instant earliestBeginning(IDTokenClaimsSet first) {
        Matcher nonce = nonceOf(first);
        if (!nonce.matches()) {
            return authenticated(first).map(time -> time.minus(CLOCK_SKEW)).orElse(Instant.EPOCH);
        }
        Instant departed = Instant.ofEpochMilli(Long.parseLong(nonce.group(1)));
        return authenticated(first).filter(departed::isAfter).orElse(departed);
    }

    private static Optional<Instant> authenticated(IDTokenClaimsSet claims) {
        return claims.getAuthenticationTime() == null
                ? Optional.empty()
                : Optional.of(claims.getAuthenticationTime().toInstant());
    }

    private String nameOf(IDTokenClaimsSet claims) {
        String name = nameFor(Objects.requireNonNullElse(claims.getStringClaim(settings.nameClaim()), ""));
        if (!TokenIssuer.NAME.matcher(name).matches()) {
            throw refused("the ID token's claim " + settings.nameClaim() + " is missing, or longer than 64 characters");
        }
        return name;
    }

    private Role roleOf(String name, IDTokenClaimsSet claims) {
        Object claim = claims.getClaim(settings.groupsClaim());
        if (claim == null
                && claims.getClaim("_claim_names") instanceof Map<?, ?> elsewhere
                && elsewhere.containsKey(settings.groupsClaim())) {
            throw new TercetException(
                    ErrorCode.FORBIDDEN,
                    "the ID token only points to the groups of " + name + " with _claim_names, as a provider does when"
                            + " they are too many. Let it put in just the groups that are assigned to this application");
        }
        List<?> groups = claim instanceof List<?> several ? several : Collections.singletonList(claim);
        return settings.roles().entrySet().stream()
                .filter(group -> groups.contains(group.getKey()))
                .map(Map.Entry::getValue)
                .max(Comparator.comparing(role -> role == Role.OPERATOR))
                .orElseThrow(
                        () -> new TercetException(ErrorCode.FORBIDDEN, name + " is in no group that has a role here"));
    }

    static TercetException refused(String why) {
        return new TercetException(ErrorCode.UNAUTHENTICATED, why);
    }
}
