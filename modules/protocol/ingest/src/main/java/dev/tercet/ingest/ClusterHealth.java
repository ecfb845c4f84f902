package dev.tercet.ingest;

import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Report;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads gossip several times a second, and feeds the {@link AdmissionController} and the {@link Throughput}. */
final class ClusterHealth {
    /** Why T is standing still, if refusing batches would not cure it. Late news is no such reason. */
    enum Stall {
        NONE,
        /** A node has just died or restarted, and readers are still turning to its replica. */
        NODE,
        /** A lane has no leader, a part has no working replica, or nobody can publish T. */
        ROLE,
        /** A site that holds parts is out of reach. */
        SITE
    }

    private record Process(String node, int boot) {}

    final AdmissionController controller;
    final Throughput throughput;
    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final Membership membership;
    private List<Process> liveProcesses = List.of();
    private Optional<TercetException> refusal = Optional.empty();
    private long nodeLostUntilMillis = Long.MIN_VALUE;
    private long lastWatermark;
    private long movedMillis;
    private long rolesFilledMillis;

    ClusterHealth(Platform platform, Membership membership) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.membership = membership;
        controller = new AdmissionController(platform);
        throughput = new Throughput(tuning.periodMillis);
        movedMillis = scheduler.monotonicMillis();
        rolesFilledMillis = movedMillis;
    }

    void refresh() {
        long nowMillis = scheduler.monotonicMillis();
        List<Report> reports = membership.liveReports();
        refusal = hasSecondSite()
                ? reports.stream().flatMap(report -> shortage(report).stream()).findFirst()
                : Optional.of(new TercetException(
                        ErrorCode.NO_SECOND_SITE, "no other site is within reach to take a second copy"));
        for (LaneId id : LaneId.all(membership.record())) {
            membership.lane(id.site(), id.index()).ifPresent(lane -> throughput.hear(id, lane.report()));
        }
        if (watermark() > lastWatermark) {
            throughput.watermarkMoved(
                    membership.progress().watermark(), nowMillis - movedMillis, !controller.hasAllowance());
            lastWatermark = watermark();
            movedMillis = nowMillis;
        }
        controller.observe(lagMillis(), stall(reports, nowMillis));
    }

    /** Fails if no new batch may be taken anywhere at this site. */
    void checkRoom() {
        if (refusal.isPresent()) {
            throw refusal.get();
        }
    }

    /** What is too full for more batches to be taken, in words. */
    List<String> shortages() {
        long limitBytes = membership.record().settings().backlogMb() << 20;
        List<String> found = new ArrayList<>();
        for (Report report : membership.liveReports()) {
            shortage(report).map(TercetException::getMessage).ifPresent(found::add);
            report.lanes().stream()
                    .filter(lane -> lane.backlogBytes() >= limitBytes)
                    .map(lane -> new LaneId(lane.site(), lane.index())
                            .name(membership.record().topology()))
                    .forEach(lane -> found.add("the buffer of lane " + lane + " is full"));
        }
        return found;
    }

    /** T, as a stamp. */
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

    private Optional<TercetException> shortage(Report report) {
        if (report.memoryBytes() >= tuning.maxMemoryShare * report.memoryBudgetBytes()) {
            return Optional.of(new TercetException(
                    ErrorCode.MEMORY_FULL,
                    report.node() + " is near its memory budget; restart it with a larger `--memory-mb`,"
                            + " or add machines with `tercet replan --config FILE`"));
        }
        if (report.diskFreeBytes() < tuning.minFreeDiskBytes) {
            return Optional.of(
                    new TercetException(ErrorCode.DISK_FULL, "the disk of " + report.node() + " is nearly full"));
        }
        return Optional.empty();
    }

    private Stall stall(List<Report> reports, long nowMillis) {
        List<Process> processes = reports.stream()
                .map(report -> new Process(report.node(), report.boot()))
                .toList();
        if (!processes.containsAll(liveProcesses)) {
            nodeLostUntilMillis = nowMillis + tuning.failoverMillis;
        }
        liveProcesses = processes;
        Stall diagnosed = diagnose();
        if (diagnosed == Stall.NONE) {
            rolesFilledMillis = nowMillis;
        }
        if (nowMillis - movedMillis < tuning.stalledMillis) {
            return Stall.NONE;
        }
        // Whenever T jumps, the reports are briefly behind it, as if a role were missing.
        if (diagnosed == Stall.SITE || nowMillis - rolesFilledMillis > tuning.stalledMillis) {
            return diagnosed;
        }
        return nowMillis < nodeLostUntilMillis ? Stall.NODE : Stall.NONE;
    }

    private Stall diagnose() {
        return switch (membership.diagnosis().kind()) {
            case SITE -> Stall.SITE;
            case ROLE -> Stall.ROLE;
            case SLOW -> Stall.NONE;
        };
    }
}
