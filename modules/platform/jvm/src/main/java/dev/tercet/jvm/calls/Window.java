package dev.tercet.jvm.calls;

/** How far the sender of a stream may be ahead of its reader. Both ends work it out in the same way. */
final class Window {
    /** Three quarters of a window are in flight at worst, which fills 800 Mbit/s at a round trip of 250 ms. */
    private static final int FAR_BYTES = 32 << 20;

    private static final int NEAR_BYTES = 4 << 20;

    /** Bounds the number of small pieces that a reader has to hold. */
    private static final int BYTES_PER_PIECE = 2 << 10;

    private Window() {}

    static int between(String site, String otherSite) {
        return site.equals(otherSite) ? NEAR_BYTES : FAR_BYTES;
    }

    static int costOf(byte[] piece) {
        return piece.length + BYTES_PER_PIECE;
    }
}
