package dev.tercet.backup;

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

    /** The byte spans two windows. */
    private long grainMs() {
        return Math.max(LEAST_GRAIN_MS, 2_000 * retentionS / GRAINS);
    }

    private long newest() {
        return Math.ceilDiv(watermark, grainMs());
    }
}
