package dev.tercet.engine;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Erasure;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ForgettingTuning;
import dev.tercet.query.Answerer;
import java.util.List;

/**
 * Says how many steps an erasure takes. A hub may have grown behind a frozen T, and must not leave in one epoch. A
 * figure that is too low makes a step longer, and never an answer wrong.
 */
record ErasureSteps(Platform platform, Membership membership, Answerer answerer) {
    int of(List<Long> numbers) {
        ForgettingTuning tuning = platform.tuning().forgetting();
        ClusterState state = membership.state();
        long contacts = answerer.subscribers(numbers, Moment.LATEST).subscribers().stream()
                .mapToLong(Answers.Subscriber::contacts)
                .sum();
        long watermark = state.progress().watermark();
        long tallied = Math.max(watermark, new Frontier(state, membership.peers()).tallied());
        if (tallied - watermark > state.record().epochs(platform.tuning().deadlines().lateMillis)) {
            contacts = Math.max(contacts, answerer.contactsAt(numbers, tallied));
        }
        long steps = Math.max(
                Math.ceilDiv(contacts, tuning.erasedPerStep),
                Math.ceilDiv(bytesPerhapsAfter(tallied), tuning.uncountedBytesPerStep));
        return Math.clamp(steps, 1, Erasure.MAX_STEPS);
    }

    /** While the lanes are far ahead of the tallies, nobody knows whose edges they hold. */
    private long bytesPerhapsAfter(long tallied) {
        long far = membership.state().record().epochs(platform.tuning().deadlines().freshMillis);
        return membership.peers().liveReports().stream()
                .flatMap(report -> report.lanes().stream())
                .filter(lane -> lane.sealed() > tallied + far)
                .mapToLong(LaneReport::backlogBytes)
                .sum();
    }
}
