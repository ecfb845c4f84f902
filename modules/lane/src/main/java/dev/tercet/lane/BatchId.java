package dev.tercet.lane;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** A producer and sequence, reduced to 128 bits so that remembering one costs the same however long the name is. */
record BatchId(long high, long low) {
    static BatchId of(String producer, long sequence) {
        ByteBuffer digest = ByteBuffer.wrap(sha256((sequence + "/" + producer).getBytes(StandardCharsets.UTF_8)));
        return new BatchId(digest.getLong(), digest.getLong());
    }

    /**
     * All of a producer's batches at one site go through the same lane, whose retry table is then the only one to ask.
     */
    static int laneOf(String producer, int lanes) {
        return Math.floorMod(of(producer, 0).high, lanes);
    }

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM has SHA-256", e);
        }
    }
}
