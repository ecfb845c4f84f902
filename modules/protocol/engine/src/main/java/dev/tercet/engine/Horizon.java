package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.model.Settings;

/**
 * Keeps the {@link Schedule}'s horizon ahead of the lanes, and gives new rules their epoch. A horizon that is too near
 * holds T back, and one that is too far delays every change of rules, since it can never move back.
 */
record Horizon(ClusterState state, LaneTime time, Leaps leaps, Pacer pacer, TransferRest rest, long leadMillis) {
    /** Whether the schedule is worth a write of its own. Otherwise it moves along with T. */
    boolean isDue(Progress present) {
        long now = time.now(present);
        return hasNewRules(present)
                || (present.schedule().horizon() < now + state.record().epochs(leadMillis * 3 / 4)
                        && target(present.schedule(), now) > present.schedule().horizon());
    }

    Schedule next(Progress present) {
        ClusterRecord record = state.record();
        Schedule schedule = hasNewRules(present) ? present.schedule().withNextRules() : present.schedule();
        long now = time.now(present);
        long held = state.exportHolds().oldest();
        Schedule next = schedule.reaching(target(schedule, now))
                .from(Math.min(present.archived() - record.historyEpochs(), held));
        if (record.format() < Schedule.FADING_FORMAT) {
            return next;
        }
        Settings settings = record.settings();
        return next.with(next.fading()
                .settling(
                        settings.stampOf(
                                Math.max(record.firstEpoch(), present.schedule().horizon())),
                        settings.stampOf(next.horizon()),
                        settings.stampOf(Math.min(present.watermark() - record.historyEpochs(), held))));
    }

    private long target(Schedule schedule, long now) {
        return leaps.mayMove(schedule, now) && !rest.isNeeded(state.record(), schedule, now)
                ? pacer.allow(schedule, now + state.record().epochs(leadMillis))
                : 0;
    }

    private boolean hasNewRules(Progress present) {
        return state.record().newestRules().number() > present.schedule().newest();
    }
}
