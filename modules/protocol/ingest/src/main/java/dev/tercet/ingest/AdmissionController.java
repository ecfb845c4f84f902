package dev.tercet.ingest;

import dev.tercet.ingest.ClusterHealth.Stall;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how much a node's lanes may admit. A lane may always admit up to its {@link BacklogLimit}. When T is late for
 * a reason that refusing would not cure, it may also admit at a rate that depends on the state. The state belongs to
 * the node, so a lane's next leader already knows it. Throughout admission, T stands for what has been {@link Counted}.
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

    private enum Condition {
        /** T is stalled because a site is out of reach, or because a role is missing and T is stale. */
        SITE_OUT,
        /** T is stalled by a lost node or a missing role, and is young. */
        NODE_OUT,
        /** T is older than promised, or stands still beside a site with narrow links. */
        STALE,
        /** T is still young enough for a failover to explain it. */
        YOUNG,
        CAUGHT_UP,
        /** T grew older over the last period, or is catching up too slowly, and no fault explains it. */
        LOSING_GROUND,
        /** A batch was refused within the last period, and T was late in it. */
        REFUSING,
        NOT_REFUSING,
        NO_SITE_OUT
    }

    private record Transition(State from, State to, Set<Condition> when) {
        Transition(State from, State to, Condition... when) {
            this(from, to, Set.of(when));
        }
    }

    /** The first transition whose conditions all hold is taken. */
    private static final List<Transition> TRANSITIONS = List.of(
            new Transition(State.NORMAL, State.OUTAGE, Condition.SITE_OUT),
            // This is how a node that starts after an outage learns of it.
            new Transition(State.NORMAL, State.CATCHING_UP, Condition.STALE),
            new Transition(State.NORMAL, State.SHEDDING, Condition.REFUSING),
            new Transition(State.NORMAL, State.FAILOVER, Condition.NODE_OUT),
            // Overload alone can make nodes look dead, so no fault is believed until T is stale anyway.
            new Transition(State.SHEDDING, State.OUTAGE, Condition.SITE_OUT, Condition.STALE),
            new Transition(State.SHEDDING, State.NORMAL, Condition.NOT_REFUSING),
            new Transition(State.FAILOVER, State.OUTAGE, Condition.SITE_OUT),
            new Transition(State.FAILOVER, State.SHEDDING, Condition.REFUSING),
            new Transition(State.FAILOVER, State.NORMAL, Condition.CAUGHT_UP),
            new Transition(State.FAILOVER, State.NORMAL, Condition.LOSING_GROUND),
            new Transition(State.OUTAGE, State.CATCHING_UP, Condition.NO_SITE_OUT),
            new Transition(State.CATCHING_UP, State.OUTAGE, Condition.SITE_OUT, Condition.STALE),
            new Transition(State.CATCHING_UP, State.NORMAL, Condition.CAUGHT_UP),
            // The outage's backlog is gone, so what is left is an overload.
            new Transition(State.CATCHING_UP, State.NORMAL, Condition.LOSING_GROUND, Condition.YOUNG));

    private final Scheduler scheduler;
    private final Counters counters;
    private final AdmissionTuning tuning;
    private final long staleMillis;
    private State state = State.NORMAL;
    private long lagMillis;
    private long refusingUntilMillis = Long.MIN_VALUE;
    private long returningUntilMillis = Long.MIN_VALUE;
    private long unstuckMillis;
    private long lateMillis;
    private boolean isSiteMissing;
    private boolean mayBeOutage;
    private boolean countsOn;
    private boolean isAnotherSiteHemmedIn;
    private double sitesLeft = 1;
    private int usualBusyPercent;
    private long periodStartMillis;
    private long periodStartLagMillis = Long.MAX_VALUE;
    private boolean losesGround;
    private int halvings;

    AdmissionController(Platform platform) {
        scheduler = platform.scheduler();
        counters = platform.counters();
        tuning = platform.tuning().admission();
        staleMillis = platform.tuning().deadlines().freshMillis;
        periodStartMillis = scheduler.monotonicMillis();
        lateMillis = periodStartMillis;
        unstuckMillis = periodStartMillis;
    }

    /** To be called several times a second, with T's age and the reason why it is standing still, if it is. */
    void observe(long newLagMillis, Stall stall) {
        lagMillis = newLagMillis;
        isSiteMissing = stall == Stall.SITE;
        // No overload makes only one site's links look slow, so that fault is believed at once.
        boolean stale = lagMillis >= staleMillis || (isAnotherSiteHemmedIn && stall == Stall.ROLE);
        boolean young = lagMillis < tuning.failoverMillis;
        boolean outage = stall == Stall.SITE || (stall == Stall.ROLE && stale);
        mayBeOutage = !young && (stall == Stall.SITE || stall == Stall.ROLE);
        boolean failover = stall != Stall.NONE && young;
        boolean caughtUp = stall == Stall.NONE && lagMillis < tuning.caughtUpMillis;
        unstuckMillis = stall == Stall.ROLE ? unstuckMillis : scheduler.monotonicMillis();
        boolean stuck = scheduler.monotonicMillis() - unstuckMillis >= tuning.failoverMillis;
        returningUntilMillis = caughtUp || stuck ? Long.MIN_VALUE : returningUntilMillis;
        lateMillis = caughtUp ? lateMillis : scheduler.monotonicMillis();
        boolean losing = isLosingGround(outage || failover || caughtUp);
        Predicate<Condition> holds = condition -> switch (condition) {
            case SITE_OUT -> outage;
            case NO_SITE_OUT -> !outage;
            case NODE_OUT -> failover;
            case STALE -> stale;
            case YOUNG -> young;
            case CAUGHT_UP -> caughtUp;
            case LOSING_GROUND -> losing;
            case REFUSING -> isRefusing();
            case NOT_REFUSING -> !isRefusing();
        };
        for (Transition transition : TRANSITIONS) {
            if (transition.from == state && transition.when.stream().allMatch(holds)) {
                LOG.info("Admission goes from {} to {}; T is {} ms old", state, transition.to, lagMillis);
                state = transition.to;
                counters.increment(state.entered);
                return;
            }
        }
    }

    /** Whether counting goes on without a missing site. Its speed can then be seen, and need not be guessed. */
    void setCountsOn(boolean value) {
        countsOn = value;
    }

    void setAnotherSiteHemmedIn(boolean value) {
        isAnotherSiteHemmedIn = value;
    }

    /** The share of the sites that are within reach. A retirement gives them the work of the others too. */
    void setSitesLeft(double share) {
        sitesLeft = share;
    }

    /** Notes how busy the busiest leader is, while counting moves as usual. */
    void noteBusy(int percent) {
        usualBusyPercent = percent;
    }

    State state() {
        return state;
    }

    /**
     * The records a second that a lane may admit beyond its backlog limit, if {@link #hasAllowance}.
     *
     * @param usualPerS how fast T passed the lane's records before the trouble
     * @param configuredPerS the lane's share of its site's rate, or 0 if that is not known
     * @param isCapacity whether the lane was overloaded then, so that the usual rate is all that can be counted
     */
    double allowancePerS(double usualPerS, double configuredPerS, boolean isCapacity) {
        if (state == State.FAILOVER) {
            return 1.25 * usualPerS;
        }
        if (scheduler.monotonicMillis() < returningUntilMillis && !isSiteMissing) {
            return 0;
        }
        if (isCapacity) {
            return usualPerS / Math.pow(2, halvings);
        }
        // Beside a site with narrow links, T still moves, and can stay fresh only if no flood gets in.
        if ((countsOn || (isAnotherSiteHemmedIn && lagMillis < staleMillis)) && !isSiteMissing) {
            return 1.25 * usualPerS / Math.pow(2, halvings);
        }
        boolean uncapped = state == State.OUTAGE && lagMillis < staleMillis;
        if (uncapped || (configuredPerS == 0 && halvings == 0)) {
            return Double.POSITIVE_INFINITY;
        }
        // The cap spreads out the producers' own backlog, which would fill a few epochs so full that T lost ground.
        return Math.max(1.25 * configuredPerS, 2 * usualPerS) / Math.pow(2, halvings);
    }

    /**
     * A second limit, for the start of an outage. The other sites do not show their speed until they count on, and a
     * retirement must find little left to count. So it goes by the time that the leaders had to spare before.
     *
     * @param meanPerS the usual rate of an average lane
     * @param trustedPerS what a lane may take if the leaders have shown nothing
     */
    double unseenPerS(double usualPerS, double meanPerS, double trustedPerS) {
        if (sitesLeft == 1 || countsOn || lagMillis >= tuning.catchUpMillis) {
            return Double.POSITIVE_INFINITY;
        }
        return countablePerS(usualPerS, meanPerS, trustedPerS);
    }

    /**
     * The records a second that the whole cluster may take in large batches of this size, while it {@linkplain
     * #isBehindAnOutage cannot time them}. It goes by the time that the leaders had to spare.
     */
    double largePerS(long records, int lanes, double meanPerS, double trustedPerS) {
        double perS = lanes * countablePerS(meanPerS, meanPerS, trustedPerS);
        return Math.max(perS, 1_000.0 * records / tuning.largeTrickleMillis) / Math.pow(2, Math.min(halvings, 2));
    }

    /** Whether a batch would wait for more than a failover before it is counted, whatever was refused. */
    boolean isBehindAnOutage() {
        return state == State.OUTAGE || state == State.CATCHING_UP || doubtsAnOutage();
    }

    private boolean hasShownSpeed(double meanPerS) {
        return usualBusyPercent >= tuning.leastBusyPercent && meanPerS >= tuning.leastShownPerS;
    }

    private double countablePerS(double usualPerS, double meanPerS, double trustedPerS) {
        double sparePerS = hasShownSpeed(meanPerS) ? meanPerS * (100 * sitesLeft / usualBusyPercent - 1) : trustedPerS;
        return usualPerS + Math.max(sparePerS, 0.25 * Math.max(usualPerS, meanPerS));
    }

    /**
     * Notes that this site is cut off, or that this node is starting. What its producers have kept meanwhile is no usual
     * traffic, and would only keep T stale for longer. So it gets no allowance until T has caught up, or a minute has passed.
     * That ends sooner if a missing role holds T for longer than a failover, since refusing cannot cure that.
     */
    void noteAbsence() {
        returningUntilMillis = scheduler.monotonicMillis() + tuning.catchUpMillis;
        unstuckMillis = scheduler.monotonicMillis();
    }

    /** Notes that T waits for replicas to start. It is not stuck then, and new batches would take their processors. */
    void noteStartingReplicas() {
        unstuckMillis = scheduler.monotonicMillis();
    }

    boolean isStalledByAFault() {
        return state == State.FAILOVER || state == State.OUTAGE;
    }

    /** Whether a fault seems to have held T for longer than a failover, although it is not believed yet. */
    boolean doubtsAnOutage() {
        return state == State.SHEDDING && mayBeOutage;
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

    /** Whether a batch has lately been refused, and no fault holds T. */
    boolean isOverloaded() {
        return scheduler.monotonicMillis() < refusingUntilMillis && state != State.OUTAGE && !mayBeOutage;
    }

    /**
     * While this is true, a batch that is over the limit is refused at once instead of being held. It ends a period after
     * T has caught up, whatever is refused meanwhile, or a producer's own retries would keep it out.
     */
    boolean isRefusing() {
        return scheduler.monotonicMillis() < Math.min(refusingUntilMillis, lateMillis + tuning.periodMillis);
    }

    /**
     * Judges each period by T's age, and starts afresh whenever that age is accounted for. A good period undoes only one
     * halving, since T may just be passing through the few records that were admitted while the rate was low.
     */
    private boolean isLosingGround(boolean accountedFor) {
        if (accountedFor || scheduler.monotonicMillis() - periodStartMillis >= tuning.periodMillis) {
            losesGround = !accountedFor && periodStartLagMillis - lagMillis <= neededGainMillis();
            halvings = accountedFor ? 0 : Math.max(0, halvings + (losesGround ? 1 : -1));
            periodStartMillis = scheduler.monotonicMillis();
            periodStartLagMillis = lagMillis;
        }
        return losesGround;
    }

    /** If any gain were enough, an overload would keep T at about the same age for as long as it lasted. */
    private long neededGainMillis() {
        double gain = Math.min(tuning.mostNeededGain, (double) lagMillis / tuning.catchUpMillis);
        return state == State.CATCHING_UP ? (long) (gain * tuning.periodMillis) : 0;
    }
}
