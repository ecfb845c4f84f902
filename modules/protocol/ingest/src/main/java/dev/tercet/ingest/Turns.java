package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;

/**
 * <b>In an overload, lanes take turns with batches so large that there is no room for one in every lane.</b> Otherwise
 * each would take one whenever T moves, and T would wait for all of them together.
 *
 * <p>A turn needs room in the cluster as a whole, and a lane that holds no more than a trickle. The lane that has lately
 * had least goes first, and each of the others waits long enough to hear whether those before it have used the room.
 */
final class Turns {
    private final AdmissionTuning tuning;
    private final Throughput throughput;
    private final LaneId id;
    private long fullMillis;
    private boolean isOurs;
    private double largeRecords;

    Turns(AdmissionTuning tuning, Throughput throughput, LaneId id, long nowMillis) {
        this.tuning = tuning;
        this.throughput = throughput;
        this.id = id;
        this.fullMillis = nowMillis;
    }

    /** A batch is large if it has more records than this. */
    static double largeRecords(AdmissionTuning tuning, Throughput throughput) {
        return Math.max(tuning.minBacklogRecords, throughput.meanPerS() * tuning.turnBacklogMillis / 1_000);
    }

    /** To be called several times a second. */
    void observe(long nowMillis) {
        boolean hasRoom = throughput.passesAllWithin(tuning.turnBacklogMillis);
        fullMillis = hasRoom ? fullMillis : nowMillis;
        largeRecords = largeRecords(tuning, throughput);
        int place = throughput.lanesHoldingAtMost(tuning.minBacklogRecords).indexOf(id);
        isOurs = hasRoom && place >= 0 && nowMillis - fullMillis >= place * tuning.turnMillis;
    }

    /** Whether such a batch needs a turn, and it is not this lane's. */
    boolean keepOut(long records) {
        return !isOurs && records > largeRecords;
    }
}
