package dev.tercet.engine;

import dev.tercet.api.Status;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Sweep;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ForgettingTuning;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the {@link Horizon} before a leap of the time while retention is on, because T would take every edge that falls
 * due on the way. New rules start at the horizon, so an operator can still turn retention off in time.
 *
 * <p>An outage leaves the horizon behind too, and must need nobody. So a gap that is longer than retention's slack
 * counts as a leap only if a node has seen the agreed time step over it, or if it is very long: after a cold start,
 * wrong clocks look just like a long stop. The registry remembers a leap, so that no restart lets T pass it.
 */
final class Leaps {
    private static final Logger LOG = LoggerFactory.getLogger(Leaps.class);
    private static final String KEY = "leap";

    /** @param to an epoch. The leap is over once the horizon has reached it. */
    record Leap(long to, boolean accepted) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final ForgettingTuning tuning;
    private final ClusterState state;
    private final AgreedClock clock;
    private final LaneTime time;

    /** The horizons at which this node has last found that T may go on, and that it must wait. */
    private long cleared = -1;

    private long held = -1;

    Leaps(Platform platform, Membership membership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().forgetting();
        this.state = membership.state();
        this.clock = membership.clock();
        this.time = new LaneTime(state, membership.peers(), clock);
    }

    /** Whether the schedule's horizon may follow lanes that have reached this epoch. It never waits. */
    boolean mayMove(Schedule schedule, long now) {
        return schedule.horizon() == cleared || now - schedule.horizon() <= slackOf(schedule);
    }

    Optional<Status.Cause> cause() {
        Progress progress = state.progress();
        if (progress.schedule().horizon() != held || !isStopped()) {
            return Optional.empty();
        }
        long gapS = state.record().settings().stampOf(time.now(progress) - held) / 1_000;
        return Optional.of(
                new Status.Cause(
                        "clock",
                        Status.Cause.LEAP,
                        "the time has leapt ahead by " + gapS
                                + " s, and retention would delete the edges that are then due",
                        "if the clocks are right, run `tercet retention --accept-leap`; if not, correct them, and run `tercet retention 0`"));
    }

    void accept() {
        Registry.Document document;
        do {
            document = scheduler.await(platform.registry().read(KEY));
            if (!isStopped()) {
                throw new TercetException(ErrorCode.CONFLICT, "T is not waiting at a leap of the time");
            }
        } while (!write(new Leap(time.now(state.progress()), true), document));
        LOG.warn("An operator has accepted the leap of the time");
    }

    /** Judges each gap, for the life of the node. */
    void run() {
        while (true) {
            // Other nodes' clocks may have stepped a moment before this one does.
            state.changed().await(() -> isStopped() && !clock.isStepping());
            try {
                judge();
            } catch (TercetException e) {
                LOG.debug("Could not look for a leap of the time: {}", e.getMessage());
            }
            scheduler.sleep(platform.tuning().deadlines().retryMillis);
        }
    }

    private void judge() {
        Schedule schedule = state.progress().schedule();
        Registry.Document document = scheduler.await(platform.registry().read(KEY));
        Leap known =
                document.version() == Registry.ABSENT ? new Leap(0, false) : Json.read(document.bytes(), Leap.class);
        // The time is read after the wait, so that a step during it is not missed.
        long now = time.now(state.progress());
        if (known.to > schedule.horizon() && !known.accepted) {
            held = schedule.horizon();
        } else if (known.to > schedule.horizon() || (!isLeap(schedule, now) && !clock.isStepping())) {
            cleared = schedule.horizon();
        } else if (isLeap(schedule, now)
                && schedule.horizon() == state.progress().schedule().horizon()
                && write(new Leap(now, false), document)) {
            platform.counters().increment(Counter.LEAPS_HELD);
        }
    }

    private boolean isStopped() {
        Progress progress = state.progress();
        return slackOf(progress.schedule()) < Long.MAX_VALUE && !mayMove(progress.schedule(), time.now(progress));
    }

    private boolean isLeap(Schedule schedule, long now) {
        ClusterRecord record = state.record();
        long skipped = record.epochs(clock.skippedMillisAfter(record.settings().stampOf(schedule.horizon())));
        return skipped > slackOf(schedule)
                || now - schedule.horizon() > Math.max(slackOf(schedule), record.epochs(tuning.longestStopMillis));
    }

    /** In epochs. It has no end while retention is off, and on a new cluster's way from its first epoch to the present. */
    private long slackOf(Schedule schedule) {
        ClusterRecord record = state.record();
        long seconds = record.rules().stream()
                .filter(rules -> rules.number() == schedule.newest())
                .findFirst()
                .orElseGet(record::newestRules)
                .retention()
                .seconds();
        return seconds == 0 || schedule.horizon() < record.firstEpoch() + record.epochs(tuning.foundingMillis)
                ? Long.MAX_VALUE
                : Sweep.of(seconds, record.settings()).period();
    }

    private boolean write(Leap leap, Registry.Document read) {
        return scheduler.await(platform.registry().write(KEY, Json.write(leap), read.version()));
    }
}
