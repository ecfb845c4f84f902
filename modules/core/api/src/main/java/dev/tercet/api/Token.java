package dev.tercet.api;

import org.jspecify.annotations.Nullable;

/**
 * What a bearer token says about its holder. It is not the secret itself, so it may be listed and logged.
 *
 * @param name the person or producer whom the audit log names; several tokens may share one
 * @param issued milliseconds since 1970, by the issuer's clock
 * @param expires milliseconds since 1970, or null for never
 * @param recordsPerDay how many records it may send to the whole cluster in one UTC day, or null for no limit
 * @param mark what {@link Operations#markOf} said of the name before this token was signed, or null
 */
public record Token(
        String id,
        String name,
        Role role,
        long issued,
        @Nullable Long expires,
        @Nullable Long recordsPerDay,
        @Nullable Long mark) {
    /** A token whose issuer knew of no revocation of its name. */
    public Token(String id, String name, Role role, long issued, @Nullable Long expires, @Nullable Long recordsPerDay) {
        this(id, name, role, issued, expires, recordsPerDay, null);
    }
}
