package dev.tercet.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When edges leave, worked out from docs/dev/recounting.md and from what {@code /v1/retention} says. It knows only a
 * window that has not changed since the cluster was founded, though its pace may have.
 *
 * @param eras the visits of each, by its first epoch
 */
record Timetable(long retentionS, long epochMs, long parts, long seed, NavigableMap<Long, Visits> eras) {
    static final long NEVER = Long.MAX_VALUE;
    private static final long FIFTY_BITS = (1L << 50) - 1;

    record Visits(long stride, long steps, long laps, boolean staggered) {
        long period() {
            return stride * steps * laps;
        }
    }

    static Timetable of(JsonNode published) {
        Timetable timetable = new Timetable(
                published.path("retention_s").asLong(),
                published.path("epoch_ms").asLong(),
                published.path("parts").asLong(),
                Long.parseLong(published.path("seed").asText()),
                new TreeMap<>());
        boolean isUnchanged = published.path("eras").isEmpty()
                ? published.path("since").asLong(-1) == 0 && timetable.retentionS == 0
                : published.path("eras").path(0).path("from").asLong(-1) == 0;
        for (JsonNode era : published.path("eras")) {
            isUnchanged &= era.path("seconds").asLong() == timetable.retentionS;
            timetable.eras.put(
                    era.path("from").asLong(),
                    timetable.visitsAt(era.path("pace"), era.path("staggered").asBoolean()));
        }
        if (!isUnchanged) {
            throw new IllegalArgumentException("retention is unknown, or has been changed: " + published);
        }
        return timetable;
    }

    /** The first stamp without the edge, if this is its last record's. */
    long expiry(long a, long b, long stamp) {
        if (retentionS == 0) {
            return NEVER;
        }
        long window = 1_000 * retentionS / epochMs;
        long epoch = stamp / epochMs;
        long seen = epoch;
        long allowedMs = 0;
        boolean staggered = eras.floorEntry(epoch).getValue().staggered;
        for (var era : eras.tailMap(eras.floorKey(epoch), true).entrySet()) {
            Visits visits = era.getValue();
            long visit = firstVisit(a, b, visits, staggered, Math.max(era.getKey(), seen + window + 1));
            allowedMs += Math.max(slackMs(), visits.period() * epochMs);
            Long next = eras.higherKey(era.getKey());
            if (next == null || visit < next) {
                long lateMs = visit * epochMs - stamp - 1_000 * retentionS;
                if (lateMs <= 0 || lateMs > allowedMs) {
                    throw new IllegalStateException("the documented rule leaves the promised bounds");
                }
                return visit * epochMs;
            }
            seen = era.getKey() <= epoch ? Math.min(visit - window - 1, next - 1) : seen;
        }
        throw new IllegalStateException("the last era has no end");
    }

    private long firstVisit(long a, long b, Visits visits, boolean staggered, long earliest) {
        long cells = staggered ? visits.steps * visits.laps : visits.steps;
        long gap = staggered ? Math.min(visits.steps, Math.ceilDiv(10_000, visits.stride * epochMs)) : visits.steps;
        long cell = BigInteger.valueOf(key(Math.min(a, b)))
                .multiply(BigInteger.valueOf(parts * cells))
                .shiftRight(50)
                .longValueExact();
        long phase = (key(Math.max(a, b)) % visits.laps * gap + cell % cells) * visits.stride;
        return earliest + Math.floorMod(phase - earliest, visits.period());
    }

    private Visits visitsAt(JsonNode pace, boolean staggered) {
        if (pace.isObject()) {
            return new Visits(
                    beat(), pace.path("steps").asLong(), pace.path("laps").asLong(), staggered);
        }
        long laps = Math.clamp(slackMs() / 60_000, 1, 32);
        long stride = Math.max(beat(), Math.ceilDiv(slackMs() / epochMs, 32_768));
        return new Visits(stride, slackMs() / epochMs / stride / laps, laps, staggered);
    }

    long slackMs() {
        return Math.max(1_000 * retentionS / 30, 20_000);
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
