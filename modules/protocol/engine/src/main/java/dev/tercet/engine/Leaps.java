package dev.tercet.engine;

import dev.tercet.api.Status;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Document;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sweep;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ForgettingTuning;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the {@link Horizon} before a leap of the time while retention is on, because T would take every edge that falls
 * due on the way. New rules start at the horizon, so an operator can still turn retention off in time.
 *
 * <p>An outage leaves the horizon behind too, and should need nobody. A machine's monotonic clock tells the two apart,
 * for as long as the machine keeps running. So T crosses a gap beyond retention's slack only as far as some machine has
 * seen the time pass, or an operator has said that it did.
 */
final class Leaps {
    private static final Logger LOG = LoggerFactory.getLogger(Leaps.class);

    /** The epoch that has truly come, by the word of a machine or an operator. */
    record Elapsed(long through) {}

    /** How far the agreed time was ahead of a machine's monotonic clock, when it was last beyond doubt. */
    record Anchor(String bootId, long offsetMillis) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final ForgettingTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final AgreedClock clock;
    private final LaneTime time;

    private final Document<Elapsed> elapsed;
    private final Document<Anchor> savedAnchor;
    private @Nullable Anchor anchor;
    private @Nullable Anchor saved;
    private long elapsedThrough;

    /** The horizon at which this node has last found that T must wait. */
    private long held = -1;

    Leaps(Platform platform, Membership membership) {
        this.peers = membership.peers();
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().forgetting();
        this.state = membership.state();
        this.clock = membership.clock();
        this.time = new LaneTime(state, membership.peers(), clock);
        this.elapsed = new Document<>(platform, "time-elapsed", Elapsed.class, new Elapsed(0));
        this.savedAnchor = new Document<>(platform, "time-at-" + state.self(), Anchor.class, new Anchor("", 0));
    }

    /** Whether the schedule's horizon may follow lanes that have reached this epoch. It never waits. */
    boolean mayMove(Schedule schedule, long now) {
        return now - Math.max(schedule.horizon(), Math.max(elapsedThrough, witnessed())) <= slackOf(schedule);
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
        long takenUpMillis = scheduler.monotonicMillis();
        elapsedThrough = elapsed.read().value().through;
        peers.requireNotAbandoned(takenUpMillis);
        if (!isStopped()) {
            throw new TercetException(ErrorCode.CONFLICT, "T is not waiting at a leap of the time");
        }
        vouchFor(time.now(state.progress()));
        LOG.warn("An operator has accepted the leap of the time");
    }

    /** Keeps this machine's anchor, and judges each gap, for the life of the node. */
    void run() {
        while (true) {
            try {
                keepAnchor();
                judge();
            } catch (TercetException e) {
                LOG.debug("Could not look for a leap of the time: {}", e.getMessage());
            }
            scheduler.sleep(platform.tuning().deadlines().retryMillis);
        }
    }

    /** It is saved in the registry while retention is on, for the next process on this machine. */
    private void keepAnchor() {
        Schedule schedule = state.progress().schedule();
        if (clock.isTrusted() && mayMove(schedule, state.record().settings().epochAt(clock.nowMillis()))) {
            anchor = new Anchor(scheduler.bootId(), clock.nowMillis() - scheduler.monotonicMillis());
        }
        if (slackOf(schedule) == Long.MAX_VALUE) {
            return;
        }
        Anchor known = saved == null ? savedAnchor.read().value() : saved;
        saved = known;
        boolean isOfThisBoot = known.bootId.equals(scheduler.bootId());
        Anchor present = anchor;
        if (present == null) {
            anchor = isOfThisBoot ? known : null;
        } else if (!isOfThisBoot
                || Math.abs(present.offsetMillis - known.offsetMillis)
                        > platform.tuning().cluster().clockErrorMillis) {
            saved = savedAnchor.change(_ -> present);
        }
    }

    private void judge() {
        Progress progress = state.progress();
        long horizon = progress.schedule().horizon();
        if (time.now(progress) - horizon <= slackOf(progress.schedule())) {
            return;
        }
        elapsedThrough = elapsed.read().value().through;
        if (witnessed() - Math.max(horizon, elapsedThrough) > slackOf(progress.schedule()) / 2 && !isStopped()) {
            // The node that publishes the horizon may be on a machine that has restarted.
            vouchFor(Math.min(witnessed(), time.now(state.progress())));
        } else if (isStopped() && held != horizon) {
            held = horizon;
            platform.counters().increment(Counter.LEAPS_HELD);
        }
    }

    private void vouchFor(long epoch) {
        elapsedThrough = elapsed.change(old -> new Elapsed(Math.max(old.through, epoch))).through;
    }

    /** The epoch that has come by this machine's monotonic clock, or 0 if it cannot say. */
    private long witnessed() {
        return anchor == null
                ? 0
                : state.record().settings().epochAt(scheduler.monotonicMillis() + anchor.offsetMillis);
    }

    private boolean isStopped() {
        Progress progress = state.progress();
        return !mayMove(progress.schedule(), time.now(progress));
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
}
