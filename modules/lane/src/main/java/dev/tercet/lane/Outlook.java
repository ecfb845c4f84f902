package dev.tercet.lane;

import dev.tercet.membership.ClusterRecord;
import dev.tercet.membership.Membership;
import dev.tercet.membership.Report;
import dev.tercet.membership.SliceReport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What gossip says about the cluster's ability to take more records. Worked out a few times a second, not per batch.
 */
final class Outlook {
    private static final double MAX_MEMORY_SHARE = 0.9;
    private static final long MIN_FREE_BYTES = 512 << 20;
    private static final long LATE_MILLIS = 1_500;
    private static final long SILENT_MILLIS = 1_000;
    private static final long LOST_MILLIS = 6_000;
    private static final long AFTERSHOCK_MILLIS = 10_000;

    private record Run(String node, int boot) {}

    private record Heard(Report report, long atMillis) {}

    private final Scheduler scheduler;
    private final Membership membership;
    private final Map<LaneId, Heard> heard = new TreeMap<>();
    private List<Run> liveProcesses = List.of();
    private long changedMillis;
    private TercetException refusal;
    private Pace.Trouble trouble = Pace.Trouble.OUTAGE;

    Outlook(Scheduler scheduler, Membership membership) {
        this.scheduler = scheduler;
        this.membership = membership;
    }

    void refresh() {
        List<Report> reports = membership.liveReports();
        List<Run> processes = reports.stream()
                .map(report -> new Run(report.node(), report.boot()))
                .toList();
        if (!processes.equals(liveProcesses)) {
            liveProcesses = processes;
            changedMillis = scheduler.monotonicMillis();
        }
        refusal = hasSecondSite()
                ? reports.stream()
                        .flatMap(report -> shortage(report).stream())
                        .findFirst()
                        .orElse(null)
                : new TercetException(ErrorCode.NO_SECOND_SITE, "no other site is within reach to take a second copy");
        trouble = diagnose();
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

    Pace.Trouble trouble() {
        return trouble;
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
                    new TercetException(ErrorCode.MEMORY_FULL, report.node() + " is near its memory budget"));
        }
        if (report.diskFreeBytes() < MIN_FREE_BYTES) {
            return Optional.of(
                    new TercetException(ErrorCode.DISK_FULL, "the disk of " + report.node() + " is nearly full"));
        }
        return Optional.empty();
    }

    /** A lane that is merely late is no excuse: that is what a starved link looks like, and refusing does cure it. */
    private Pace.Trouble diagnose() {
        ClusterRecord record = membership.record();
        long watermark = membership.progress().watermark();
        long counted = record.generation(membership.progress().generation()).orElse(record.newest()).allParts().stream()
                .mapToLong(this::counted)
                .min()
                .orElseThrow();
        long silentMillis =
                LaneId.all(record).stream().mapToLong(this::silentMillis).max().orElseThrow();
        if (counted < watermark - record.epochs(LATE_MILLIS) || silentMillis > LOST_MILLIS) {
            return Pace.Trouble.OUTAGE;
        }
        boolean unpublished = counted > watermark + record.epochs(LATE_MILLIS);
        boolean shaken = scheduler.monotonicMillis() - changedMillis < AFTERSHOCK_MILLIS;
        return unpublished || shaken || silentMillis > SILENT_MILLIS ? Pace.Trouble.HICCUP : Pace.Trouble.NONE;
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

    /** Since the last news from a node that runs the lane. */
    private long silentMillis(LaneId id) {
        long now = scheduler.monotonicMillis();
        Report report =
                Assignment.owner(membership, id).flatMap(membership::report).orElse(null);
        if (!heard.containsKey(id) || (report != null && !report.equals(heard.get(id).report))) {
            heard.put(id, new Heard(report, now));
        }
        return now - heard.get(id).atMillis;
    }
}
