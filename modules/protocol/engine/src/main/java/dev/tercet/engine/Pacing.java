package dev.tercet.engine;

import dev.tercet.closing.AgeSurvey.Backlog;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.RetentionPolicy.Era;
import dev.tercet.model.RetentionPolicy.Pace;
import dev.tercet.model.Settings;
import dev.tercet.model.Sweep;
import dev.tercet.platform.tuning.ForgettingTuning;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says how slowly the edges that fall due in one period must leave, so that T stays fresh and each step fits a heap. */
record Pacing(ForgettingTuning tuning, Settings settings) {
    /** A pace that no longer holds is slowed by at least this factor, because each change takes one of few eras. */
    private static final int SLOWING = 4;

    /** A pace is undone early only if the faster one would bear this much more work, so that it does not go to and fro. */
    private static final double TRIAL_MARGIN = 1.25;

    /** Null if the window's own timetable will do. */
    @Nullable
    Pace forWindow(long seconds, Backlog due) {
        Sweep usual = Sweep.of(seconds, settings);
        return overfillsStep(usual, due) || overfillsLap(usual, due) || overfillsPeriod(usual, due)
                ? pace(usual.period(), 1, due)
                : null;
    }

    /** Whether T would take too long to cross so many epochs of an era, in which those edges fall due. */
    boolean isSlowToCross(Sweep sweep, long epochs, Backlog due) {
        long swept = Math.min(epochs, sweep.window() + sweep.period());
        long steps = swept / sweep.stride();
        double readingMillis = (double) due.entries() / tuning.sweptPerMilli * sweep.stride() / sweep.period();
        // A lull spares the rounds of the steps between two that have edges, but still tries each of them.
        long taken = Math.min(steps, 2 * due.edges());
        // All parts then read at once and never wait, and they may share a machine.
        double triedMillis = tuning.assumedLullStepMillis + readingMillis * settings.parts();
        double millis = taken * (tuning.assumedStepMillis + readingMillis) + (steps - taken) * triedMillis;
        return millis + due.workMillis() > tuning.crossingMillis;
    }

    /** To clear an edge's age costs less than to remove it. */
    Pace forClearing(Backlog all) {
        return pace(0, 1, all);
    }

    /** Null if the era may go on. */
    @Nullable
    Pace slowerThan(Era era, Backlog due) {
        Sweep sweep = era.sweep(settings);
        long periodMillis = settings.stampOf(sweep.period());
        if (era.pace() == null) {
            boolean isBacklog = due.edges() > tuning.unpacedRunningEdges || due.workMillis() > SLOWING * periodMillis;
            return isBacklog || overfillsStep(sweep, due) || overfillsLap(sweep, due)
                    ? forWindow(era.seconds(), due)
                    : null;
        }
        if (overfillsStep(sweep, due)) {
            return pace(sweep.period(), SLOWING * sweep.laps(), due);
        }
        if (overfillsLap(sweep, due)) {
            return pace(sweep.period(), sweep.laps(), due);
        }
        // Steady traffic never brings more work than this. So ingest gives way before the slack grows without end.
        return due.workMillis() > periodMillis + 2 * tuning.toleratedWorkMillis
                ? pace(SLOWING * sweep.period(), sweep.laps(), due)
                : null;
    }

    /**
     * Whether edges from before the window was turned on, or shortened, may still be waiting under its own timetable.
     * They fall due together, however slowly they came.
     */
    boolean hasInheritedEdges(RetentionPolicy policy, long watermark) {
        return policy.eras().getLast().pace() == null && isNewWindow(policy, watermark);
    }

    /**
     * Whether the last era has slowed a running window down, so lately that it may still be undone. Its edges may have
     * been measured during a passing trouble, such as cold caches, and it would otherwise last for two of its periods.
     */
    boolean isOnTrial(RetentionPolicy policy, long epoch) {
        List<Era> eras = policy.eras();
        Era era = eras.getLast();
        return era.pace() != null
                && eras.size() > 1
                && eras.get(eras.size() - 2).seconds() == era.seconds()
                && !isNewWindow(policy, era.from())
                && sweptShare(era, epoch) <= 0.5;
    }

