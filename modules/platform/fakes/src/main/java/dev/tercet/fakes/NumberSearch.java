package dev.tercet.fakes;

import java.nio.charset.StandardCharsets;

/**
 * Looks for one subscriber in bytes of any format, unused corners of files included. Formats store numbers whole, as
 * differences or as varints, and at any bit. So this subscriber is huge and all others must be tiny: every difference
 * then still has its upper 36 bits, which are searched for at every bit, with and without the varints' flags.
 */
public final class NumberSearch {
    /** The others must be below this. */
    public static final long TINY = 1 << 12;

    private static final int LOWER_BITS = 14;
    private static final int UPPER_BITS = 36;
    private static final long UPPER = 0xb_5a73_c9edL;

    public static final long SUBSCRIBER = UPPER << LOWER_BITS | 2 * TINY;

    private NumberSearch() {}

    public static boolean isIn(byte[] bytes) {
        return hasBits(bytes, Byte.SIZE, false)
                || hasBits(bytes, Byte.SIZE - 1, false)
                || hasBits(bytes, Byte.SIZE, true)
                || new String(bytes, StandardCharsets.ISO_8859_1).contains(Long.toString(SUBSCRIBER));
    }

    private static boolean hasBits(byte[] bytes, int bitsPerByte, boolean isBigEndian) {
        long window = 0;
        for (int i = 0; i < bytes.length; i++) {
            long next = bytes[isBigEndian ? bytes.length - 1 - i : i] & (1 << bitsPerByte) - 1;
            window = window >>> bitsPerByte | next << UPPER_BITS;
            for (int shift = 0; shift < bitsPerByte; shift++) {
                if ((window >>> shift & (1L << UPPER_BITS) - 1) == UPPER) {
                    return true;
                }
            }
        }
        return false;
    }
}
