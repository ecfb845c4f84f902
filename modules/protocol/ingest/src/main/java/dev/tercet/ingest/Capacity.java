package dev.tercet.ingest;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Diagnosis;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.cluster.Usage;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * <b>The work that the cluster can count in a second: that of its slowest duty, at the faster of its sites.</b> Each team
 * reports its own time. The links, gateways and tallies are one more stage, which is busy while epochs queue for it.
 */
final class Capacity {
    private final AdmissionTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Diagnosis diagnosis;
    private final Counted counted;
    private final Debts debts;
    private final PathMeter path;
    private final double firstPerS;

    /** By duty, and by the node that reports for a team. A duty that has no team just now keeps its last ones. */
    private final Map<Integer, Map<String, Meter>> teams = new TreeMap<>();

    private Set<String> lastLive = Set.of();
    private long failoverMillisLeft;
    private long countedWork;
    private double leastPathPerS;

    Capacity(
            AdmissionTuning tuning,
            ClusterState state,
            Peers peers,
            Diagnosis diagnosis,
            Counted counted,
            Debts debts,
            int threads) {
        this.tuning = tuning;
        this.state = state;
        this.peers = peers;
        this.diagnosis = diagnosis;
        this.counted = counted;
        this.debts = debts;
        path = new PathMeter(tuning);
        int spareThreads =
                Math.max(0, threads - 2) * state.record().topology().nodeNames().size();
        firstPerS = tuning.firstPerS + spareThreads * tuning.firstPerSPerThread;
    }

    /** @param sealed by every lane, as far as this node has heard */
    void refresh(long elapsedMillis, long sealed, double admittedPerS) {
        long known = Math.max(sealed, counted.epoch() - state.record().epochs(tuning.targetDebtMillis));
        // One slow epoch of a few records says little, as long as T is far from stale.
        boolean isOnTime = diagnosis.lagMillis() < tuning.failoverMillis;
        refreshTeams(known, isOnTime ? tuning.firstPerS : tuning.leastPerS);
        leastPathPerS = isOnTime ? tuning.firstPathPerS : tuning.leastPerS;
        refreshPath(elapsedMillis, Math.max(sealed, counted.epoch()), admittedPerS);
    }

    private void refreshPath(long elapsedMillis, long sealed, double admittedPerS) {
        boolean hearsAll = peers.liveReports().stream()
                .allMatch(report -> peers.silentMillis(report.node()) < tuning.stalledMillis);
        // Seals are late if their lanes' links are narrow. But a node that has just fallen silent explains that too.
        Settings settings = state.record().settings();
        long due = hearsAll ? settings.epochAt(state.watermarkMillis() + diagnosis.lagMillis()) : sealed;
        long waitMillis = (due - counted.epoch()) * settings.epochMs();
        boolean hasWork = debts.total() > countedWork;
        boolean teamsWait = hasWork && failoverMillisLeft <= 0 && 2 * admittedPerS < slowestDuty(Meter::perS);
        double pressure = path.pressure(elapsedMillis, (due - sealed) * settings.epochMs(), waitMillis, teamsWait);
        long through = debts.atLeast(counted.epoch());
        boolean isExcused =
                isHeldByAFault(elapsedMillis) || isADutyOverdue() || (!hearsAll && waitMillis <= tuning.transitMillis);
        if (isExcused) {
            path.excuse();
        } else if (hasWork) {
            path.observe(elapsedMillis, pressure, through - countedWork);
        }
        countedWork = through;
    }

    double perS() {
        return Math.min(Math.max(leastPathPerS, path.perS()), slowestDuty(Meter::perS));
    }

    /** See {@link Meter#presentPerS}. */
    double presentPerS() {
        return Math.min(
                Math.max(leastPathPerS, path.presentPerS()),
                Math.max(tuning.leastPerS, slowestDuty(Meter::presentPerS)));
    }

    /** Whether no stage has ever had enough work to show its speed, and none is being held up by work now. */
    boolean isUntried() {
        return Double.isInfinite(path.presentPerS())
                && !isADutyOverdue()
                && teams.values().stream()
                        .flatMap(duty -> duty.values().stream())
                        .noneMatch(Meter::hasBeenBusy);
    }

    private boolean isADutyOverdue() {
        return teams.values().stream().anyMatch(duty -> duty.values().stream().allMatch(Meter::isOverdue));
    }

    private void refreshTeams(long known, double leastPerS) {
        Map<Integer, Map<String, Meter>> live = new TreeMap<>();
        for (Report report : peers.liveReports()) {
            for (Usage.Effort effort : report.usage().efforts()) {
                Meter before = teams.getOrDefault(effort.duty(), Map.of()).get(report.node());
                Meter meter = before == null
                        ? new Meter(tuning, state.record().settings().epochMs(), debts, slowestDuty(Meter::perS))
                        : before;
                // After a death, a team waits in the middle of its epoch for its new member.
                long openMillis = failoverMillisLeft > 0 ? 0 : effort.openMillis();
                meter.observe(effort.epoch(), effort.busyMillis(), openMillis, known, leastPerS);
                live.computeIfAbsent(effort.duty(), _ -> new TreeMap<>()).put(report.node(), meter);
            }
        }
        teams.forEach((duty, meters) -> {
            if (!live.containsKey(duty)) {
                meters.values().forEach(Meter::restart);
            }
        });
        teams.putAll(live);
    }

    /** Once the others count on without a missing site, only a long stop is still the fault's. */
    private boolean isHeldByAFault(long elapsedMillis) {
        Set<String> live = peers.liveReports().stream()
                .map(report -> report.node() + "/" + report.boot())
                .collect(Collectors.toSet());
        failoverMillisLeft = live.containsAll(lastLive) ? failoverMillisLeft - elapsedMillis : tuning.failoverMillis;
        lastLive = live;
        return counted.stillMillis() >= tuning.stalledMillis
                && (failoverMillisLeft > 0
                        || (diagnosis.kind() != Diagnosis.Kind.SLOW
                                && (!counted.isPastFrozenT() || counted.stillMillis() >= tuning.failoverMillis)));
    }

    private double slowestDuty(ToDoubleFunction<Meter> speed) {
        return teams.values().stream()
                .mapToDouble(
                        duty -> duty.values().stream().mapToDouble(speed).max().orElseThrow())
                .min()
                .orElse(firstPerS);
    }
}
