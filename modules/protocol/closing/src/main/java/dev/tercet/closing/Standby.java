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
import java.util.function.ToLongFunction;

/**
 * Decides whether a shadow site <i>stands by</i>: it takes the home site's results, and leaves its processors, memory and
 * disks to the duties whose home it is. A home leader asks for that while it is {@linkplain DiskLoad disk-bound}, or while
 * copies are {@linkplain CopyCost cheap}. The site computes again as soon as the home site lacks a part, or the duty has
 * {@linkplain LostGround lost a few seconds}.
 *
 * <p>It also computes one <i>sample</i> epoch now and then, which is checked against the home site's. The samples are fixed
 * by their numbers, so a team needs no agreement: each of its replicas stops its change log just before one, and leads
 * until all have passed it. The credits are copied all the while, so no count waits for a sample.
 */
final class Standby {
    private final Scheduler scheduler;
    private final LostGround lost;
    private final Backoff helping;
    private final Counters counters;
    /** A whole number of steps, so that a sample is not among the epochs that coarse stamps leave empty. */
    private final long samplePeriod;

    private boolean siteStandsBy;
    private boolean standsBy;
    private boolean samples;
    private long slowest;

    Standby(Platform platform, ClusterState state) {
        this.counters = platform.counters();
        this.scheduler = platform.scheduler();
        ClosingTuning tuning = platform.tuning().closing();
        this.helping = new Backoff(scheduler, tuning.helpMillis, tuning.maxComputingAnywayMillis, tuning.helpMillis);
        this.lost = new LostGround(tuning, state.record().settings().epochMs(), scheduler.monotonicMillis());
        long step = state.record().settings().stepEpochs();
        this.samplePeriod = step * Math.ceilDiv(state.record().epochs(tuning.sampleMillis), step);
    }

    /**
     * To be called several times a second. Every part goes by the slowest of both teams, so that all of them come to the
     * same conclusion.
     *
     * @param logged this replica's epoch
     * @param isInTeam whether it is one of those here
     * @param here the team that would compute at this site
     * @param atHome the home site's, or nobody if that is this site
     */
    void review(long logged, boolean isInTeam, List<From<GraphReport>> here, List<From<GraphReport>> atHome) {
        boolean isAsked = !here.isEmpty()
                && atHome.stream().anyMatch(leader -> leader.report().lead().role() == Lead.Role.BOTH_SITES);
        long now = scheduler.monotonicMillis();
        long home = least(atHome, GraphReport::applied);
        if (!isAsked) {
            lost.forget(now);
        } else if (lost.isTooMuch(now, Math.min(home, least(here, GraphReport::credited)), home)
                && !helping.isWaiting()) {
            helping.fail();
        }
        siteStandsBy = isAsked && !helping.isWaiting();
        slowest = least(here, GraphReport::logged);
        standsBy = counted(Counter.GRAPH_STANDBYS, standsBy, siteStandsBy && isInTeam);
        samples = counted(
                Counter.GRAPH_SAMPLES, samples, standsBy && slowest < (logged + 1) / samplePeriod * samplePeriod);
    }

    /** Whether this replica would lead, if its site did not stand by. */
    boolean standsBy() {
        return standsBy;
    }

    boolean samples() {
        return samples;
    }

    boolean copies() {
        return siteStandsBy && !samples;
    }

    /** Every part at this site has logged this epoch. */
    long slowest() {
        return slowest;
    }

    /** How far this replica may copy changes from that epoch on. */
    long lastToCopy(long logged) {
        return standsBy ? (logged / samplePeriod + 1) * samplePeriod - 1 : Long.MAX_VALUE;
    }

    private boolean counted(Counter starts, boolean was, boolean is) {
        if (is && !was) {
            counters.increment(starts);
        }
        return is;
    }

    private static long least(List<From<GraphReport>> team, ToLongFunction<GraphReport> epoch) {
        return team.stream().map(From::report).mapToLong(epoch).min().orElse(0);
    }
}
