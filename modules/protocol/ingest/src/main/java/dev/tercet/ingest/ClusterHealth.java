package dev.tercet.ingest;

import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Diagnosis;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Reads gossip several times a second, and passes on what the {@link AdmissionController} needs to know. */
final class ClusterHealth {
    /** Why {@linkplain Counted counting} is standing still, if refusing batches would not cure it. */
    enum Stall {
        NONE,
        /** A node has just died or restarted, and readers are still turning to its replica. */
        NODE,
        /** See {@link Diagnosis.Kind#ROLE}. */
        ROLE,
        /** A site is out of reach, and the others are not counting on without it. */
        SITE
    }

    private record Incarnation(String node, int boot) {}

    final AdmissionController controller;
    final Throughput throughput;
    final Counted counted;
    final Advance advance;
    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final long lateMillis;
    private final long freshMillis;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final Diagnosis diagnosis;
    private final Map<LaneId, SecondSitePace> paces = new TreeMap<>();
    private List<Incarnation> lastLive = List.of();
    private Optional<TercetException> shortage = Optional.empty();
    private EpochLimit.Budget epochBudget;
    private long nodeLostUntilMillis = Long.MIN_VALUE;
    private long savingUntilMillis = Long.MIN_VALUE;
    private long nothingMissingMillis;
    private long noneHemmedInMillis;
    private boolean isHemmedIn;
    private LongSupplier roomBytes = () -> 0;

