package dev.tercet.model;

/**
 * An empty section in a batch, which says that some node had a small heap when the batch came. Its epoch is then counted
 * in small passes, which are slower. Replicas must agree on their passes, so this is part of the lane's log.
 */
public final class SmallHeap {
    /** No class of edges has it. */
    public static final int TAG = 61;

    private SmallHeap() {}

    public static byte[] section() {
        return Sections.of(TAG, new byte[0], 0);
    }

    public static boolean isIn(byte[] payload) {
        return Sections.select(payload, 1L << TAG).length > 0;
    }
}
