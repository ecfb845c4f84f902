package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides whether a shadow site computes although its home site asks it to stand by. It does once the duty has
 * {@linkplain LostGround lost a few seconds}.
 *
 * <p>But admission slows ingest down before that, if the home site is merely slow. So a site with time, processors and memory to spare
 * also makes a <i>trial</i> when the home site is busy nearly all the time. If it then {@linkplain Standing outruns} the
 * home site, that stops asking. Otherwise the duty is just a heavy one, and the next trial waits longer.
 */
final class Relief {
    private final Platform platform;
    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final LostGround lost;
    private final Backoff helping;
    private final Backoff betweenTrials;
    private final BusyShare homeSite;
    private final BusyShare ownDuties;
    private long trialUntilMillis = Long.MIN_VALUE;
    private long reviewedMillis;
    /** Of this machine, lately. */
    private double processorLoad;

    Relief(Platform platform, ClusterState state, Peers peers) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().closing();
        this.state = state;
        this.peers = peers;
        this.lost = new LostGround(tuning, state.record().settings().epochMs(), scheduler.monotonicMillis());
        this.helping = new Backoff(scheduler, tuning.helpMillis, tuning.maxComputingAnywayMillis, tuning.helpMillis);
        this.betweenTrials = new Backoff(
                scheduler, tuning.betweenTrialsMillis, tuning.maxBetweenTrialsMillis, tuning.maxBetweenTrialsMillis);
        this.reviewedMillis = scheduler.monotonicMillis();
        this.homeSite = new BusyShare(tuning.busyMemoryMillis);
        this.ownDuties = new BusyShare(tuning.busyMemoryMillis);
    }

    /**
     * To be called several times a second.
     *
     * @param credited every part at this site has the credits of this epoch
     * @param atHome the home site's team
     * @param hasMemory whether this replica could compute without making any lookup on its node read a page
     */
    boolean isNeeded(boolean isAsked, long credited, List<From<GraphReport>> atHome, boolean hasMemory) {
        long now = scheduler.monotonicMillis();
        double homeShare = homeSite.observe(now, atHome);
        double ownShare = ownDuties.observe(now, ownLeaders());
        double weight = Math.min(1, (double) (now - reviewedMillis) / tuning.busyMemoryMillis);
        processorLoad += weight * (scheduler.processorLoad() - processorLoad);
        reviewedMillis = now;
        long home = atHome.stream()
                .mapToLong(leader -> leader.report().applied())
                .min()
                .orElse(0);
        if (!isAsked) {
            lost.forget(now);
            if (now < trialUntilMillis) {
                trialUntilMillis = now;
                betweenTrials.reset();
                help();
            }
        } else if (lost.isTooMuch(now, Math.min(home, credited), home)) {
            help();
        } else if (hasMemory
                && processorLoad <= tuning.mostTrialLoad
                && homeShare >= Math.max(tuning.saturatedShare, tuning.slowerFactor * ownShare)
                && !helping.isWaiting()
                && !betweenTrials.isWaiting()) {
            platform.counters().increment(Counter.GRAPH_TRIALS);
            trialUntilMillis = now + tuning.trialMillis;
            betweenTrials.fail();
        }
        return helping.isWaiting() || now < trialUntilMillis;
    }

    private void help() {
        if (!helping.isWaiting()) {
            helping.fail();
        }
    }

    /** One part stands for each duty whose home this is, since a leader is busy for as long as its team is. */
    private List<From<GraphReport>> ownLeaders() {
        Plan plan = state.record().layout().plan();
        return IntStream.range(0, state.record().layout().duties())
                .filter(duty -> plan.home(duty) == state.site())
                .boxed()
                .flatMap(duty -> peers.graphs(new Part(duty, 0)).stream())
                .filter(replica -> state.record().topology().siteOf(replica.node()) == state.site())
                .toList();
    }
}
