package dev.tercet.http;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTCreator;
import com.auth0.jwt.algorithms.Algorithm;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.security.interfaces.ECPrivateKey;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Signs tokens with the private key, which stays on an operator's machine. Nodes check them with {@link Tokens}. */
public final class TokenIssuer {
    public static final String PRIVATE_KEY_FILE = "token.key";
    /** Lists the {@link Token#issues} that this folder knows of, one on each line. It is no secret. */
    private static final String ISSUES_FILE = "token.issues";

    /** A name is also the name of its holder's file in the audit log. */
    static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
    /** What the key file held when every node had a copy of it. Such a key must not be trusted any more. */
    private static final Pattern SHARED_KEY = Pattern.compile("[0-9a-f]{64}\\s*");

    private static final SecureRandom RANDOM = new SecureRandom();

    /** @param token the secret that its holder sends */
    public record Issued(Token claims, String token) {}

    private final Path secrets;
    private final Algorithm algorithm;
    private final List<String> adopted = new ArrayList<>();

    private TokenIssuer(Path secrets, ECPrivateKey key) {
        this.secrets = secrets;
        algorithm = Algorithm.ECDSA256(null, key);
    }

    public static TokenIssuer load(Path secrets) throws IOException {
        return new TokenIssuer(secrets, TokenKeys.readPrivate(secrets.resolve(PRIVATE_KEY_FILE)));
    }

    /** Makes the private key if the folder lacks one, and writes the public key beside it. */
    public static TokenIssuer loadOrCreate(Path secrets) throws IOException {
        Path file = Files.createDirectories(secrets).resolve(PRIVATE_KEY_FILE);
        if (Files.notExists(file)
                || SHARED_KEY
                        .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                        .matches()) {
            replace(file, TokenKeys.generate());
        }
        replace(secrets.resolve(Tokens.PUBLIC_KEY_FILE), TokenKeys.pem(TokenKeys.readPublic(file)));
        return load(secrets);
    }

    /** A token that never expires and has no quota. */
    public Issued issue(String name, Role role) {
        return issue(name, role, null, null);
    }

    /** A token for a name that was never revoked. */
    public Issued issue(String name, Role role, @Nullable Instant expiry, @Nullable Long recordsPerDay) {
        return issue(name, role, expiry, recordsPerDay, null);
    }

    /** A token that may not check erasures, unless it is an operator's. */
    public Issued issue(
            String name, Role role, @Nullable Instant expiry, @Nullable Long recordsPerDay, @Nullable Long mark) {
        return issue(name, role, expiry, recordsPerDay, mark, false);
    }

    /**
     * @param expiry null for never
     * @param recordsPerDay null for no limit
     * @param mark see {@link Token#mark}
     */
    public Issued issue(
            String name,
            Role role,
            @Nullable Instant expiry,
            @Nullable Long recordsPerDay,
            @Nullable Long mark,
            boolean checksErasures) {
        if (!NAME.matcher(name).matches()) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "a name is 1 to 64 characters from A-Z a-z 0-9 . _ @ -, and begins with a letter or digit");
        }
        Long expires =
                expiry == null ? null : expiry.truncatedTo(ChronoUnit.SECONDS).toEpochMilli();
        String id = HexFormat.of().toHexDigits(RANDOM.nextLong());
        if (role == Role.OPERATOR) {
            note(id);
        }
        Token claims = new Token(
                id,
                name,
                role,
                System.currentTimeMillis(),
                expires,
                recordsPerDay,
                mark,
                latestIssues(),
                checksErasures);
        JWTCreator.Builder jwt = JWT.create()
                .withIssuer(Tokens.ISSUER)
                .withJWTId(claims.id())
                .withSubject(name)
                .withClaim("role", role.name())
                .withClaim("issued_ms", claims.issued())
                .withClaim("issues", claims.issues());
        if (expiry != null) {
            jwt.withExpiresAt(expiry);
        }
        if (recordsPerDay != null) {
            jwt.withClaim("records_per_day", recordsPerDay);
        }
        if (mark != null) {
            jwt.withClaim("mark", mark);
        }
        if (checksErasures) {
            jwt.withClaim("checks_erasures", true);
        }
        return new Issued(claims, jwt.sign(algorithm));
    }

    /** The next tokens name this issue, which a cluster has begun or another copy of the folder has. */
    public void adopt(String issue) {
        if (!note(issue)) {
            adopted.add(issue);
        }
    }

    /** Returns false for a folder that is read-only. It still signs tokens, but none that begins an issue. */
    private boolean note(String issue) {
        Path file = secrets.resolve(ISSUES_FILE);
        if (!Files.isWritable(Files.exists(file) ? file : secrets)) {
            return false;
        }
        try {
            // The line begins with its end, so that it is whole even after one that a crash has cut short.
            Files.writeString(
                    file, "\n" + issue, StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> latestIssues() {
        Path file = secrets.resolve(ISSUES_FILE);
        try {
            List<String> noted = Files.exists(file) ? Files.readAllLines(file) : List.of();
            List<String> all = Stream.concat(noted.stream(), adopted.stream())
                    .map(String::strip)
                    .filter(issue -> !issue.isEmpty())
                    .toList();
            return List.copyOf(all.subList(Math.max(0, all.size() - Token.MAX_ISSUES), all.size()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A temporary file is readable by its owner alone, and no reader sees half of it. */
    private static void replace(Path file, String text) throws IOException {
        Path next = Files.writeString(Files.createTempFile(file.getParent(), "token", ".next"), text);
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
