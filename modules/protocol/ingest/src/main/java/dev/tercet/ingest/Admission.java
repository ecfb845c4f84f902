package dev.tercet.ingest;

import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Diagnosis;
import dev.tercet.cluster.From;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Peers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * <b>The lanes together admit {@code capacity × target / debt}</b>, but at least half of the capacity. Beyond the target the rate falls only with the root of that ratio. The debt is all work that has been let in
 * and not yet {@link Counted}, in seconds at the {@link Capacity}. So an overload settles at the target, and a cluster at
 * up to half of its capacity refuses nothing, whatever holds T back. See journal/admission.md.
 */
final class Admission {
    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final int threads;
    private final ClusterState state;
    private final Peers peers;
    private final Diagnosis diagnosis;
    private final Counted counted;
    private final Debts debts = new Debts();
    private final Capacity capacity;
    private final Map<LaneId, Double> debtByLane = new TreeMap<>();
    private double capacityPerS;
    private double admittedPerS;
    private double debtMillis;
    private double recentWork;
    private long heardWork;
    private long refreshedMillis;
    private long sealed;
    private long sealedMillis;
    private boolean hasBeenFresh;
    private long refusingUntilMillis = Long.MIN_VALUE;

    Admission(Platform platform, ClusterState state, Peers peers, Diagnosis diagnosis) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.threads = platform.threads();
        this.state = state;
        this.peers = peers;
        this.diagnosis = diagnosis;
        counted = new Counted(platform, state, peers);
        capacity = new Capacity(tuning, state, peers, diagnosis, counted, debts, threads);
        capacityPerS = capacity.perS();
        refreshedMillis = scheduler.monotonicMillis();
        sealedMillis = refreshedMillis;
    }

    /** To be called several times a second. */
    void refresh() {
        long elapsedMillis = scheduler.monotonicMillis() - refreshedMillis;
        refreshedMillis += elapsedMillis;
        counted.refresh();
        hearLanes();
        recentWork = faded(recentWork + (debts.total() - heardWork), elapsedMillis);
        heardWork = debts.total();
        capacity.refresh(elapsedMillis, sealed, (double) load().recordsPerS());
        hasBeenFresh |= diagnosis.lagMillis() < tuning.targetDebtMillis;
        // Nothing is assumed for a cluster that is starting, since what it takes would only keep T stale for longer.
        boolean assumes = isBlind()
                && counted.epoch() > state.record().firstEpoch()
                && (hasBeenFresh || refreshedMillis - sealedMillis >= tuning.failoverMillis);
        double assumedPerS = assumes ? threads * tuning.assumedPerSPerThread : 0;
        capacityPerS = Math.max(assumedPerS, capacity.perS());

        double presentPerS = Math.max(assumedPerS, capacity.presentPerS());
        double unheard = presentPerS * tuning.newsMillis / 1_000 / lanes();
        debtByLane.replaceAll((id, _) -> Math.max(unheard, (double) debts.after(id, counted.epoch())));
        debtMillis = 1_000 * debt() / presentPerS;
        // While T is frozen on purpose, the debt need only be small enough for a retirement.
        long targetMillis = peers.missingSites().isEmpty() ? tuning.targetDebtMillis : tuning.outageDebtMillis;
        double room = targetMillis / debtMillis;
        admittedPerS = presentPerS * Math.clamp(Math.max(room, Math.sqrt(room)), 0.5, 2.5) * brake();
    }

    /**
     * The capacity is measured on epochs that are as old as T, so it is too high while it falls. A node that refuses anyway
     * therefore slows down sharply once T's age is well past the target, unless an outage explains that.
     */
    private double brake() {
        double lateness = Math.max(debtMillis, (double) diagnosis.lagMillis()) / tuning.periodMillis;
        boolean isOutage = !peers.missingSites().isEmpty() || diagnosis.lagMillis() > tuning.outageLagMillis;
        return isRefusing() && diagnosis.lagMillis() > tuning.periodMillis && !isOutage
                ? 1 / (lateness * lateness * lateness)
                : 1;
    }

    /** What all lanes together may admit in a second. */
    double perS() {
        return admittedPerS;
    }

    /**
     * The lane's fair part of that: its share of the debt, if the lanes that owe less kept theirs, and it split the rest
     * evenly with the others. So a quiet lane can grow at the cost of the busy ones until they are even.
     */
    double perS(LaneId lane) {
        double[] others = debtByLane.entrySet().stream()
                .filter(other -> !other.getKey().equals(lane))
                .mapToDouble(Map.Entry::getValue)
                .sorted()
                .toArray();
        double left = debt();
        int sharers = others.length + 1;
        for (int i = 0; i < others.length && others[i] < left / sharers; i++, sharers--) {
            left -= others[i];
        }
        return left == 0 ? 0 : admittedPerS * left / sharers / debt();
    }

    /** A batch with more work than this needs one of the {@link Tickets}. Small ones do not, even in a new cluster. */
    double largeWork() {
        return Math.max(Math.min(capacityPerS, tuning.firstPerS), capacityPerS * tuning.queueMillis / 1_000 / lanes());
    }

    /** A large batch stops T for its whole time, so it does not get in on top of a large debt or of a late T. */
    boolean hasRoomForLarge(long work) {
        double ownMillis = 1_000 * work / capacityPerS;
        // Until a speed has been measured, every batch seems large.
        long lagMillis = capacityPerS == tuning.firstPerS ? 0 : diagnosis.lagMillis() - counted.aheadMillis();
        double behindMillis = Math.max(debtMillis, (double) lagMillis);
        return ownMillis < tuning.stalledMillis
                || behindMillis < Math.max((double) tuning.targetDebtMillis, tuning.failoverMillis - ownMillis);
    }

    double debt() {
        return debtByLane.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    int lanes() {
        return state.record().sites() * state.record().settings().lanesPerSite();
    }

    /** Whether counting stands still before it has shown its speed, so that waiting would teach nothing. */
    private boolean isBlind() {
        return counted.stillMillis() >= tuning.blindMillis && capacity.isUntried();
    }

    /** The same, or a site was lost before any speed beyond the first had been measured. */
    boolean allowsATrickle() {
        return isBlind()
                || (capacityPerS <= tuning.firstPerS && !peers.missingSites().isEmpty());
    }

    /** The work that has lately been let in, each batch {@linkplain #faded faded} by its age. */
    double recentWork() {
        return recentWork;
    }

    double faded(double work, long elapsedMillis) {
        return work * tuning.periodMillis / (tuning.periodMillis + elapsedMillis);
    }

    Status.Load load() {
        double perS = 1_000 * recentWork / tuning.periodMillis;
        return new Status.Load((int) Math.round(100 * perS / capacityPerS), Math.round(perS), Math.round(capacityPerS));
    }

    /** Notes that a batch is refused for the debt, and returns the error for it. */
    TercetException refusal() {
        noteRefusal();
        return new TercetException(
                ErrorCode.FALLING_BEHIND,
                "counting is " + diagnosis.lagMillis() + " ms behind, and manages about " + Math.round(capacityPerS)
                        + " ordinary records a second");
    }

    /** Notes that a batch was refused for the debt, here or at the leader that it was forwarded to. */
    void noteRefusal() {
        refusingUntilMillis = scheduler.monotonicMillis() + tuning.periodMillis;
    }

    /** While this is true, a batch that would have to wait for long is refused at once. */
    boolean isRefusing() {
        return scheduler.monotonicMillis() < refusingUntilMillis;
    }

    private void hearLanes() {
        long least = Long.MAX_VALUE;
        for (LaneId id : LaneId.all(state.record())) {
            Optional<LaneReport> report = id.lastReport(peers).map(From::report);
            report.ifPresent(lane -> debts.hear(id, lane));
            least = Math.min(least, report.map(LaneReport::sealed).orElse(0L));
            debtByLane.put(id, 0.0);
        }
        sealedMillis = least > sealed ? refreshedMillis : sealedMillis;
        sealed = Math.max(sealed, least);
        debts.forgetBefore(counted.epoch() - state.record().epochs(tuning.farAheadMillis));
    }
}
