package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;

/**
 * <b>A lane that stays at its {@link BacklogLimit} admits evenly.</b> Room comes in lumps, whenever T moves. Filling it at
 * once would make a few huge epochs, each of which goes through one stage at a time while the others are idle. So the
 * lane admits at T's speed, and a little faster or slower as it is under or over its limit.
 */
final class Pace {
    private final AdmissionTuning tuning;
    private long firstFullMillis;
    private long lastFullMillis = Long.MIN_VALUE / 2;
    private long observedMillis;
    private long room;
    private double due;

    Pace(AdmissionTuning tuning) {
        this.tuning = tuning;
    }

    /** Notes that T has passed some of the lane's records while others were kept out. */
    void noteFull(long nowMillis) {
        firstFullMillis = nowMillis - lastFullMillis < tuning.periodMillis ? firstFullMillis : nowMillis;
        lastFullMillis = nowMillis;
    }

    /** For how long that has kept happening. */
    long fullMillis(long nowMillis) {
        return nowMillis - lastFullMillis < tuning.periodMillis ? lastFullMillis - firstFullMillis : 0;
    }

    /** What a single pause has held up is let in at once. */
    boolean applies(long nowMillis) {
        return fullMillis(nowMillis) >= tuning.paceMillis;
    }

    /** @param records what the lane may admit over the next {@code paceMillis} */
    void observe(long nowMillis, long records) {
        room = Math.max(0, records);
        double perMilli = (double) room / tuning.paceMillis;
        due = Math.min(due + perMilli * (nowMillis - observedMillis), perMilli * tuning.paceBurstMillis);
        observedMillis = nowMillis;
    }

    long room() {
        return room;
    }

    boolean isDue() {
        return due > 0;
    }

    /** A batch may overdraw the pace, but only the last one is owed for. */
    void take(int records) {
        due = Math.max(0, due) - records;
    }
}
