package dev.tercet.cluster;

import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends the token with an id, and all the tokens that a name had at some moment. Nobody can tell an id from a name if no
 * token is listed under it, so the text counts as both.
 *
 * @param issuedUpTo the moment of the revocation; null if the text is known to be an id
 * @param mark if present, the name's tokens are not judged by their dates: only those that carry this mark, or a later
 *     one, still work
 * @param issues only in a revocation of every token, oldest first. If present, only sign-ins are judged by their dates:
 *     any other token works only if it names one of these {@link Token#issues}.
 */
public record Revocation(
        String idOrName,
        @Nullable Long issuedUpTo,
        @Nullable Long mark,
        @Nullable List<String> issues) {
    /** One takes under 1 kB, and the registry holds a record of 16 MB. Other changes must still fit beside them. */
    static final int MAX_LISTED = 12_000;

    /** No name is empty. */
    private static final String EVERY_NAME = "";

    private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");

    /** One that goes by the id, and by dates. */
    public Revocation(String idOrName, @Nullable Long issuedUpTo) {
        this(idOrName, issuedUpTo, null, null);
    }

    /** Its mark exceeds the name's last, whatever the clock says. */
    public static Revocation ofName(String name, long nowMillis, List<Revocation> listed) {
        return new Revocation(
                name, nowMillis, Math.max(nowMillis, markOf(name, listed).orElse(0L) + 1), null);
    }

    /** A token that carries it was signed after the revocations of its name. */
    public static Optional<Long> markOf(String name, List<Revocation> listed) {
        return listed.stream()
                .filter(one -> one.idOrName.equals(name))
                .flatMap(one -> Stream.ofNullable(one.mark))
                .max(Long::compare);
    }

    /** Ends every sign-in up to that moment, and every other token that names none of the issues. */
    public static Revocation ofEveryToken(long signedInUpTo, List<String> issues) {
        return new Revocation(EVERY_NAME, signedInUpTo, null, issues);
    }

    /** Empty if a token need name none. */
    public static List<String> validIssues(List<Revocation> listed) {
        return listed.stream()
                .flatMap(one -> Stream.ofNullable(one.issues))
                .findAny()
                .orElse(List.of());
    }

    /** Keeps the widest for each text. Fails with CONFLICT if the list would grow beyond its limit. */
    static List<Revocation> merge(List<Revocation> listed, List<Revocation> more) {
        Map<String, Revocation> byText = new LinkedHashMap<>();
        Stream.concat(listed.stream(), more.stream())
                .forEach(next -> byText.merge(next.idOrName, next, Revocation::orWider));
        if (byText.size() > Math.max(MAX_LISTED, listed.size())) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "nothing is revoked: a cluster lists at most " + MAX_LISTED
                            + " revoked names and ids; replace the token key, and make room with"
                            + " `tercet token revoke-older --key-replaced`, as docs/security.md describes");
        }
        return List.copyOf(byText.values());
    }

    /**
     * Picks the revocations that this one, of every token, makes needless. One that may be all that stops an unlisted token
     * is no such one, since that token may be of the new issue. Those are given up only if they take half the room, which
     * is safe once the token key has been replaced. Until then, this fails with CONFLICT.
     *
     * <p>Nor is the id of a listed token that may be younger than the order's own. The issues cover it only until one that
     * it names is admitted.
     *
     * @param moment later revocations are kept even then, since they may be of tokens under the new key
     */
    public Predicate<Revocation> makesNeedless(
            Token own, long moment, List<Revocation> all, List<Token> listed, boolean keyReplaced) {
        Map<String, Token> byId = listed.stream().collect(Collectors.toMap(Token::id, token -> token, (one, _) -> one));
        Predicate<Revocation> mayStopUnlisted = one -> one.issuedUpTo != null
                && (one.mark != null || ID.matcher(one.idOrName).matches())
                && !byId.containsKey(one.idOrName);
        boolean hasRoom = all.stream().filter(mayStopUnlisted).count() < MAX_LISTED / 2;
        if (!hasRoom && !keyReplaced) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "nothing is revoked: names and the ids of unlisted tokens take half of the list, and dropping them"
                            + " could bring a token back; replace the token key on every node, as docs/security.md describes,"
                            + " and then run `tercet token revoke-older --key-replaced`");
        }
        Predicate<Token> staysCovered = token -> token.issues() != null
                && covers(token)
                && (token.isSurelyOlderThan(own) || (keyReplaced && token.issued() <= moment));
        // Only a listed token is revoked by its id alone, and it stays listed until long after it has expired.
        return one -> !one.idOrName.equals(EVERY_NAME)
                && (one.issuedUpTo == null || one.issuedUpTo <= moment)
                && (!byId.containsKey(one.idOrName) || staysCovered.test(byId.get(one.idOrName)))
                && !(hasRoom && mayStopUnlisted.test(one));
    }

    /** The later issues count, since only a token of an earlier one can have ordered them. */
    private Revocation orWider(Revocation other) {
        return new Revocation(
                idOrName,
                later(issuedUpTo, other.issuedUpTo),
                later(mark, other.mark),
                other.issues == null ? issues : other.issues);
    }

    private static @Nullable Long later(@Nullable Long one, @Nullable Long other) {
        return one == null || (other != null && other > one) ? other : one;
    }

    public boolean covers(Token token) {
        boolean isNamed = token.hasName(idOrName) || idOrName.equals(EVERY_NAME);
        return idOrName.equals(token.id()) || (isNamed && isAfter(token));
    }

    private boolean isAfter(Token token) {
        if (issues != null && !token.comesFromSignIn()) {
            return !token.namesAnyOf(issues, Token.MAX_ISSUES);
        }
        return mark != null
                ? token.mark() == null || token.mark() < mark
                : issuedUpTo != null && token.issued() <= issuedUpTo;
    }
}
