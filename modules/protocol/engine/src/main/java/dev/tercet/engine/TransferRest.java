package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Schedule;
import dev.tercet.model.Transfer;
import dev.tercet.platform.tuning.Tuning;

/**
 * A {@link Transfer} has a step in every half second of its rules, even while it is paused, so T would crawl through a stop.
 * The {@link Horizon} therefore waits before such a gap, until the {@link Reassigner} has put the next step off to the present.
 */
record TransferRest(long longestGapMillis) {
    static TransferRest of(Tuning tuning) {
        return new TransferRest(tuning.forgetting().crossingMillis);
    }

    boolean isNeeded(ClusterRecord record, Schedule schedule, long now) {
        if (schedule.newest() != record.newestRules().number()) {
            return record.newestRules().assignment().transfer() != null && isLong(record, schedule.horizon(), now);
        }
        Transfer transfer = record.newestRulesIn(schedule).assignment().transfer();
        return transfer != null
                && isLong(
                        record,
                        transfer.nextStep(schedule.horizon(), record.settings().stepEpochs()),
                        now);
    }

    private boolean isLong(ClusterRecord record, long from, long now) {
        return from < now - record.epochs(longestGapMillis);
    }
}
