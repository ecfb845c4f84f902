package dev.tercet.engine;

import dev.tercet.closing.AgeSurvey;
import dev.tercet.closing.AgeSurvey.Backlog;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.RetentionPolicy.Era;
import dev.tercet.model.RetentionPolicy.Pace;
import dev.tercet.model.Settings;
import dev.tercet.model.Sweep;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ForgettingTuning;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks at the edges that are about to expire, and gives them a slower timetable if they are too many. Departures cannot
 * be refused, and the rules are settled up to the horizon, so it must act before T is late.
 *
 * <p>It works from estimates, but all it does is to publish an era, as an operator would. So the answers stay exact.
 * Each survey looks one period ahead. After a stop or a restore, the horizon waits for a new one. If T would be slow to
 * cross the gap, an era puts all visits off until the present, and paces what has piled up.
 */
final class Pacer {
    private static final Logger LOG = LoggerFactory.getLogger(Pacer.class);

    /** One era is left for the operator. */
    private static final int SLOTS_TO_SLOW_DOWN = 2;

    /** There must be room to slow down again. */
    private static final int SLOTS_TO_SPEED_UP = 4;

    private final Platform platform;
    private final ForgettingTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Settings settings;
    private final RecordEditor editor;
    private final AgeSurvey survey;
    private final Pacing pacing;
    private final Leaps leaps;
    private final LaneTime time;

    /** The last survey found these rules good, when the horizon could have been at this epoch. */
    private int surveyedRules = -1;

    private long surveyedAt;

    Pacer(Platform platform, Membership membership, AgeSurvey survey, Leaps leaps) {
        this.platform = platform;
        this.tuning = platform.tuning().forgetting();
        this.state = membership.state();
        this.peers = membership.peers();
        this.settings = state.record().settings();
        this.editor = new RecordEditor(platform, state);
        this.survey = survey;
        this.leaps = leaps;
        this.time = new LaneTime(state, peers, membership.clock());
        this.pacing = new Pacing(tuning, settings);
    }

    /** For a window that an operator is about to set. Null if its own timetable will do. */
    @Nullable
    Pace paceFor(long seconds, RetentionPolicy present) {
        if (seconds == 0) {
            return null;
        }
        boolean isLonger = present.seconds() > 0 && seconds > present.seconds();
        Pace wanted = isLonger ? null : pacing.forWindow(seconds, dueUnder(Sweep.of(seconds, settings)));
        Era era = present.seconds() > 0 ? present.eras().getLast() : null;
        return era != null
                        && era.pace() != null
                        && (isLonger || pacing.isClearing(era, state.progress().watermark()))
                ? pacing.noFasterThan(era, seconds, wanted)
                : wanted;
    }

    /** For a sweep that visits every edge while retention is off. */
    Pace paceOfClearing() {
        return pacing.forClearing(survey.backlogSeenBefore(Long.MAX_VALUE, 0, tuning.expiredPerRow));
    }

    /** How far the horizon may move towards the wanted epoch. It never waits. */
    long allow(Schedule schedule, long wanted) {
        ClusterRecord record = state.record();
        long from = Math.max(schedule.horizon(), record.firstEpoch() + 1);
        long surveyed = surveyedRules == record.newestRules().number() ? Math.max(from, surveyedAt) : from;
        return isBeyondSurvey(surveyed, wanted) ? from : wanted;
    }

    void run() {
        while (true) {
            state.changed().await(() -> state.record().newestRules().retention().seconds() > 0);
            try {
                if (isSurveyDue()) {
                    review(state.record(), state.progress());
                }
            } catch (TercetException e) {
                LOG.debug("Could not survey the edges that are about to expire: {}", e.getMessage());
            }
            platform.scheduler().sleep(tuning.pacerPollMillis);
        }
    }

    /** A new cluster's horizon leaps from epoch 0 to the present, with no edge on the way. */
    private boolean isBeyondSurvey(long surveyed, long epoch) {
        ClusterRecord record = state.record();
        RetentionPolicy policy = record.newestRules().retention();
        if (policy.seconds() == 0 || surveyed <= record.epochs(tuning.foundingMillis)) {
            return false;
        }
        Sweep sweep = policy.eras().getLast().sweep(settings);
        // Departures keep up with the clock, so a shorter gap than the limit is crossed within it.
        long quickMillis = tuning.crossingMillis + platform.tuning().engine().horizonMillis;
        long unseen = canStagger(record) ? Math.min(sweep.period(), record.epochs(quickMillis)) : sweep.period();
        return epoch - Math.max(surveyed, sweep.resumes()) > unseen;
    }

    private static boolean canStagger(ClusterRecord record) {
        return record.newestRules().format() >= RetentionPolicy.STAGGERED_FORMAT;
    }

    /** One site's speaker takes the regular surveys, but any may have to move the horizon. Two at once do no harm. */
    private boolean isSurveyDue() {
        ClusterRecord record = state.record();
        Schedule schedule = state.progress().schedule();
        if (!peers.speaker().equals(state.self()) || schedule.horizon() <= record.firstEpoch()) {
            return false;
        }
        if (holdsHorizon()) {
            return true;
        }
        RetentionPolicy policy = record.newestRulesIn(schedule).retention();
        Sweep sweep = policy.eras().getLast().sweep(settings);
        return IntStream.range(0, state.site()).noneMatch(peers::isReachable)
                && (surveyedRules != record.newestRules().number()
                        || nextHorizon() >= surveyedAt + surveyEpochs(sweep)
                        || (isLate() || isDueForRetrial(policy))
                                && nextHorizon() >= surveyedAt + record.epochs(tuning.lateSurveyMillis));
    }

