package dev.tercet.closing;

import dev.tercet.platform.tuning.ClosingTuning;

/**
 * Decides at a duty's home whether its epochs are cheaper to copy than to compute again. Copying spares the shadow site
 * every lookup, and costs the link the changes and the credits. Those are small when most records are repeats.
 */
final class CopyCost {
    /** A site that copies goes on until a limit, other than that on bytes, is passed by this factor, since each switch starts a team again. */
    private static final double SLACK = 1.5;

    private final ClosingTuning tuning;
    private final int parts;
    private long sinceMillis;
    private long records;
    private long entries;
    private long bytes;
    private boolean isCheap;

    CopyCost(ClosingTuning tuning, int parts, long nowMillis) {
        this.tuning = tuning;
        this.parts = parts;
        this.sinceMillis = nowMillis;
    }

    /** @param epochEntries those that came or went, two for each edge */
    void addRecords(long epochRecords, long epochEntries) {
        records += epochRecords;
        entries += epochEntries;
    }

    /** @param outputBytes of changes and credits */
    void addOutput(long outputBytes) {
        bytes += outputBytes;
    }

    /**
     * To be called several times a second.
     *
     * @param linkLoad how full the link to the shadow site is, from 0 to 1
     */
    void review(long nowMillis, double linkLoad) {
        long elapsedMillis = nowMillis - sinceMillis;
        double slack = isCheap ? SLACK : 1;
        if (elapsedMillis >= tuning.copyReviewMillis) {
            isCheap = 1_000 * slack * records * parts >= tuning.leastCopiedRecordsPerS * (double) elapsedMillis
                    && entries <= 2 * slack * tuning.copiedChangeShare * records
                    && bytes <= tuning.copiedBytesPerRecord * records;
            sinceMillis = nowMillis;
            records = 0;
            entries = 0;
            bytes = 0;
        }
        isCheap &= linkLoad < tuning.fullLinkShare * slack / SLACK;
    }

    boolean isCheap() {
        return isCheap;
    }
}
