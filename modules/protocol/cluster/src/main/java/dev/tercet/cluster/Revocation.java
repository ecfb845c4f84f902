package dev.tercet.cluster;

import org.jspecify.annotations.Nullable;

/**
 * Ends the token with an id, and all the tokens that a name had at some moment. Nobody can tell an id from a name if no
 * token is listed under it, so the text counts as both.
 *
 * @param issuedUpTo the moment of the revocation; null if the text is known to be an id
 */
public record Revocation(String idOrName, @Nullable Long issuedUpTo) {
    /** No name is empty. */
    private static final String EVERY_NAME = "";

    public static Revocation ofEveryToken(long issuedUpTo) {
        return new Revocation(EVERY_NAME, issuedUpTo);
    }

    public boolean covers(String id, String name, long issued) {
        boolean isNamed = idOrName.equals(name) || idOrName.equals(EVERY_NAME);
        return idOrName.equals(id) || (isNamed && issuedUpTo != null && issued <= issuedUpTo);
    }
}
