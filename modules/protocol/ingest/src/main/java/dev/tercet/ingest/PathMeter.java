package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;

/**
 * The speed of the links, gateways and tallies: the work that has lately been counted, over the time for which it queued.
 * They report no time of their own, and hold several epochs at once, so a {@link Meter} would misjudge T's leaps.
 */
final class PathMeter {
    private final AdmissionTuning tuning;
    private double work;
    private double busyMillis;
    private double openMillis;
    private double openBusyMillis;
    private double usualSealMillis;
    private double usualWaitMillis;
    private long narrowMillisLeft;
    private long narrowForMillis;

    PathMeter(AdmissionTuning tuning) {
        this.tuning = tuning;
        usualSealMillis = (double) tuning.newsMillis;
        usualWaitMillis = (double) tuning.stalledMillis;
    }

    /**
     * How busy the path is: 0 while epochs take their time of transit, and 1 from twice that. But unusually late seals beside
     * idle teams show a full link. Its feeds give up once they queue, so the result then passes 1, which keeps the wait short.
     *
     * @param sealMillis the age of the last epoch that every lane has sealed
     * @param waitMillis that of the last which is counted
     */
    double pressure(long elapsedMillis, long sealMillis, long waitMillis, boolean teamsWait) {
        boolean isNarrow = teamsWait
                && sealMillis > usualSealMillis + tuning.unusualMillis
                && (narrowMillisLeft > 0 || waitMillis < tuning.targetDebtMillis);
        narrowMillisLeft = isNarrow ? tuning.failoverMillis : narrowMillisLeft - elapsedMillis;
        narrowForMillis = narrowMillisLeft > 0 ? narrowForMillis + elapsedMillis : 0;
        if (waitMillis < tuning.targetDebtMillis) {
            double weight = (double) elapsedMillis
                    / ((narrowMillisLeft > 0 ? tuning.newUsualMillis : tuning.periodMillis) + elapsedMillis);
            usualSealMillis += weight * (sealMillis - usualSealMillis);
            usualWaitMillis += weight * (waitMillis - usualWaitMillis);
        }
        return narrowMillisLeft > 0
                ? Math.clamp(waitMillis / (usualWaitMillis + tuning.unusualMillis / 2.0), 1, 3)
                : Math.clamp((double) waitMillis / tuning.transitMillis - 1, 0, 1);
    }

    /** Notes a time with work at hand, and the work that was counted at its end. */
    void observe(long elapsedMillis, double pressure, long countedWork) {
        openMillis += (double) elapsedMillis;
        openBusyMillis += elapsedMillis * pressure;
        if (countedWork > 0) {
            work = faded(work) + countedWork;
            busyMillis = faded(busyMillis) + openBusyMillis;
            openMillis = 0;
            openBusyMillis = 0;
        }
    }

    /** Notes that something else explains the stop. It explains no seals that were late well before, as a full link delays gossip too. */
    void excuse() {
        openMillis = 0;
        openBusyMillis = 0;
        narrowMillisLeft = narrowForMillis > tuning.transitMillis ? tuning.failoverMillis : 0;
    }

    double perS() {
        return speed(work, busyMillis);
    }

    /** It falls while nothing is counted for longer than usual. */
    double presentPerS() {
        return openMillis < tuning.stalledMillis
                ? perS()
                : Math.min(perS(), speed(faded(work), faded(busyMillis) + openBusyMillis));
    }

    private double speed(double done, double millis) {
        return millis < tuning.hiccupMillis ? Double.POSITIVE_INFINITY : 1_000 * done / millis;
    }

    private double faded(double sum) {
        return sum * tuning.speedMillis / (tuning.speedMillis + openMillis);
    }
}
