package dev.tercet.model;

/**
 * The timetable by which retention visits every edge once in each period. An edge leaves at its first visit that is more
 * than the window after its last record.
 *
 * <p>The keys of the smaller ends are divided into <i>cells</i>, and a <i>lap</i> takes one cell in each step. A long
 * period has several laps, each for a share of the larger ends, so that not even a hub's edges leave together. <i>Plain</i>
 * laps run one after another, so each reads the whole graph. <i>Staggered</i> laps each last the whole period, and follow
 * each other so closely that one reading of a cell serves them all.
 *
 * @param window in epochs, like the stride and the period
 * @param stride from one step to the next
 * @param steps in a period, divided by the laps
 * @param gap the steps by which a staggered lap follows the one before, or 0 if the laps are plain
 * @param resumes no edge is visited before this epoch
 */
public record Sweep(long window, long stride, int steps, int laps, int gap, long resumes) {
    /** An edge may stay longer by this share of the window, or by the least slack, unless departures are paced. */
    private static final int PERIODS_PER_WINDOW = 30;

    private static final long LEAST_SLACK_MILLIS = 20_000;

    /** A lap that finds nothing listed reads its cell, as every plain one does. */
    private static final long LEAST_LAP_MILLIS = 60_000;

    private static final int MAX_LAPS = 32;

    /** Time enough to remove one share of a hub's edges before the next is due. */
    private static final long GAP_MILLIS = 10_000;

    /** Each step takes a round of messages, also in a replica that makes up for a long stop. */
    private static final int MAX_STEPS_PER_PERIOD = 1 << 15;

    /** The window's own, with plain laps. */
    public static Sweep of(long retentionS, Settings settings) {
        long slackMillis = Math.max(1_000 * retentionS / PERIODS_PER_WINDOW, LEAST_SLACK_MILLIS);
        long slack = slackMillis / settings.epochMs();
        int laps = Math.clamp(slackMillis / LEAST_LAP_MILLIS, 1, MAX_LAPS);
        long stride = Math.max(settings.stepEpochs(), Math.ceilDiv(slack, MAX_STEPS_PER_PERIOD));
        return new Sweep(1_000 * retentionS / settings.epochMs(), stride, (int) (slack / stride / laps), laps, 0, 0);
    }

    /** A single lap stays plain, since that is the same. */
    public Sweep staggered(Settings settings) {
        int stepsApart = (int) Math.min(steps, Math.ceilDiv(GAP_MILLIS, settings.stampOf(stride)));
        return new Sweep(window, stride, steps, laps, laps == 1 ? 0 : stepsApart, resumes);
    }

    public Sweep plain() {
        return new Sweep(window, stride, steps, laps, 0, resumes);
    }

    public boolean isStaggered() {
        return gap > 0;
    }

    public long period() {
        return stride * steps * laps;
    }

    public long cells() {
        return isStaggered() ? (long) steps * laps : steps;
    }

    /** From one lap's visit to a cell until the next lap's. */
    public long lapEpochs() {
        return stride * (isStaggered() ? gap : steps);
    }

    /** The cell that a lap visits in an epoch which is a multiple of the stride, or -1 if that lap is not running. */
    public long cellAt(long epoch, int lap) {
        long cell = Math.floorMod(epoch - lap * lapEpochs(), period()) / stride;
        return cell < cells() ? cell : -1;
    }

    /** The first epoch that visits an edge with this cell and lap. The others follow at whole periods. */
    public long phase(long cell, int lap) {
        long phase = cell * stride + lap * lapEpochs();
        return phase < period() ? phase : phase - period();
    }

    /** Which of an edge's visits, counted from 0, removes it if its last record has this epoch. */
    public long lastVisit(long phase, long epoch) {
        long staysThrough = resumes == 0 ? epoch + window : Math.max(epoch + window, resumes - 1);
        return Math.floorDiv(staysThrough - phase, period()) + 1;
    }

    /** By then every edge has left that has had no record after the epoch. */
    public long emptiedAfter(long epoch) {
        return Math.max(epoch + window, resumes) + period();
    }
}
