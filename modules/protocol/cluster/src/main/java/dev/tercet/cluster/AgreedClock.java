package dev.tercet.cluster;

import dev.tercet.cluster.ClockReadings.Bounds;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClusterTuning;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of day that the cluster agrees on. It is an offset from the monotonic clock, and is changed only as far as a
 * quorum of {@link ClockReadings} proves it wrong. Without such proof it runs on from the last agreed moment.
 *
 * <pre>
 * UNKNOWN  -> AGREED    two rounds of readings give the same narrow bounds, or a node that knows the time tells it
 * AGREED   -> AGREED    the bounds exclude the time by a little; it is corrected at once
 * AGREED   -> STEPPING  they exclude it by a lot; the time runs on, but stamps nothing
 * STEPPING -> AGREED    they include it again, or are no longer heard; or they have excluded it for so long that no old
 *                       reading can be the cause, and the time steps
 * </pre>
 *
 * A step waits because it cannot be undone once an epoch is sealed, and because the last reading of a clock that has
 * since been corrected could add up to a quorum with those that are wrong now.
 *
 * <p>A wrong step ahead stops ingest for as long as it was large. So unless another node's time is already there, as
 * when only this machine was suspended, it waits in proportion to its size, and a very large one is never taken.
 */
public final class AgreedClock {
    private static final Logger LOG = LoggerFactory.getLogger(AgreedClock.class);

    private final Scheduler scheduler;
    private final ClusterTuning tuning;
    private final Counters counters;
    private volatile boolean known;
    private volatile long offsetMillis;
    private long steppingSinceMillis;
    private volatile long steppingUntilMillis = Long.MIN_VALUE;

    /** How long the step that is in doubt must wait. */
    private long stepDelayMillis;

    /** The latest time that another node has told lately, as an offset from the monotonic clock. */
    private long toldOffsetMillis;

    private long toldUntilMillis = Long.MIN_VALUE;

    /** The furthest ahead that this node's time has been, as such an offset. The way back there is no leap. */
    private long reachedOffsetMillis = Long.MIN_VALUE;

    AgreedClock(Platform platform) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().cluster();
        this.counters = platform.counters();
    }

    /** Once true, it stays true until the process ends. */
    public boolean isKnown() {
        return known;
    }

    /** May step either way. While the time is not known, this is the machine's own wall clock. */
    public long nowMillis() {
        return known ? scheduler.monotonicMillis() + offsetMillis : scheduler.wallMillis();
    }

    /** Fails with NOT_READY unless a batch may be stamped now by a lane whose first open epoch has this stamp. */
    public void checkFitToStamp(long openStamp) {
        ClockState state = state(openStamp);
        if (state != ClockState.AGREED) {
            counters.increment(Counter.CLOCK_REFUSALS);
            throw new TercetException(ErrorCode.NOT_READY, state.description());
        }
    }

    ClockState state(long openStamp) {
        if (!known) {
            return ClockState.UNKNOWN;
        }
        if (isStepping()) {
            return stepDelayMillis == Long.MAX_VALUE ? ClockState.LEAPT : ClockState.STEPPING;
        }
        return openStamp - nowMillis() > tuning.clockErrorMillis ? ClockState.BEHIND_SEALS : ClockState.AGREED;
    }

    /** Whether the time is known and beyond doubt. */
    public boolean isTrusted() {
        return known && !isStepping();
    }

    /** Whether another node may take its time from this one. One that restarts during a leap must not follow it alone. */
    boolean mayBeTold() {
        return isTrusted() || (isStepping() && stepDelayMillis > tuning.clockStepDelayMillis);
    }

    /** Notes another node's time, and adopts it if this node has none yet. */
    void told(long agreedMillis, long roundTripMillis) {
        adopt(agreedMillis, roundTripMillis);
        long monotonic = scheduler.monotonicMillis();
        if (monotonic >= toldUntilMillis || agreedMillis - monotonic >= toldOffsetMillis - tuning.clockErrorMillis) {
            toldOffsetMillis = agreedMillis - monotonic;
            toldUntilMillis = monotonic + tuning.clockReadingLifeMillis;
        }
    }

    /** Takes a time that has been agreed, if this node has none yet. */
    void adopt(long agreedMillis, long roundTripMillis) {
        if (!known && roundTripMillis <= tuning.clockRoundTripMillis) {
            offsetMillis = agreedMillis + roundTripMillis / 2 - scheduler.monotonicMillis();
            known = true;
        }
    }

    /** Notes a time that the cluster has seen pass, even if this node started later, and with a clock that is behind. */
    void reached(long millis) {
        reachedOffsetMillis = Math.max(reachedOffsetMillis, millis - scheduler.monotonicMillis());
    }

    /** Only once the time is known. */
    void keepWithin(Bounds bounds) {
        long now = nowMillis();
        long corrected = Math.clamp(now, bounds.earliestMillis(), bounds.latestMillis());
        long monotonic = scheduler.monotonicMillis();
        if (Math.abs(corrected - now) > tuning.clockErrorMillis) {
            steppingSinceMillis = isStepping() ? steppingSinceMillis : monotonic;
            steppingUntilMillis = monotonic + tuning.clockReadingLifeMillis;
            reached(now);
            long told = monotonic < toldUntilMillis ? monotonic + toldOffsetMillis : now;
            long seen = Math.max(told, monotonic + reachedOffsetMillis);
            stepDelayMillis = corrected - seen > tuning.largestClockStepMillis
                    ? Long.MAX_VALUE
                    : Math.max(tuning.clockStepDelayMillis, (corrected - seen) / tuning.clockStepPerWait);
            if (monotonic - steppingSinceMillis < stepDelayMillis) {
                return;
            }
            LOG.warn("Most clocks have jumped, so the agreed time steps by {} ms", corrected - now);
            counters.increment(Counter.CLOCK_STEPS);
        }
        long correctedOffset = offsetMillis + corrected - now;
        offsetMillis = correctedOffset;
        steppingUntilMillis = Long.MIN_VALUE;
    }

    public boolean isStepping() {
        return scheduler.monotonicMillis() < steppingUntilMillis;
    }
}
