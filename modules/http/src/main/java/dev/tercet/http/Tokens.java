package dev.tercet.http;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTCreator;
import com.auth0.jwt.JWTVerifier;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.exceptions.TokenExpiredException;
import com.auth0.jwt.interfaces.DecodedJWT;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;

/**
 * Issues and checks bearer tokens: JWTs signed with the key that all nodes share. Checking one needs no other node, so
 * analysts at a site that is cut off can still sign in.
 */
public final class Tokens {
    public static final String KEY_FILE = "token.key";
    private static final String ISSUER = "tercet";
    private static final int KEY_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** @param id what the token is revoked by */
    public record Holder(String id, String name, Role role) {}

    public record Issued(String id, String name, String role, String token) {}

    private final Algorithm algorithm;
    private final JWTVerifier verifier;

    private Tokens(byte[] key) {
        algorithm = Algorithm.HMAC256(key);
        verifier = JWT.require(algorithm).withIssuer(ISSUER).build();
    }

    /** Reads the key in a secrets folder. */
    public static Tokens load(Path secrets) throws IOException {
        Path file = secrets.resolve(KEY_FILE);
        byte[] key = Files.readString(file, StandardCharsets.ISO_8859_1).strip().getBytes(StandardCharsets.ISO_8859_1);
        if (key.length < KEY_BYTES) {
            throw new IOException(file + " must hold at least " + KEY_BYTES + " characters");
        }
        return new Tokens(key);
    }

    /** Reads the key in a secrets folder, first making both if need be. */
    public static Tokens loadOrCreate(Path secrets) throws IOException {
        Path file = Files.createDirectories(secrets).resolve(KEY_FILE);
        if (!Files.exists(file)) {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.writeString(file, randomHex(KEY_BYTES) + "\n");
        }
        return load(secrets);
    }

    /** @param expiry null for a token that lasts until it is revoked */
    public Issued issue(String name, Role role, Instant expiry) {
        String id = randomHex(8);
        JWTCreator.Builder claims =
                JWT.create().withIssuer(ISSUER).withJWTId(id).withSubject(name).withClaim("role", role.name());
        if (expiry != null) {
            claims.withExpiresAt(expiry);
        }
        return new Issued(id, name, role.id(), claims.sign(algorithm));
    }

    /** Fails with UNAUTHENTICATED. Whether the token is revoked is the caller's question. */
    public Holder verify(String token) {
        try {
            DecodedJWT jwt = verifier.verify(token);
            return new Holder(
                    jwt.getId(),
                    jwt.getSubject(),
                    Role.valueOf(jwt.getClaim("role").asString()));
        } catch (TokenExpiredException e) {
            throw new TercetException(ErrorCode.UNAUTHENTICATED, "the token expired at " + e.getExpiredOn());
        } catch (RuntimeException e) {
            // Not only the library's own exception: a header that is JSON null makes it throw a NullPointerException.
            throw new TercetException(ErrorCode.UNAUTHENTICATED, "the token is not one of this cluster's");
        }
    }

    private static String randomHex(int bytes) {
        byte[] random = new byte[bytes];
        RANDOM.nextBytes(random);
        return HexFormat.of().formatHex(random);
    }
}
