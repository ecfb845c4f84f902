package dev.tercet.ingest;

/**
 * A token bucket that counts in time, so that its rate may change freely. A batch of any size may overdraw it, but the
 * debt is bounded: even at a rate of zero it lets a batch through once in {@code maxDebtMillis}.
 */
final class TokenBucket {
    private final long burstMillis;
    private final long maxDebtMillis;
    private double emptyUntilMillis = Double.NEGATIVE_INFINITY;

    TokenBucket(long burstMillis, long maxDebtMillis) {
        this.burstMillis = burstMillis;
        this.maxDebtMillis = maxDebtMillis;
    }

    boolean hasTokens(long nowMillis) {
        return emptyUntilMillis <= nowMillis;
    }

    /** A burst that has been used is not given again. */
    void forgiveDebt(long nowMillis) {
        emptyUntilMillis = Math.min(emptyUntilMillis, nowMillis);
    }

    void take(long nowMillis, long records, double perS) {
        double costMillis = records == 0 ? 0 : 1_000.0 * records / perS;
        emptyUntilMillis =
                Math.min(Math.max(emptyUntilMillis, nowMillis - burstMillis) + costMillis, nowMillis + maxDebtMillis);
    }
}
