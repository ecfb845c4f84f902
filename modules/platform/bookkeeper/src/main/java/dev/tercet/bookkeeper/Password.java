package dev.tercet.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.util.UUID;

/**
 * A secret that all nodes share, and send first on every connection to a voter or a bookie. It keeps the other users of
 * a machine out of a cluster on loopback, and costs no round trip. It travels in the clear, so between machines only
 * certificates will do.
 */
public final class Password {
    public static final String FILE = "storage.password";
    static final int TOKEN_BYTES = 32;

    private final String text;

    Password(String text) {
        this.text = text;
    }

    /** Puts a random password in the secrets folder, unless it has one. */
    public static void createIn(Path secrets) throws IOException {
        Path file = Files.createDirectories(secrets).resolve(FILE);
        if (Files.notExists(file)) {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.writeString(file, UUID.randomUUID() + "\n");
        }
    }

    String text() {
        return text;
    }

    /** What is sent. Its length is fixed. */
    byte[] token() {
        return Hashing.sha256().hashString(text, UTF_8).asBytes();
    }

    boolean matches(byte[] token) {
        return MessageDigest.isEqual(token(), token);
    }
}
