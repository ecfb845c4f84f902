package dev.tercet.backup;

import dev.tercet.model.Json;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts the piles of an {@link Exchange}. A pile's tag is also its initial counter. So a machine that deals a part again
 * writes the same bytes, and does not disturb those that are reading them.
 *
 * @param seed the operator's, which no cluster keeps
 */
record PileCipher(long seed) {
    private static final int BLOCK_BYTES = 16;

    String tagOf(byte[] plain) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(keyFor("HmacSHA256"));
            return HexFormat.of().formatHex(mac.doFinal(plain), 0, BLOCK_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HMAC", e);
        }
    }

    /** The same call encrypts and decrypts. */
    byte[] apply(byte[] bytes, String tag) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(
                    Cipher.ENCRYPT_MODE,
                    keyFor("AES"),
                    new IvParameterSpec(HexFormat.of().parseHex(tag)));
            return cipher.doFinal(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES", e);
        }
    }

    private SecretKeySpec keyFor(String algorithm) {
        return new SecretKeySpec(
                HexFormat.of().parseHex(Manifest.sha256(Json.write(List.of(algorithm, seed)))), algorithm);
    }
}
