package dev.tercet.model;

/**
 * The timetable by which retention visits every edge once in each period. It goes through the keys of the smaller ends
 * in <i>steps</i>. A long period has several <i>laps</i>, each for a share of the larger ends, so that not even a hub's
 * edges leave together. An edge leaves at its first visit that is more than the window after its last record.
 *
 * @param window in epochs, like the stride and the period
 * @param stride from one step to the next
 * @param steps in a lap
 */
public record Sweep(long window, long stride, int steps, int laps) {
    /** An edge may stay longer by this share of the window, or by the least slack, unless departures are paced. */
    private static final int PERIODS_PER_WINDOW = 30;

    private static final long LEAST_SLACK_MILLIS = 20_000;

    /** Every lap reads the whole graph. */
    private static final long LEAST_LAP_MILLIS = 60_000;

    private static final int MAX_LAPS = 32;

    /** Each step takes a round of messages, also in a replica that makes up for a long stop. */
    private static final int MAX_STEPS_PER_PERIOD = 1 << 15;

    public static Sweep of(long retentionS, Settings settings) {
        long slackMillis = Math.max(1_000 * retentionS / PERIODS_PER_WINDOW, LEAST_SLACK_MILLIS);
        long slack = slackMillis / settings.epochMs();
        int laps = Math.clamp(slackMillis / LEAST_LAP_MILLIS, 1, MAX_LAPS);
        long stride = Math.max(settings.stepEpochs(), Math.ceilDiv(slack, MAX_STEPS_PER_PERIOD));
        return new Sweep(1_000 * retentionS / settings.epochMs(), stride, (int) (slack / stride / laps), laps);
    }

    public long period() {
        return stride * steps * laps;
    }

    /** The step of an epoch that is a multiple of the stride. */
    public int stepAt(long epoch) {
        return (int) (epoch / stride % steps);
    }

    public int lapAt(long epoch) {
        return (int) (epoch / stride / steps % laps);
    }

    /** The first epoch that visits an edge with this step and lap. The others follow at whole periods. */
    public long phase(int step, int lap) {
        return ((long) lap * steps + step) * stride;
    }

    /** Which of an edge's visits, counted from 0, removes it if its last record has this epoch. */
    public long lastVisit(long phase, long epoch) {
        return Math.floorDiv(epoch + window - phase, period()) + 1;
    }
}
