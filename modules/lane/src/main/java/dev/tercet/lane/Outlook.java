package dev.tercet.lane;

import dev.tercet.membership.ClusterRecord;
import dev.tercet.membership.Membership;
import dev.tercet.membership.Report;
import dev.tercet.membership.SliceReport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What gossip says about the cluster's ability to take more records. Worked out a few times a second, not per batch.
 */
final class Outlook {
    private static final double MAX_MEMORY_SHARE = 0.9;
    private static final long MIN_FREE_BYTES = 512 << 20;
    private static final long LATE_MILLIS = 1_500;
    private static final long STILL_MILLIS = 1_000;
    private static final long AFTERSHOCK_MILLIS = 10_000;

    private static final long OVERLOADED_MILLIS = 10_000;

    private record Run(String node, int boot) {}

    private final Scheduler scheduler;
    private final Membership membership;
    private final Rates rates = new Rates();
    private List<Run> liveProcesses = List.of();
    private long shakenUntilMillis = Long.MIN_VALUE;
    private TercetException refusal;
    private Excuse.Trouble trouble = Excuse.Trouble.NONE;
    private long lastWatermark;
    private long movedMillis;
    private long inStepMillis;
    private long overloadedUntilMillis = Long.MIN_VALUE;

    Outlook(Scheduler scheduler, Membership membership) {
        this.scheduler = scheduler;
        this.membership = membership;
        this.movedMillis = scheduler.monotonicMillis();
    }

    void refresh() {
        List<Report> reports = membership.liveReports();
        List<Run> processes = reports.stream()
                .map(report -> new Run(report.node(), report.boot()))
                .toList();
        if (!processes.containsAll(liveProcesses)) {
            shakenUntilMillis = scheduler.monotonicMillis() + AFTERSHOCK_MILLIS;
        }
        liveProcesses = processes;
        refusal = hasSecondSite()
                ? reports.stream()
                        .flatMap(report -> shortage(report).stream())
                        .findFirst()
                        .orElse(null)
                : new TercetException(ErrorCode.NO_SECOND_SITE, "no other site is within reach to take a second copy");
        followWatermark();
    }

    /** Fails if no new batch may be taken anywhere at this site. */
    void checkRoom() {
        if (refusal != null) {
            throw refusal;
        }
    }

    List<String> shortages() {
        long limitBytes = membership.record().settings().backlogMb() << 20;
        List<String> found = new ArrayList<>();
        for (Report report : membership.liveReports()) {
            shortage(report).map(TercetException::getMessage).ifPresent(found::add);
            report.lanes().stream()
                    .filter(lane -> lane.backlogBytes() >= limitBytes)
                    .forEach(lane -> found.add("the buffer of lane "
                            + membership.record().topology().siteName(lane.site()) + "/" + lane.index() + " is full"));
        }
        return found;
    }

    /** Notes that a batch was refused because counting is behind, here or at the node that it was passed to. */
    void noteOverload() {
        overloadedUntilMillis = scheduler.monotonicMillis() + OVERLOADED_MILLIS;
    }

    boolean isOverloaded() {
        return scheduler.monotonicMillis() < overloadedUntilMillis;
    }

    Excuse.Trouble trouble() {
        return trouble;
    }

    Rates rates() {
        return rates;
    }

    long watermark() {
        return membership.record().settings().stampOf(membership.progress().watermark());
    }

    long lagMillis() {
        return membership.clock().nowMillis() - watermark();
    }

    boolean hasSecondSite() {
        return IntStream.range(0, membership.record().sites())
                .anyMatch(site -> site != membership.site() && membership.isLinkUp(membership.site(), site));
    }

    private static Optional<TercetException> shortage(Report report) {
        if (report.memoryBytes() >= MAX_MEMORY_SHARE * report.memoryBudgetBytes()) {
            return Optional.of(
                    new TercetException(
                            ErrorCode.MEMORY_FULL,
                            report.node()
                                    + " is near its memory budget; restart it with a larger `--memory-mb`, or add machines with `tercet replan --config FILE`"));
        }
        if (report.diskFreeBytes() < MIN_FREE_BYTES) {
            return Optional.of(
                    new TercetException(ErrorCode.DISK_FULL, "the disk of " + report.node() + " is nearly full"));
        }
        return Optional.empty();
    }

    private void followWatermark() {
        long nowMillis = scheduler.monotonicMillis();
        ClusterRecord record = membership.record();
        for (LaneId id : LaneId.all(record)) {
            membership.lane(id.site(), id.index()).ifPresent(lane -> rates.hear(id, lane.report()));
        }
        if (watermark() > lastWatermark) {
            rates.watermarkMoved(membership.progress().watermark(), nowMillis - movedMillis);
            lastWatermark = watermark();
            movedMillis = nowMillis;
        }
        boolean isStill = nowMillis - movedMillis >= STILL_MILLIS;
        if (Math.abs(counted() - membership.progress().watermark()) <= record.epochs(LATE_MILLIS)) {
            inStepMillis = nowMillis;
        }
        // Overload makes nodes look dead too, and leaves no time to spare for a takeover.
        boolean mayBeExcused = isStill && (!isOverloaded() || isFarBehind());
        trouble = mayBeExcused ? diagnose(nowMillis) : Excuse.Trouble.NONE;
    }

    /** News that is merely late is no excuse: that is what a starved link looks like, and refusing does cure it. */
    private Excuse.Trouble diagnose(long nowMillis) {
        ClusterRecord record = membership.record();
        boolean siteIsOut = membership.isSettled()
                && IntStream.range(0, record.sites())
                        .anyMatch(site -> !record.isRetired(site)
                                && !membership.isReachable(site)
                                && answering().parts(site) > 0);
        // Either a twin is still on its way to T, or nobody can publish T. For a moment, it is so at every leap.
        boolean outOfStep = nowMillis - inStepMillis > STILL_MILLIS;
        boolean roleIsOut = outOfStep
                || LaneId.all(record).stream()
                        .anyMatch(id -> Assignment.owner(membership, id).isEmpty());
        if (siteIsOut || (roleIsOut && isFarBehind())) {
            return Excuse.Trouble.OUTAGE;
        }
        boolean shaken = nowMillis < shakenUntilMillis;
        return roleIsOut || shaken ? Excuse.Trouble.HICCUP : Excuse.Trouble.NONE;
    }

    private boolean isFarBehind() {
        return lagMillis() >= Ration.FAR_BEHIND_MILLIS;
    }

    private Generation answering() {
        ClusterRecord record = membership.record();
        return record.generation(membership.progress().generation()).orElse(record.newest());
    }

    private long counted() {
        return answering().allParts().stream().mapToLong(this::counted).min().orElseThrow();
    }

    /** How far the part's live twins have got; 0 if none is at work. */
    private long counted(Part part) {
        long sliced = membership.slices(part).stream()
                .map(Membership.From::report)
                .filter(slice -> !slice.loading())
                .mapToLong(SliceReport::applied)
                .max()
                .orElse(0);
        long tallied = membership.tallies(part).stream()
                .mapToLong(tally -> tally.report().applied())
                .max()
                .orElse(0);
        return Math.min(sliced, tallied);
    }
}
