package dev.tercet.backup;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts a {@link Draft}, which may be left on a disk that no erasure reaches.
 *
 * @param key in hex digits. It is never written beside the draft.
 */
record DraftCipher(String key) {
    /** For a cluster whose format keeps no keys, where a failed backup could not go on with a secret one. */
    static final DraftCipher WELL_KNOWN = new DraftCipher("0".repeat(64));

    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;

    /** What {@link #seal} adds. */
    static final int EXTRA_BYTES = NONCE_BYTES + TAG_BYTES;

    private static final SecureRandom RANDOM = new SecureRandom();

    static DraftCipher withNewKey() {
        return new DraftCipher(HexFormat.of().formatHex(randomBytes(32)));
    }

    byte[] seal(byte[] plain) {
        byte[] nonce = randomBytes(NONCE_BYTES);
        try {
            return ByteBuffer.allocate(plain.length + EXTRA_BYTES)
                    .put(nonce)
                    .put(cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(plain))
                    .array();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES", e);
        }
    }

    /** Empty if the bytes are damaged, or were sealed with another key. */
    Optional<byte[]> open(byte[] sealed) {
        if (sealed.length < EXTRA_BYTES) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    cipher(Cipher.DECRYPT_MODE, sealed).doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES));
        } catch (AEADBadTagException unreadable) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES", e);
        }
    }

    private static byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    private Cipher cipher(int mode, byte[] fromNonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(HexFormat.of().parseHex(key), "AES"),
                new GCMParameterSpec(Byte.SIZE * TAG_BYTES, fromNonce, 0, NONCE_BYTES));
        return cipher;
    }
}
