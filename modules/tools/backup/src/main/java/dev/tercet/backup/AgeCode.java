package dev.tercet.backup;

import java.util.function.LongBinaryOperator;

/**
 * How a backup says when an edge was last seen: by one more byte in the second number of its pair. The byte is the time
 * in grains, rounded up, modulo 256. So it stays the same from one backup to the next unless the edge is seen again.
 *
 * @param retentionS 0 for a backup without ages, whose pairs have no such byte
 */
record AgeCode(long watermark, long retentionS) {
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
        return new Pairs() {
            private boolean hasAge = ages.next();

            @Override
            boolean next() {
                if (!edges.next()) {
                    return false;
                }
                long latest = Long.MIN_VALUE;
                for (; hasAge && edges.compareTo(ages.first, number(ages.second)) >= 0; hasAge = ages.next()) {
                    if (edges.compareTo(ages.first, number(ages.second)) == 0) {
                        latest = Math.max(latest, lastSeen(ages.second));
                    }
                }
                first = edges.first;
                second = pack(
                        edges.second, latest == Long.MIN_VALUE ? withoutAge.applyAsLong(first, edges.second) : latest);
                return true;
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
