package dev.tercet.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    /** The id of a sign-in with the company's provider begins so. */
    public static final String SIGN_IN_PREFIX = "sso-";

    /** How a sign-in's name has a letter outside ASCII. */
    private static final Pattern LETTER_CODE = Pattern.compile("u([01][0-9a-f]{3})");

    /** A token whose issuer knew of no revocation of its name. */
    public Token(String id, String name, Role role, long issued, @Nullable Long expires, @Nullable Long recordsPerDay) {
        this(id, name, role, issued, expires, recordsPerDay, null);
    }

    /** Such tokens are not put on the cluster's list, which each day's sign-ins would soon fill. */
    public boolean comesFromSignIn() {
        return id.startsWith(SIGN_IN_PREFIX);
    }

    /** Providers take a name in any case, so an operator cannot know how a sign-in spells it. */
    public boolean hasName(String text) {
        return comesFromSignIn() ? spelt(name).equalsIgnoreCase(spelt(text)) : name.equals(text);
    }

    private static String spelt(String written) {
        return LETTER_CODE
                .matcher(written)
                .replaceAll(code -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 16))));
    }
}
