package dev.tercet.ingest;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * A producer and sequence, reduced to 128 bits so that remembering one costs the same however long the name is.
 *
 * @param producer a hash of the producer's name
 * @param batch different for each of the producer's sequences
 */
record BatchId(long producer, long batch) {
    /** Stands for the sequence of a batch that nobody can look up, or that an earlier release saved. */
    static final long NO_SEQUENCE = -1;

    /** Stands for the sequence in an erasure's receipt. No client knows its name, so it is forgotten without a trace. */
    static final long OF_AN_ERASURE = -2;

    /** Multiplying by an odd number maps different sequences to different values. */
    private static final long ODD = 0x9E3779B97F4A7C15L;

    static BatchId of(String producer, long sequence) {
        ByteBuffer digest = ByteBuffer.wrap(sha256(("0/" + producer).getBytes(StandardCharsets.UTF_8)));
        return new BatchId(digest.getLong(), digest.getLong() + Long.reverse(sequence * ODD));
    }

    /**
     * A producer's batches go to a site's lanes in turn, so a few producers load them evenly. A resend goes to the same
     * lane as the first attempt, so only that lane has to recognise it.
     */
    static int laneOf(String producer, long sequence, int lanes) {
        return of(producer, sequence).laneOf(sequence, lanes);
    }

    int laneOf(long sequence, int lanes) {
        return (Math.floorMod(producer, lanes) + Math.floorMod(sequence, lanes)) % lanes;
    }

    /** A token, reduced to the 16 bits by which its receipts are counted. Zero stands for none, or an unknown one. */
    static char senderOf(String token) {
        return token.isEmpty()
                ? 0
                : ByteBuffer.wrap(sha256(token.getBytes(StandardCharsets.UTF_8)))
                        .getChar();
    }

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM has SHA-256", e);
        }
    }
}