    /** For an era {@linkplain #isOnTrial on trial}. The edges that are left lie in the cells that it has not visited. */
    Backlog crowded(Backlog due, Era era, long epoch) {
        double factor = TRIAL_MARGIN / (1 - sweptShare(era, epoch));
        return new Backlog(
                due.entries(), due.edges(), (long) (factor * due.inOneRow()), (long) (factor * due.workMillis()));
    }

    /** Whether the pace is as fast as the window has ever been. A step halfway would take the setting that is left for that. */
    boolean undoesAllSlowing(RetentionPolicy policy, Pace pace) {
        long period = new Era(policy.seconds(), 0, 0, pace).sweep(settings).period();
        return policy.eras().stream()
                .filter(era -> era.seconds() == policy.seconds())
                .allMatch(era -> period <= era.sweep(settings).period());
    }

    private double sweptShare(Era era, long epoch) {
        return (double) Math.max(0, epoch - era.sweptFrom())
                / era.sweep(settings).period();
    }

    private boolean isNewWindow(RetentionPolicy policy, long watermark) {
        List<Era> eras = policy.eras();
        int first = eras.size() - 1;
        while (first > 0 && eras.get(first - 1).seconds() == policy.seconds()) {
            first--;
        }
        long secondsBefore = first == 0 ? 0 : eras.get(first - 1).seconds();
        long from = eras.get(first).from();
        Sweep usual = Sweep.of(policy.seconds(), settings);
        return from > 0
                && (secondsBefore == 0 || secondsBefore > policy.seconds())
                && watermark <= from + usual.window() + usual.period();
    }

    /** For a new window that takes over from a paced era. */
    Pace noFasterThan(Era era, long seconds, @Nullable Pace wanted) {
        Sweep sweep = era.sweep(settings);
        Sweep other = new Era(seconds, 0, 0, wanted).sweep(settings);
        int laps = Math.max(sweep.laps(), other.laps());
        return pace(Math.max(sweep.period(), other.period()), laps, new Backlog(0, 0, 0, 0));
    }

    /**
     * Whether the era is paced, and the edges that it was paced for may still be leaving. They go in the order of their
     * keys, so the rest would crowd a few steps of a faster timetable.
     */
    boolean isClearing(Era era, long watermark) {
        Sweep sweep = era.sweep(settings);
        return era.pace() != null
                && watermark <= era.sweptFrom() + sweep.period() + Math.min(sweep.window(), sweep.period());
    }

    private boolean overfillsStep(Sweep sweep, Backlog due) {
        return due.inOneRow() > (long) tuning.expiredPerRow * sweep.laps();
    }

    /** A lap reads every edge, whether it is due or not. */
    private boolean overfillsLap(Sweep sweep, Backlog due) {
        return due.entries() / tuning.sweptPerMilli > 2 * settings.stampOf(sweep.stride() * sweep.steps());
    }

    private boolean overfillsPeriod(Sweep sweep, Backlog due) {
        return due.workMillis() > settings.stampOf(sweep.period()) / 2 + tuning.toleratedWorkMillis;
    }

    private Pace pace(long leastEpochs, int leastLaps, Backlog due) {
        long laps = Math.max(
                Math.max(leastLaps, tuning.leastPacedLaps), Math.ceilDiv(2 * due.inOneRow(), tuning.expiredPerRow));
        long periodMillis = Math.max(settings.stampOf(leastEpochs), tuning.pacedOneIn * due.workMillis());
        long lapMillis = Math.max(
                Math.ceilDiv(periodMillis, laps), tuning.leastPacedLapMillis + due.entries() / tuning.sweptPerMilli);
        long steps = Math.ceilDiv(lapMillis, settings.stampOf(settings.stepEpochs()));
        return new Pace(Math.clamp(steps, 1, Integer.MAX_VALUE), Math.toIntExact(laps));
    }
}
