package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;

/** How busy the links, gateways and tallies are. They report no time, so it follows from how long epochs wait. */
final class PathLoad {
    private final AdmissionTuning tuning;
    private double usualSealMillis;
    private double usualWaitMillis;
    private long narrowMillisLeft;

    PathLoad(AdmissionTuning tuning) {
        this.tuning = tuning;
        usualSealMillis = (double) tuning.newsMillis;
        usualWaitMillis = (double) tuning.stalledMillis;
    }

    /**
     * Returns 0 while epochs take their time of transit, and 1 from twice that. But unusually late seals beside idle teams
     * show a full link. Its feeds give up once they queue, so the result then passes 1, which keeps the wait near its usual.
     *
     * @param sealMillis the age of the last epoch that every lane has sealed
     * @param waitMillis that of the last which is counted
     */
    double observe(long elapsedMillis, long sealMillis, long waitMillis, boolean areTeamsIdle) {
        boolean isNarrow = areTeamsIdle
                && sealMillis > usualSealMillis + tuning.unusualMillis
                && (narrowMillisLeft > 0 || waitMillis < tuning.targetDebtMillis);
        narrowMillisLeft = isNarrow ? tuning.failoverMillis : narrowMillisLeft - elapsedMillis;
        if (waitMillis < tuning.targetDebtMillis) {
            double weight = (double) elapsedMillis
                    / ((narrowMillisLeft > 0 ? tuning.newUsualMillis : tuning.periodMillis) + elapsedMillis);
            usualSealMillis += weight * (sealMillis - usualSealMillis);
            usualWaitMillis += weight * (waitMillis - usualWaitMillis);
        }
        return narrowMillisLeft > 0
                ? Math.clamp(waitMillis / (usualWaitMillis + tuning.unusualMillis / 2.0), 0, 3)
                : Math.clamp((double) waitMillis / tuning.transitMillis - 1, 0, 1);
    }

    /** Notes that something else explains the late seals. */
    void excuse() {
        narrowMillisLeft = 0;
    }
}
