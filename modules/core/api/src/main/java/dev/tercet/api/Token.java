package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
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
 * @param issues the latest that its signer knew of, oldest first. Each operator's token begins an issue, which is named by
 *     its id, so a token that names one is younger whatever its date. Null for a sign-in, and for a token that a release
 *     before format 11 has signed or listed.
 * @param checksErasures whether it may read the list of erasures, so as to leave those numbers out of a replay
 */
public record Token(
        String id,
        String name,
        Role role,
        long issued,
        @Nullable Long expires,
        @Nullable Long recordsPerDay,
        @Nullable Long mark,
        @Nullable List<String> issues,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean checksErasures) {
    /** A token names so many issues at most. */
    public static final int MAX_ISSUES = 16;

    /** The id of a sign-in with the company's provider begins so. */
    public static final String SIGN_IN_PREFIX = "sso-";

    /** How a sign-in's name has a letter outside ASCII. */
    private static final Pattern LETTER_CODE = Pattern.compile("u([01][0-9a-f]{3})");

    /** A token whose issuer knew of no revocation of its name. */
    public Token(String id, String name, Role role, long issued, @Nullable Long expires, @Nullable Long recordsPerDay) {
        this(id, name, role, issued, expires, recordsPerDay, null);
    }

    /** A token that names no issue. */
    public Token(
            String id,
            String name,
            Role role,
            long issued,
            @Nullable Long expires,
            @Nullable Long recordsPerDay,
            @Nullable Long mark) {
        this(id, name, role, issued, expires, recordsPerDay, mark, null);
    }

    /** A token that may not check erasures. */
    public Token(
            String id,
            String name,
            Role role,
            long issued,
            @Nullable Long expires,
            @Nullable Long recordsPerDay,
            @Nullable Long mark,
            @Nullable List<String> issues) {
        this(id, name, role, issued, expires, recordsPerDay, mark, issues, false);
    }

    public Token withIssues(@Nullable List<String> others) {
        return new Token(id, name, role, issued, expires, recordsPerDay, mark, others, checksErasures);
    }

    public boolean beginsAnIssue() {
        return issues != null && issues.contains(id);
    }

    /** Whether one of its latest issues, of which so many count, is among these. */
    public boolean namesAnyOf(List<String> valid, int latest) {
        return issues != null && issues.reversed().stream().limit(latest).anyMatch(valid::contains);
    }

    /** Whether the issues alone show that it was signed before that operator's token. They reach back only so far. */
    public boolean isSurelyOlderThan(Token later) {
        return issues != null
                && later.issues != null
                && !issues.contains(later.id)
                && (issues.isEmpty() || later.issues.contains(issues.getLast()));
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
