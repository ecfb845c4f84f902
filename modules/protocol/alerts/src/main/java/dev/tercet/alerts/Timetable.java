package dev.tercet.alerts;

import dev.tercet.platform.tuning.AlertTuning;

/**
 * When scans are made, and how far back each looks. <b>All that a scan reads must lie within the cluster's history</b>,
 * so a short history shortens every time in proportion.
 *
 * @param wayBackMillis how far a late scan may be behind the newest one that is due
 */
record Timetable(int windowS, long stepMillis, long trailMillis, long wayBackMillis) {
    static Timetable of(AlertTuning tuning, long historyMillis) {
        double share = Math.min(1, (double) historyMillis / tuning.fullHistoryMillis);
        int windowS = Math.max(1, (int) (share * tuning.windowS));
        long stepMillis = tuning.stepMillis * windowS / tuning.windowS;
        long trailMillis = (long) (share * tuning.trailMillis);
        // The newest scan may be a step old, and T may move by another while it runs.
        long roomMillis = historyMillis - trailMillis - 1_000L * windowS - 2 * stepMillis;
        long wayBackMillis = Math.clamp(roomMillis, 0, historyMillis * 2 / 3);
        return new Timetable(windowS, stepMillis, trailMillis, wayBackMillis / stepMillis * stepMillis);
    }
}
