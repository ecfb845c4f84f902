package dev.tercet.cluster;

import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends the token with an id, and all the tokens that a name had at some moment. Nobody can tell an id from a name if no
 * token is listed under it, so the text counts as both.
 *
 * @param issuedUpTo the moment of the revocation; null if the text is known to be an id
 * @param mark if present, the name's tokens are not judged by their dates: only those that carry this mark, or a later
 *     one, still work
 * @param doubtedBefore only in a revocation of every token; see {@link #doubts}
 */
public record Revocation(
        String idOrName,
        @Nullable Long issuedUpTo,
        @Nullable Long mark,
        @Nullable Long doubtedBefore) {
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

    /** A token that carries it was signed after the revocations of its name, and of every token. */
    public static Optional<Long> markOf(String name, List<Revocation> listed) {
        return listed.stream()
                .flatMap(one -> Stream.ofNullable(one.idOrName.equals(name) ? one.mark : one.markBeyondDoubt()))
                .max(Long::compare);
    }

    public static Revocation ofEveryToken(long issuedUpTo) {
        return new Revocation(EVERY_NAME, issuedUpTo);
    }

    public Revocation doubting(long before) {
        return new Revocation(idOrName, issuedUpTo, mark, before);
    }

    /**
     * Whether nothing but its date shows that the token is younger than this revocation. It must then be refused if that
     * date turns out to be false.
     */
    public boolean doubts(Token token) {
        Long proof = markBeyondDoubt();
        return proof != null
                && token.issued() < Objects.requireNonNull(doubtedBefore)
                && !token.comesFromSignIn()
                && (token.mark() == null || token.mark() < proof);
    }

    private @Nullable Long markBeyondDoubt() {
        return doubtedBefore == null ? null : issuedUpTo;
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
     * Picks the revocations that {@link #ofEveryToken} makes needless. One that may be all that stops an unlisted token is no
     * such one, since that token may have come from a clock that is ahead. Those are given up only if they take half the room,
     * which is safe once the token key has been replaced. Until then, this fails with CONFLICT.
     *
     * @param issuedById of the listed tokens
     */
    public static Predicate<Revocation> needlessAfter(
            long moment, List<Revocation> all, Map<String, Long> issuedById, boolean keyReplaced) {
        Predicate<Revocation> mayStopUnlisted = one -> one.issuedUpTo != null
                && (one.mark != null || ID.matcher(one.idOrName).matches())
                && !issuedById.containsKey(one.idOrName);
        boolean hasRoom = all.stream().filter(mayStopUnlisted).count() < MAX_LISTED / 2;
        if (!hasRoom && !keyReplaced) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "nothing is revoked: names and the ids of unlisted tokens take half of the list, and dropping them"
                            + " could bring a token back; replace the token key on every node, as docs/security.md describes,"
                            + " and then run `tercet token revoke-older --key-replaced`");
        }
        return one -> one.endsBy(moment, issuedById) && !(hasRoom && mayStopUnlisted.test(one));
    }

    /** Only a listed token is revoked by its id alone, and it stays listed until long after it has expired. */
    private boolean endsBy(long moment, Map<String, Long> issuedById) {
        return (issuedUpTo == null || issuedUpTo <= moment) && issuedById.getOrDefault(idOrName, moment) <= moment;
    }

    private Revocation orWider(Revocation other) {
        return new Revocation(
                idOrName, later(issuedUpTo, other.issuedUpTo), later(mark, other.mark), other.doubtedBefore);
    }

    private static @Nullable Long later(@Nullable Long one, @Nullable Long other) {
        return one == null || (other != null && other > one) ? other : one;
    }

    public boolean covers(Token token) {
        boolean isNamed = token.hasName(idOrName) || idOrName.equals(EVERY_NAME);
        boolean isEarlier = mark != null
                ? token.mark() == null || token.mark() < mark
                : issuedUpTo != null && token.issued() <= issuedUpTo;
        return idOrName.equals(token.id()) || (isNamed && isEarlier);
    }
}
