package dev.tercet.ingest;

/** A token bucket whose rate and depth may change freely, and which may be overdrawn. It starts full. */
final class TokenBucket {
    private double tokens = Double.POSITIVE_INFINITY;
    private long filledMillis;

    TokenBucket(long nowMillis, double depth) {
        fill(nowMillis, 0, depth);
    }

    void fill(long nowMillis, double perS, double depth) {
        tokens = Math.min(depth, tokens + perS * (nowMillis - filledMillis) / 1_000);
        filledMillis = nowMillis;
    }

    double tokens() {
        return tokens;
    }

    void take(long count) {
        tokens -= (double) count;
    }

    void forgiveBeyond(double owed) {
        tokens = Math.max(tokens, -owed);
    }
}