    ClusterHealth(Platform platform, ClusterState state, Peers peers, LinkHealth links, Diagnosis diagnosis) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.lateMillis = platform.tuning().deadlines().lateMillis;
        this.freshMillis = platform.tuning().deadlines().freshMillis;
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.diagnosis = diagnosis;
        controller = new AdmissionController(platform);
        counted = new Counted(platform, state, peers);
        advance = new Advance(platform, state);
        nothingMissingMillis = scheduler.monotonicMillis();
        noneHemmedInMillis = nothingMissingMillis;
        throughput = new Throughput(tuning.periodMillis, nothingMissingMillis);
        epochBudget = findEpochBudget();
    }

    void refresh() {
        long nowMillis = scheduler.monotonicMillis();
        List<Report> reports = peers.liveReports();
        if (!peers.isSettled() || !hasSecondSite()) {
            controller.noteAbsence();
        }
        long watermark = state.progress().watermark();
        if (watermark <= state.record().firstEpoch() || new Frontier(state, peers).counted(lateMillis) < watermark) {
            controller.noteStartingReplicas();
        }
        shortage = hasSecondSite()
                ? reports.stream()
                        .flatMap(report -> shortageAt(report).stream())
                        .findFirst()
                : refusal(ErrorCode.NO_SECOND_SITE, "no other site is within reach to take a second copy");
        for (LaneId id : LaneId.all(state.record())) {
            id.lastReport(peers).ifPresent(lane -> {
                if (throughput.hear(id, lane.report()) && id.site() == state.site()) {
                    savingUntilMillis = nowMillis + tuning.failoverMillis;
                }
            });
            if (id.site() == state.site()) {
                secondSitePace(id).observe(nowMillis, state.watermarkMillis(), archivedStamp(), throughput.saved(id));
            }
        }
        counted.refresh();
        // Counting seems to take a step when a site is found to be missing, which says nothing about its speed.
        boolean isTypical = !controller.hasAllowance() && (peers.missingSites().isEmpty() || counted.isPastFrozenT());
        throughput.observe(nowMillis, counted.epoch(), isTypical);
        advance.observe(lagMillis(), throughput.held(), reports);
        epochBudget = findEpochBudget();
        isHemmedIn = links.isHemmedIn(state.site());
        noneHemmedInMillis = diagnosis.isAnotherSiteHemmedIn() ? noneHemmedInMillis : nowMillis;
        controller.setAnotherSiteHemmedIn(isAnotherSiteHemmedIn(nowMillis));
        controller.observe(lagMillis() - counted.aheadMillis(), stall(reports, nowMillis));
        controller.setCountsOn(counted.isPastFrozenT());
        controller.setSitesLeft(sitesLeft());
        if (isTypical && counted.stillMillis() < tuning.stalledMillis) {
            controller.noteBusy(reports.stream()
                    .mapToInt(report -> report.usage().busyPercent())
                    .max()
                    .orElse(0));
        }
    }

    /** Every node of the lane's site keeps one, so that the lane's next leader need not begin again. */
    SecondSitePace secondSitePace(LaneId id) {
        return paces.computeIfAbsent(
                id,
                _ -> new SecondSitePace(tuning, scheduler.monotonicMillis(), state.watermarkMillis(), archivedStamp()));
    }

    private long archivedStamp() {
        return state.record().settings().stampOf(state.progress().archived());
    }

    /** The refusal for every new batch at this site, if there is one. */
    Optional<TercetException> shortage() {
        return shortage;
    }

    /** What is too full for more batches to be taken, in words. */
    List<String> shortages() {
        List<String> found = new ArrayList<>();
        for (Report report : peers.liveReports()) {
            shortageAt(report).map(TercetException::getMessage).ifPresent(found::add);
            report.lanes().stream()
                    .filter(lane -> isFull(lane.backlogBytes())
                            && lane.site() < state.record().sites())
                    .map(lane -> new LaneId(lane.site(), lane.index())
                            .name(state.record().topology()))
                    .forEach(lane -> found.add("the buffer of lane " + lane + " is full"));
        }
        peers.liveReports().stream()
                .flatMap(report -> report.lanes().stream())
                .filter(lane ->
                        lane.isOverloaded() && lane.site() < state.record().sites())
                .map(lane -> Status.OVERLOAD + state.record().topology().siteName(lane.site()))
                .distinct()
                .forEach(found::add);
        return found;
    }

    void findRoomWith(LongSupplier bytesPerLane) {
        roomBytes = bytesPerLane;
    }

    /**
     * Whether a lane that holds this much must refuse batches. While T is fresh, it holds them only because some part
     * is not at two sites yet. That may take hours, so it may then pass its limit as far as the disks allow.
     */
    boolean isFull(long storedBytes) {
        return storedBytes >= state.record().settings().backlogMb() << 20
                && (lagMillis() >= freshMillis || storedBytes >= roomBytes.getAsLong());
    }

    EpochLimit.Budget epochBudget() {
        return epochBudget;
    }

    boolean hasSmallHeap() {
        return epochBudget.records() < tuning.largePassesFromRecords;
    }

    /** Whether T waits for something else than counting, so that it says nothing about a batch's cost. */
    boolean isHeldByAFault() {
        long dueEpoch =
                state.record().settings().epochAt(state.watermarkMillis() + lagMillis() - tuning.caughtUpMillis);
        return controller.isStalledByAFault()
                || LaneId.all(state.record()).stream()
                        .flatMap(id -> id.lastReport(peers).stream())
                        .anyMatch(lane -> lane.report().sealed() < dueEpoch);
    }

    /** See {@link LinkHealth#isHemmedIn}. */
    boolean isHemmedIn() {
        return isHemmedIn;
    }

    /** Whether this site has saved a batch so lately that it need not take another for ingest to go on. */
    boolean hasSavedLately() {
        return scheduler.monotonicMillis() < savingUntilMillis;
    }

    long lagMillis() {
        return diagnosis.lagMillis();
    }

    boolean hasSecondSite() {
        return IntStream.range(0, state.record().sites())
                .anyMatch(site -> site != state.site() && links.isLinkUp(state.site(), site));
    }

    /** The links of a site that has just been lost look slow too, until they count as down. */
    private boolean isAnotherSiteHemmedIn(long nowMillis) {
        return nowMillis - noneHemmedInMillis >= lateMillis;
    }

    private double sitesLeft() {
        long awaited = IntStream.range(0, state.record().sites())
                .filter(state.record()::isAwaited)
                .count();
        return 1 - (double) peers.missingSites().size() / Math.max(1, awaited);
    }

    /** A node that is down counts too, since it has to go through these epochs when it returns. */
    private EpochLimit.Budget findEpochBudget() {
        ClusterRecord record = state.record();
        long records = IntStream.range(0, record.sites())
                .filter(site -> !record.isRetired(site))
                .mapToObj(record.topology()::nodeNames)
                .flatMap(List::stream)
                .flatMap(node -> peers.report(node).stream())
                .mapToLong(report -> EpochLimit.recordsThatFit(report, tuning))
                .min()
                .orElse(tuning.minEpochRecords);
        return new EpochLimit.Budget(records, record.sites() * record.settings().lanesPerSite());
    }

    private Optional<TercetException> shortageAt(Report report) {
        return report.diskFreeBytes() < tuning.minFreeDiskBytes
                ? refusal(ErrorCode.DISK_FULL, "the disk of " + report.node() + " is nearly full")
                : Optional.empty();
    }

    private static Optional<TercetException> refusal(ErrorCode code, String why) {
        return Optional.of(new TercetException(code, why));
    }

    private Stall stall(List<Report> reports, long nowMillis) {
        List<Incarnation> live = reports.stream()
                .map(report -> new Incarnation(report.node(), report.boot()))
                .toList();
        if (!Set.copyOf(live).containsAll(lastLive)) {
            nodeLostUntilMillis = nowMillis + tuning.failoverMillis;
        }
        lastLive = live;
        Diagnosis.Kind kind = diagnosis.kind();
        if (kind == Diagnosis.Kind.SLOW && !isAnotherSiteHemmedIn(nowMillis)) {
            nothingMissingMillis = nowMillis;
        }
        if (counted.stillMillis() < tuning.stalledMillis) {
            return Stall.NONE;
        } else if (kind == Diagnosis.Kind.SITE) {
            // Once the others count on, a short pause is a large epoch or a failover, and no new outage.
            if (!counted.isPastFrozenT() || counted.stillMillis() >= tuning.failoverMillis) {
                return Stall.SITE;
            }
        } else if (nowMillis - nothingMissingMillis > tuning.stalledMillis) {
            // A role briefly seems to be missing whenever T jumps ahead of the reports, hence the wait.
            return Stall.ROLE;
        }
        return nowMillis < nodeLostUntilMillis ? Stall.NODE : Stall.NONE;
    }
}
