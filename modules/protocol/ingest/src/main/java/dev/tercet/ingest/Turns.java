package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;

/**
 * <b>In an overload, lanes take turns with batches that are larger than their whole {@link BacklogLimit}.</b> Otherwise
 * each would take one whenever T moves, and T would wait for all of them together.
 *
 * <p>A turn needs room in the cluster as a whole. The lane that has lately had least goes first, and each of the others
 * waits long enough to hear whether those before it have used the room.
 */
final class Turns {
    private final AdmissionTuning tuning;
    private final Throughput throughput;
    private final LaneId id;
    private long fullMillis;
    private boolean isOurs;

    Turns(AdmissionTuning tuning, Throughput throughput, LaneId id, long nowMillis) {
        this.tuning = tuning;
        this.throughput = throughput;
        this.id = id;
        this.fullMillis = nowMillis;
    }

    /** To be called several times a second. */
    void observe(long nowMillis) {
        boolean hasRoom = throughput.passesAllWithin(tuning.quietestBacklogMillis);
        fullMillis = hasRoom ? fullMillis : nowMillis;
        int place = throughput.emptyLanes().indexOf(id);
        isOurs = hasRoom && place >= 0 && nowMillis - fullMillis >= place * tuning.turnMillis;
    }

    boolean isOurs() {
        return isOurs;
    }
}
