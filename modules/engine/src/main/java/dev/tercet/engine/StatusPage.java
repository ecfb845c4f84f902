package dev.tercet.engine;

import dev.tercet.api.Status;
import dev.tercet.lane.Lanes;
import dev.tercet.membership.ClusterRecord;
import dev.tercet.membership.Membership;
import dev.tercet.membership.Progress;
import dev.tercet.membership.Report;
import dev.tercet.membership.SliceReport;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.runtime.Scrubber;
import dev.tercet.runtime.tuning.EngineTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Puts together the {@link Status} that one node reports. */
final class StatusPage {
    private static final long FROZEN_MILLIS = 3_000;

    private final Topology configured;
    private final EngineTuning tuning;
    private final Membership membership;
    private final Lanes lanes;

    StatusPage(Topology configured, EngineTuning tuning, Membership membership, Lanes lanes) {
        this.lanes = lanes;
        this.configured = configured;
        this.tuning = tuning;
        this.membership = membership;
    }

    Status status() {
        ClusterRecord record = membership.record();
        Progress progress = membership.progress();
        Diagnosis diagnosis = new Diagnosis(membership);
        long watermark = record.settings().stampOf(progress.watermark());
        long now = membership.clock().nowMillis();
        Blockers blockers = new Blockers(membership, configured, tuning.fullDiskBytes);
        Status.State state = membership.watermarkStillMillis() > FROZEN_MILLIS
                ? Status.State.FROZEN
                : now - watermark > Diagnosis.FRESH_MILLIS || blockers.refusesForTheClock()
                        ? Status.State.LAGGING
                        : Status.State.FRESH;
        List<String> repairs = diagnosis.repairs();
        List<Status.Site> sites = new ArrayList<>();
        List<Status.Node> nodes = new ArrayList<>();
        List<Status.Buffer> buffers = new ArrayList<>();
        List<Status.Link> links = new ArrayList<>();
        for (int site = 0; site < record.sites(); site++) {
            String name = record.topology().siteName(site);
            sites.add(new Status.Site(
                    name,
                    membership.isReachable(site),
                    record.isRetired(site),
                    record.settings().stampOf(diagnosis.sealed(site)),
                    record.settings().stampOf(diagnosis.counted(site))));
            record.topology().nodeNames(site).forEach(node -> nodes.add(node(node, name, now, diagnosis)));
            buffers.addAll(buffers(site, diagnosis));
            links.addAll(links(site));
        }
        return new Status(
                watermark,
                now,
                state,
                membership.self(),
                record.topology().siteName(membership.site()),
                state == Status.State.FRESH ? List.of() : diagnosis.causes(blockers.all()),
                repairs.isEmpty(),
                repairs,
                shortages(blockers),
                progress.generation(),
                record.newest().id() > progress.generation() ? record.newest().id() : null,
                sites,
                nodes,
                buffers,
                links);
    }

    /** A lane that waits only for its receipts refuses batches while T stays fresh, so stuck lanes are listed here too. */
    private List<String> shortages(Blockers blockers) {
        return Stream.concat(
                        lanes.shortages().stream(),
                        blockers.stuckLanes().stream()
                                .map(cause -> cause.name() + " is " + cause.detail() + "; " + cause.remedy()))
                .toList();
    }

    private Status.Node node(String name, String site, long now, Diagnosis diagnosis) {
        Report report = membership.report(name).orElse(null);
        if (report == null || !membership.isAlive(name)) {
            return new Status.Node(name, site, false, List.of(), 0, 0, 0, 0, 0, 0, List.of());
        }
        List<String> roles = Stream.concat(
                        report.lanes().stream().map(lane -> "lane " + diagnosis.laneName(lane.site(), lane.index())),
                        report.slices().stream()
                                .map(slice -> "part " + slice.part().index() + " of generation "
                                        + slice.part().generation()))
                .toList();
        long lagMillis = report.tallies().stream()
                .mapToLong(tally -> now - membership.record().settings().stampOf(tally.applied()))
                .max()
                .orElse(0);
        return new Status.Node(
                name,
                site,
                true,
                roles,
                lagMillis,
                report.memoryBytes(),
                report.memoryBudgetBytes(),
                report.diskFreeBytes(),
                report.clockSkewMillis(),
                report.slices().stream().mapToLong(SliceReport::work).sum(),
                report.scrubbed().stream().map(result -> scrub(result, now)).toList());
    }

    private static Status.Scrub scrub(Scrubber.Result result, long now) {
        Long checked = result.ageSeconds() == Scrubber.Result.NEVER ? null : now - 1_000 * result.ageSeconds();
        return new Status.Scrub(result.name(), checked, result.timesDamaged(), result.problem());
    }

    private List<Status.Buffer> buffers(int site, Diagnosis diagnosis) {
        Settings settings = membership.record().settings();
        return IntStream.range(0, settings.lanesPerSite())
                .boxed()
                .flatMap(index -> membership.lane(site, index).stream())
                .map(lane -> new Status.Buffer(
                        diagnosis.laneName(site, lane.report().index()),
                        lane.node(),
                        lane.report().partner(),
                        settings.stampOf(lane.report().sealed()),
                        lane.report().backlogBytes(),
                        settings.backlogMb() << 20,
                        lane.report().records()))
                .toList();
    }

    private List<Status.Link> links(int from) {
        Topology topology = membership.record().topology();
        List<Report> senders = topology.nodeNames(from).stream()
                .flatMap(node -> membership.report(node).stream())
                .toList();
        return IntStream.range(0, topology.sites().size())
                .filter(to -> to != from)
                .mapToObj(to -> new Status.Link(
                        topology.siteName(from),
                        topology.siteName(to),
                        senders.stream()
                                .mapToLong(report -> report.bytesSentBySite().get(to))
                                .sum(),
                        membership.isLinkUp(from, to),
                        membership.roundTripMillis(from, to),
                        topology.link(from, to).mbitS()))
                .toList();
    }
}
