package dev.tercet.cluster;

import org.jspecify.annotations.Nullable;

/**
 * Ends one token, or all the tokens that a name had at some moment.
 *
 * @param idOrName a token's id, or a name
 * @param issuedUpTo for a name, the moment of the revocation; null for an id
 */
public record Revocation(String idOrName, @Nullable Long issuedUpTo) {
    public boolean covers(String id, String name, long issued) {
        return issuedUpTo == null ? idOrName.equals(id) : idOrName.equals(name) && issued <= issuedUpTo;
    }
}
