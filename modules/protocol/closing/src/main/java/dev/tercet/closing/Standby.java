package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Lead;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.List;

/**
 * Decides whether a shadow site <i>stands by</i>: it copies the home site's changes and credits, and leaves its processors,
 * memory and disks to the duties whose home it is. A home leader asks for that while it is {@linkplain DiskLoad
 * disk-bound}, or while copies are {@linkplain CopyCost cheap}. The site computes again as soon as the home site lacks a
 * part, or the duty has {@linkplain LostGround lost a few seconds}.
 *
 * <p>It also computes one <i>sample</i> epoch now and then, which the usual comparisons of replicas check against the home
 * site's. The samples are fixed by their numbers, so a team needs no agreement: each of its replicas stops copying just
 * before one, and leads until all have passed it.
 */
final class Standby {
    private final Scheduler scheduler;
    private final LostGround lost;
    private final Backoff helping;
    private final Counters counters;
    /** A whole number of steps, so that a sample is not among the epochs that coarse stamps leave empty. */
    private final long samplePeriod;

    private boolean standsBy;
    private boolean samples;

    Standby(Platform platform, ClusterState state) {
        this.scheduler = platform.scheduler();
        this.counters = platform.counters();
        ClosingTuning tuning = platform.tuning().closing();
        this.helping = new Backoff(scheduler, tuning.helpMillis, tuning.maxComputingAnywayMillis, tuning.helpMillis);
        this.lost = new LostGround(tuning, state.record().settings().epochMs(), scheduler.monotonicMillis());
        long step = state.record().settings().stepEpochs();
        this.samplePeriod = step * Math.ceilDiv(state.record().epochs(tuning.sampleMillis), step);
    }

    /**
     * To be called several times a second.
     *
     * @param applied this replica's epoch
     * @param here the team that would compute at this site
     * @param atHome the home site's, or nobody if that is this site
     */
    void review(long applied, List<From<GraphReport>> here, List<From<GraphReport>> atHome) {
        boolean stoodBy = standsBy;
        boolean sampled = samples;
        standsBy = shouldStandBy(here, atHome);
        samples = standsBy && slowest(here) < (applied + 1) / samplePeriod * samplePeriod;
        if (standsBy && !stoodBy) {
            counters.increment(Counter.GRAPH_STANDBYS);
        }
        if (samples && !sampled) {
            counters.increment(Counter.GRAPH_SAMPLES);
        }
    }

    boolean standsBy() {
        return standsBy;
    }

    boolean copies() {
        return standsBy && !samples;
    }

    /** How far a leader that stands by at this epoch may copy. */
    long lastToCopy(long applied) {
        return (applied / samplePeriod + 1) * samplePeriod - 1;
    }

    /** Every part goes by the slowest of both teams, so that all of them come to the same conclusion. */
    private boolean shouldStandBy(List<From<GraphReport>> here, List<From<GraphReport>> atHome) {
        long now = scheduler.monotonicMillis();
        if (here.isEmpty()
                || atHome.stream().noneMatch(leader -> leader.report().lead().role() == Lead.Role.BOTH_SITES)) {
            lost.forget(now);
            return false;
        }
        // A sample on a cold cache is slow, which is no reason to compute more.
        long slowest = samples ? slowest(atHome) : Math.min(slowest(here), slowest(atHome));
        if (lost.isTooMuch(now, slowest, slowest(atHome)) && !helping.isWaiting()) {
            helping.fail();
        }
        return !helping.isWaiting();
    }

    private static long slowest(List<From<GraphReport>> team) {
        return team.stream()
                .mapToLong(leader -> leader.report().applied())
                .min()
                .orElseThrow();
    }
}
