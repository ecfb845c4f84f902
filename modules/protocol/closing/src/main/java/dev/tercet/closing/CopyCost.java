package dev.tercet.closing;

import dev.tercet.platform.tuning.ClosingTuning;

/**
 * Decides at a duty's home whether its epochs are cheaper to copy than to compute again. Copying spares the shadow site
 * every lookup and intersection, and costs the link the credits, and the changes or their sketches.
 */
final class CopyCost {
    /**
     * The way to the shadow site.
     *
     * @param load how full it is, from 0 to 1
     * @param hasSketches whether the changes would cross it as sketches
     */
    record Link(double load, double mbitS, boolean hasSketches) {
        /** For a link that is down or slow, and for a replica that computes for no other site. */
        static final Link FULL = new Link(1, 1, false);
    }

    /** A site that copies goes on until a limit, other than that on bytes, is passed by this factor, since each switch starts a team again. */
    private static final double SLACK = 1.5;

    /** A sketch takes about this share of the changes under retention, and far less without (journal/sketches.md). */
    private static final double SKETCH_SHARE = 0.2;

    private final ClosingTuning tuning;
    private final int parts;
    private long sinceMillis;
    private long records;
    private long creditBytes;
    private long changeBytes;
    private boolean isCheap;

    CopyCost(ClosingTuning tuning, int parts, long nowMillis) {
        this.tuning = tuning;
        this.parts = parts;
        this.sinceMillis = nowMillis;
    }

    void addRecords(long epochRecords) {
        records += epochRecords;
    }

    void addOutput(long epochCreditBytes, long epochChangeBytes) {
        creditBytes += epochCreditBytes;
        changeBytes += epochChangeBytes;
    }

    /** To be called several times a second. */
    void review(long nowMillis, Link link) {
        long elapsedMillis = nowMillis - sinceMillis;
        double slack = isCheap ? SLACK : 1;
        boolean isBusy = 1_000 * slack * records * parts
                >= tuning.leastCopiedRecordsPerS * (double) Math.max(elapsedMillis, tuning.copyReviewMillis);
        // A load that has just begun is judged as soon as it is known to be large.
        if (elapsedMillis >= (isBusy && !isCheap ? tuning.copyReviewMillis / 5 : tuning.copyReviewMillis)) {
            double bytes = creditBytes + changeBytes * (link.hasSketches ? SKETCH_SHARE : 1);
            double addedLoad = isCheap ? 0 : 8e-3 * bytes * parts / elapsedMillis / link.mbitS;
            isCheap = isBusy
                    && bytes <= tuning.copiedBytesPerRecord * records
                    && link.load + addedLoad < tuning.fullLinkShare;
            sinceMillis = nowMillis;
            records = 0;
            creditBytes = 0;
            changeBytes = 0;
        }
        isCheap &= link.load < tuning.fullLinkShare * slack / SLACK;
    }

    boolean isCheap() {
        return isCheap;
    }
}
