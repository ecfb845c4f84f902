package dev.tercet.http;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.ECPrivateKey;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** The P-256 keys that sign and verify tokens, as PEM text. */
final class TokenKeys {
    private static final String PUBLIC = "PUBLIC KEY";
    private static final String PRIVATE = "PRIVATE KEY";

    private TokenKeys() {}

    /** A new private key, followed by its public key. */
    static String generate() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keys = generator.generateKeyPair();
            return pem(PRIVATE, keys.getPrivate()) + pem(PUBLIC, keys.getPublic());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has P-256", e);
        }
    }

    static String pem(ECPublicKey key) {
        return pem(PUBLIC, key);
    }

    static ECPublicKey readPublic(Path file) throws IOException {
        return readAllPublic(file).getFirst();
    }

    /** At least one. There are two while the token key is being replaced. */
    static List<ECPublicKey> readAllPublic(Path file) throws IOException {
        try {
            List<ECPublicKey> keys = new ArrayList<>();
            for (byte[] block : blocks(file, PUBLIC)) {
                keys.add((ECPublicKey) KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(block)));
            }
            return keys;
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " holds no public key for tokens; `tercet certs` makes one", e);
        }
    }

    static ECPrivateKey readPrivate(Path file) throws IOException {
        try {
            return (ECPrivateKey) KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(blocks(file, PRIVATE).getFirst()));
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " holds no private key for tokens; `tercet certs` makes one", e);
        }
    }

    private static String pem(String type, Key key) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(key.getEncoded());
        return "-----BEGIN " + type + "-----\n" + body + "\n-----END " + type + "-----\n";
    }

    private static List<byte[]> blocks(Path file, String type) throws IOException, InvalidKeySpecException {
        List<byte[]> found = Pattern.compile("-----BEGIN " + type + "-----([A-Za-z0-9+/=\\s]+)-----END")
                .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                .results()
                .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
                .toList();
        if (found.isEmpty()) {
            throw new InvalidKeySpecException("no PEM block of type " + type);
        }
        return found;
    }
}
