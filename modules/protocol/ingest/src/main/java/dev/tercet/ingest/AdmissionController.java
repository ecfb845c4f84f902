package dev.tercet.ingest;

import dev.tercet.ingest.ClusterHealth.Stall;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AdmissionTuning;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how much a node's lanes may admit. A lane may always admit up to its {@link BacklogLimit}. When T is late for
 * a reason that refusing would not cure, it may also admit at a rate that depends on the state. The state belongs to
 * the node, so a lane's next leader already knows it.
 *
 * <pre>
 * From         To           When (the first that applies)
 * NORMAL       OUTAGE       T is stalled by an outage: a site is out of reach, or a role is missing and T is stale
 *              CATCHING_UP  T is stale, as it is when a node starts after an outage
 *              SHEDDING     a batch was refused
 *              FAILOVER     T is stalled by a lost node or a missing role, and is under 10 s old
 * SHEDDING     OUTAGE       T is stalled by an outage, and is stale (overload alone can make nodes look dead)
 *              NORMAL       no batch was refused for a period
 * FAILOVER     OUTAGE       T is stalled by an outage
 *              SHEDDING     a batch was refused
 *              NORMAL       T has caught up, or lost ground over a period
 * OUTAGE       CATCHING_UP  T is no longer stalled by an outage
 * CATCHING_UP  OUTAGE       T is stalled by an outage, and is stale
 *              NORMAL       T has caught up, or is under 10 s old and lost ground over a period
 * </pre>
 */
final class AdmissionController {
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionController.class);

    enum State {
        NORMAL(Counter.ADMISSION_NORMAL),
        SHEDDING(Counter.ADMISSION_SHEDDING),
        FAILOVER(Counter.ADMISSION_FAILOVER),
        OUTAGE(Counter.ADMISSION_OUTAGE),
        CATCHING_UP(Counter.ADMISSION_CATCHING_UP);

        private final Counter entered;

        State(Counter entered) {
            this.entered = entered;
        }
    }

    private final Scheduler scheduler;
    private final Counters counters;
    private final AdmissionTuning tuning;
    private final long staleMillis;
    private State state = State.NORMAL;
    private long lagMillis;
    private long refusingUntilMillis = Long.MIN_VALUE;
    private long periodStartMillis;
    private long periodStartLagMillis = Long.MAX_VALUE;
    private int losingPeriods;

    AdmissionController(Platform platform) {
        scheduler = platform.scheduler();
        counters = platform.counters();
        tuning = platform.tuning().admission();
        staleMillis = platform.tuning().deadlines().freshMillis;
        periodStartMillis = scheduler.monotonicMillis();
    }

    /** To be called several times a second, with T's age and the reason why it is standing still, if it is. */
    void observe(long newLagMillis, Stall stall) {
        lagMillis = newLagMillis;
        boolean stale = lagMillis >= staleMillis;
        boolean young = lagMillis < tuning.failoverMillis;
        boolean outage = stall == Stall.SITE || (stall == Stall.ROLE && stale);
        boolean failover = stall != Stall.NONE && young;
        boolean caughtUp = stall == Stall.NONE && lagMillis < tuning.caughtUpMillis;
        boolean losing = isLosingGround(outage || failover || caughtUp);
        State next = switch (state) {
            case NORMAL -> {
                if (outage || stale) {
                    yield outage ? State.OUTAGE : State.CATCHING_UP;
                }
                yield isRefusing() ? State.SHEDDING : failover ? State.FAILOVER : state;
            }
            case SHEDDING -> outage && stale ? State.OUTAGE : isRefusing() ? state : State.NORMAL;
            case FAILOVER ->
                outage ? State.OUTAGE : isRefusing() ? State.SHEDDING : caughtUp || losing ? State.NORMAL : state;
            case OUTAGE -> outage ? state : State.CATCHING_UP;
            case CATCHING_UP -> outage && stale ? State.OUTAGE : caughtUp || (young && losing) ? State.NORMAL : state;
        };
        if (next != state) {
            LOG.info("Admission goes from {} to {}; T is {} ms old", state, next, lagMillis);
            counters.increment(next.entered);
            state = next;
        }
    }

    State state() {
        return state;
    }

    /**
     * The records a second that a lane may admit beyond its backlog limit, if {@link #hasAllowance}.
     *
     * @param usualPerS how fast T passed the lane's records before the trouble
     * @param configuredPerS the lane's share of its site's rate, or 0 if that is not known
     */
    double allowancePerS(double usualPerS, double configuredPerS) {
        if (state == State.FAILOVER) {
            return 1.25 * usualPerS;
        }
        boolean uncapped = state == State.OUTAGE && lagMillis < staleMillis;
        if (uncapped || (configuredPerS == 0 && losingPeriods == 0)) {
            return Double.POSITIVE_INFINITY;
        }
        // The cap spreads out the producers' own backlog, which would fill a few epochs so full that T lost ground.
        return Math.max(1.25 * configuredPerS, 2 * usualPerS) / Math.pow(2, losingPeriods);
    }

    boolean hasAllowance() {
        return state != State.NORMAL && state != State.SHEDDING;
    }

    /** Notes that a batch is refused for its lane's backlog, and returns the error for it. */
    TercetException refusal() {
        noteRefusal();
        return new TercetException(ErrorCode.FALLING_BEHIND, "counting is " + lagMillis + " ms behind");
    }

    /** Notes that a batch was refused for its lane's backlog, here or at the leader that it was forwarded to. */
    void noteRefusal() {
        refusingUntilMillis = scheduler.monotonicMillis() + tuning.periodMillis;
    }

    /** While this is true, a batch that is over the limit is refused at once instead of being held. */
    boolean isRefusing() {
        return scheduler.monotonicMillis() < refusingUntilMillis;
    }

    /** Counts the periods in a row over which T grew older. One starts afresh whenever T's age is accounted for. */
    private boolean isLosingGround(boolean accountedFor) {
        if (accountedFor || scheduler.monotonicMillis() - periodStartMillis >= tuning.periodMillis) {
            losingPeriods = accountedFor || lagMillis < periodStartLagMillis ? 0 : losingPeriods + 1;
            periodStartMillis = scheduler.monotonicMillis();
            periodStartLagMillis = lagMillis;
        }
        return losingPeriods > 0;
    }
}
