package dev.tercet.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;

/**
 * When edges leave, worked out from docs/forgetting.md and from what {@code /v1/retention} says. It knows only a
 * setting that has not changed since the cluster was founded.
 */
record Timetable(long retentionS, long epochMs, long parts, long seed) {
    static final long NEVER = Long.MAX_VALUE;

    private static final long FIFTY_BITS = (1L << 50) - 1;

    static Timetable of(JsonNode published) {
        if (published.path("since").asLong(-1) != 0) {
            throw new IllegalArgumentException("retention is unknown, or has been changed: " + published);
        }
        return new Timetable(
                published.path("retention_s").asLong(),
                published.path("epoch_ms").asLong(),
                published.path("parts").asLong(),
                Long.parseLong(published.path("seed").asText()));
    }

    /** The first stamp without the edge, if this is its last record's. */
    long expiry(long a, long b, long stamp) {
        if (retentionS == 0) {
            return NEVER;
        }
        long slackMs = Math.max(1_000 * retentionS / 30, 20_000);
        long laps = Math.clamp(slackMs / 60_000, 1, 32);
        long stride = Math.max(beat(), Math.ceilDiv(slackMs / epochMs, 32_768));
        long steps = slackMs / epochMs / stride / laps;
        long cell = BigInteger.valueOf(key(Math.min(a, b)))
                .multiply(BigInteger.valueOf(parts * steps))
                .shiftRight(50)
                .longValueExact();
        long phase = (key(Math.max(a, b)) % laps * steps + cell % steps) * stride;
        long earliest = (stamp + 1_000 * retentionS) / epochMs + 1;
        long expiry = epochMs * (earliest + Math.floorMod(phase - earliest, laps * steps * stride));
        if (expiry <= stamp + 1_000 * retentionS || expiry > stamp + 1_000 * retentionS + slackMs) {
            throw new IllegalStateException("the documented rule leaves the promised bounds");
        }
        return expiry;
    }

    /** The first stamp without an erased subscriber's edge to this contact. */
    long erasure(long contact, long stamp, long done) {
        long steps = (done - stamp) / (beat() * epochMs) + 1;
        return stamp + ((contact * 0x9e3779b97f4a7c15L >>> 32) * steps >>> 32) * beat() * epochMs;
    }

    private long beat() {
        return Math.max(1, 500 / epochMs);
    }

    private long key(long number) {
        return fold((fold((number ^ seed) * 0xbf58476d1ce4e5b9L) ^ seed >>> 14) * 0x94d049bb133111ebL);
    }

    private static long fold(long bits) {
        return bits & FIFTY_BITS ^ (bits & FIFTY_BITS) >>> 25;
    }
}
