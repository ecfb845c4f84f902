package dev.tercet.backup;

import java.util.function.LongBinaryOperator;

/**
 * How a backup says when an edge was last seen: by one more byte in the second number of its pair. The byte is the time
 * in grains, rounded up, modulo 256. So it stays the same from one backup to the next unless the edge is seen again.
 *
 * @param retentionS 0 for a backup without ages, whose pairs have no such byte
 */
record AgeCode(long watermark, long retentionS) {
    /** Stands for the stamp of an edge of which nothing is known. */
    static final long UNKNOWN = Long.MIN_VALUE;

    private static final int GRAINS = 1 << Byte.SIZE;
    private static final long LEAST_GRAIN_MS = 1_000;

    long pack(long larger, long lastSeen) {
        if (retentionS == 0) {
            return larger;
        }
        long grain = Math.clamp(Math.ceilDiv(lastSeen, grainMs()), newest() - GRAINS + 1, newest());
        return larger << Byte.SIZE | Math.floorMod(grain, GRAINS);
    }

    long number(long packed) {
        return retentionS == 0 ? packed : packed >>> Byte.SIZE;
    }

    long lastSeen(long packed) {
        return retentionS == 0
                ? watermark
                : Math.min(watermark, grainMs() * (newest() - Math.floorMod(newest() - packed, GRAINS)));
    }

    /**
     * Joins two ascending lists.
     *
     * @param ages packed
     * @param withoutAge says when an edge that has no age was last seen
     */
    Pairs join(Pairs edges, Pairs ages, LongBinaryOperator withoutAge) {
        LongBinaryOperator known = lookUp(ages);
        return new Pairs() {
            @Override
            boolean next() {
                if (!edges.next()) {
                    return false;
                }
                first = edges.first;
                long stamp = known.applyAsLong(first, edges.second);
                second = pack(edges.second, stamp == UNKNOWN ? withoutAge.applyAsLong(first, edges.second) : stamp);
                return true;
            }
        };
    }

    /** Gives an edge's latest stamp in a packed, ascending list, or {@link #UNKNOWN}. It must be asked in ascending order. */
    LongBinaryOperator lookUp(Pairs ages) {
        return new LongBinaryOperator() {
            private boolean hasAge = ages.next();

            @Override
            public long applyAsLong(long smaller, long larger) {
                long latest = UNKNOWN;
                for (; hasAge && !isPast(smaller, larger); hasAge = ages.next()) {
                    if (ages.first == smaller && number(ages.second) == larger) {
                        latest = Math.max(latest, lastSeen(ages.second));
                    }
                }
                return latest;
            }

            private boolean isPast(long smaller, long larger) {
                return ages.first == smaller ? number(ages.second) > larger : ages.first > smaller;
            }
        };
    }

    /** The byte spans two windows. */
    private long grainMs() {
        return Math.max(LEAST_GRAIN_MS, 2_000 * retentionS / GRAINS);
    }

    private long newest() {
        return Math.ceilDiv(watermark, grainMs());
    }
}
