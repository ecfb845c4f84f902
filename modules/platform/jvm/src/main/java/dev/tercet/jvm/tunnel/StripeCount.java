package dev.tercet.jvm.tunnel;

/**
 * How many stripes a sender wants. The number grows in large steps for as long as each step is followed by a full frame
 * that arrives on time, which shows that the link has room. Otherwise it grows by one now and then. It never shrinks.
 */
final class StripeCount {
    private static final int MAX_GROWTH = 8;
    private static final long SLOW_GROWTH_MILLIS = 10_000;

    /** A stream of small frames cannot show that the link has room, but so few stripes do the link no harm. */
    private static final int FEW = 3;

    private int wanted = 1;
    private long grownMillis;
    private boolean linkHasRoom = true;

    StripeCount(long nowMillis) {
        this.grownMillis = nowMillis;
    }

    int wanted() {
        return wanted;
    }

    void fullFrameWasOnTime(long sentMillis) {
        linkHasRoom |= sentMillis >= grownMillis;
    }

    /** @param open how many there are; a step waits until most of the last one's have been opened */
    void growToward(int enough, int open, long nowMillis) {
        boolean mayGrow = linkHasRoom ? 2 * open > wanted : nowMillis - grownMillis >= SLOW_GROWTH_MILLIS;
        int target = Math.min(enough, Frame.MAX_STRIPES);
        if (target > wanted && mayGrow) {
            wanted = Math.min(target, linkHasRoom ? MAX_GROWTH * wanted : wanted + 1);
            grownMillis = nowMillis;
            linkHasRoom = wanted <= FEW;
        }
    }
}