    /** The surveys of a new pace thin out with its age. */
    private boolean isDueForRetrial(RetentionPolicy policy) {
        long from = policy.eras().getLast().sweptFrom();
        return pacing.isOnTrial(policy, nextHorizon()) && nextHorizon() >= surveyedAt + (surveyedAt - from) / 2;
    }

    private boolean isLate() {
        Progress progress = state.progress();
        return settings.stampOf(time.now(progress) - progress.watermark())
                > platform.tuning().deadlines().freshMillis;
    }

    private boolean holdsHorizon() {
        long next = nextHorizon();
        return allow(state.progress().schedule(), next) < next;
    }

    private void review(ClusterRecord record, Progress progress) {
        long at = nextHorizon();
        RetentionPolicy policy = record.newestRulesIn(progress.schedule()).retention();
        Era era = policy.eras().getLast();
        long watermark = progress.watermark();
        boolean mayRenew = canStagger(record) && policy.freeSlots(watermark, settings) >= SLOTS_TO_SLOW_DOWN;
        if (mayRenew && holdsHorizon() && isSlowToCross(era, progress.schedule().horizon(), at)) {
            Pace pace = paceFor(era.seconds(), policy);
            publish(record, progress, policy.pacedAt(pace, watermark, settings).resumingAt(at));
            return;
        }
        Pace next = nextPace(policy, watermark);
        if (Objects.equals(next, era.pace()) && !(mayRenew && isWorthStaggering(policy, watermark))) {
            surveyedRules = record.newestRules().number();
            surveyedAt = at;
        } else {
            publish(record, progress, policy.pacedAt(next, watermark, settings));
        }
    }

    private boolean isSlowToCross(Era era, long horizon, long present) {
        Sweep sweep = era.sweep(settings);
        Backlog due =
                survey.backlogSeenBefore(present - sweep.window(), horizon, (long) tuning.expiredPerRow * sweep.laps());
        return pacing.isSlowToCross(sweep, present - Math.max(horizon, era.sweptFrom()), due);
    }

    /** An era from before the upgrade gives way once that leaves room to slow down. No edge leaves later for it. */
    private boolean isWorthStaggering(RetentionPolicy policy, long watermark) {
        Era era = policy.eras().getLast();
        return !era.staggered()
                && era.sweep(settings).laps() > 1
                && policy.freeSlots(watermark, settings) > SLOTS_TO_SLOW_DOWN;
    }

    private @Nullable Pace nextPace(RetentionPolicy policy, long watermark) {
        Era era = policy.eras().getLast();
        long freeSlots = policy.freeSlots(watermark, settings);
        if (freeSlots >= SLOTS_TO_SLOW_DOWN && pacing.hasInheritedEdges(policy, watermark)) {
            return pacing.forWindow(era.seconds(), dueUnder(era.sweep(settings)));
        }
        Sweep sweep = era.sweep(settings);
        Pace slower = freeSlots < SLOTS_TO_SLOW_DOWN ? null : pacing.slowerThan(era, dueUnder(sweep));
        if (slower != null) {
            return slower;
        }
        boolean isOnTrial = pacing.isOnTrial(policy, nextHorizon()) && !isLate();
        if (era.pace() == null || (pacing.isClearing(era, watermark) && !isOnTrial) || freeSlots < SLOTS_TO_SPEED_UP) {
            return era.pace();
        }
        Backlog due = dueUnder(Sweep.of(era.seconds(), settings));
        Pace faster = pacing.forWindow(era.seconds(), isOnTrial ? pacing.crowded(due, era, nextHorizon()) : due);
        if (isOnTrial && faster != null && !pacing.undoesAllSlowing(policy, faster)) {
            return era.pace();
        }
        return faster == null || 2L * faster.steps() * faster.laps() <= (long) sweep.steps() * sweep.laps()
                ? faster
                : era.pace();
    }

    /** Does nothing if the record has changed meanwhile. */
    private void publish(ClusterRecord record, Progress progress, RetentionPolicy policy) {
        if (editor.compareAndSet(record, record.withRules(rules -> rules.withRetention(policy), progress.schedule()))) {
            platform.counters().increment(Counter.EXPIRY_PACE_CHANGES);
            Era era = policy.eras().getLast();
            LOG.info(
                    "Edges that {} now leave within {} s, to match how many they are",
                    era.resumes() > 0 ? "fell due during the stop have stayed, and" : "are due",
                    settings.stampOf(era.sweep(settings).period()) / 1_000);
        }
    }

    /** The edges that would leave in the first period of a timetable that began with the next survey. */
    private Backlog dueUnder(Sweep sweep) {
        long start = nextHorizon() + surveyEpochs(sweep) + state.record().epochs(tuning.leastSurveyMillis);
        // After a stop, the graphs must first count what came just before it.
        long counted = holdsHorizon() ? state.progress().schedule().horizon() : 0;
        return survey.backlogSeenBefore(
                start + sweep.period() - sweep.window(), counted, (long) tuning.expiredPerRow * sweep.laps());
    }

    /** Where the horizon is, or where it will go as soon as it may. */
    private long nextHorizon() {
        Progress progress = state.progress();
        long now = time.now(progress);
        long wanted = now + state.record().epochs(platform.tuning().engine().horizonMillis);
        return Math.max(progress.schedule().horizon(), leaps.mayMove(progress.schedule(), now) ? wanted : 0);
    }

    private long surveyEpochs(Sweep sweep) {
        return Math.max(
                state.record().epochs(tuning.leastSurveyMillis),
                Math.min(sweep.period(), sweep.window()) / tuning.surveysPerPeriod);
    }
}
