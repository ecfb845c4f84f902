package dev.tercet.engine;

import dev.tercet.api.Status;
import dev.tercet.membership.ClusterRecord;
import dev.tercet.membership.Membership;
import dev.tercet.membership.Report;
import dev.tercet.membership.SliceReport;
import dev.tercet.membership.TallyReport;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Says what holds T back and what lacks a copy, from one node's picture of the cluster. */
final class Diagnosis {
    static final long FRESH_MILLIS = 3_000;

    private final Membership membership;
    private final ClusterRecord record;
    private final Topology topology;
    private final Generation generation;
    private final long now;
    private final long slack;

    Diagnosis(Membership membership) {
        this.membership = membership;
        this.record = membership.record();
        this.topology = record.topology();
        this.generation = record.generation(membership.progress().generation()).orElse(record.newest());
        this.now = record.settings().epochAt(membership.clock().nowMillis());
        this.slack = record.epochs(FRESH_MILLIS * 2 / 3);
    }

    /** The blockers if there are any, or else the earliest stage that is behind; the later ones only wait for it. */
    List<Status.Cause> causes(List<Status.Cause> blockers) {
        return Stream.<Supplier<List<Status.Cause>>>of(
                        () -> blockers, this::recount, this::lanes, this::linksAndParts, this::quorum)
                .map(Supplier::get)
                .filter(found -> !found.isEmpty())
                .findFirst()
                .orElseThrow();
    }

    List<String> repairs() {
        List<String> repairs = new ArrayList<>();
        for (int site = 0; site < record.sites(); site++) {
            for (int index = 0; index < record.settings().lanesPerSite(); index++) {
                if (!membership
                        .lane(site, index)
                        .filter(lane ->
                                membership.isAlive(lane.node()) && lane.report().redundant())
                        .isPresent()) {
                    repairs.add("lane " + laneName(site, index) + " lacks a second copy");
                }
            }
        }
        for (Part part : generation.allParts()) {
            if (record.isRetired(part.site())) {
                repairs.add(partName(part) + " is being recounted at the other sites");
                continue;
            }
            for (String twin : membership.twins(part)) {
                if (!membership.isAlive(twin)) {
                    String state = membership.isReachable(part.site()) ? "down" : "out of reach";
                    repairs.add(twin + " is " + state + ", and with it a copy of " + partName(part));
                } else if (!isCurrent(part, twin)) {
                    repairs.add(twin + " is catching up on " + partName(part));
                }
            }
        }
        membership.liveReports().stream()
                .filter(report -> membership.isStranded(report.node()))
                .forEach(report ->
                        repairs.add(report.node() + " has lost several of its peers, and works through a relay"));
        for (Report report : membership.liveReports()) {
            report.scrubbed().stream()
                    .filter(result -> result.problem() != null)
                    .forEach(result -> repairs.add(
                            result.name() + " on " + report.node() + " is not verified: " + result.problem()));
        }
        return repairs;
    }

    /** Whether the node's slice and tally of the part have reached T, give or take the usual jitter. */
    boolean isCurrent(Part part, String node) {
        long needed = membership.progress().watermark() - record.epochs(FRESH_MILLIS);
        return membership.slices(part).stream()
                        .anyMatch(twin ->
                                twin.node().equals(node) && twin.report().applied() >= needed)
                && membership.tallies(part).stream()
                        .anyMatch(twin ->
                                twin.node().equals(node) && twin.report().applied() >= needed);
    }

    long sealed(int site) {
        return IntStream.range(0, record.settings().lanesPerSite())
                .mapToLong(index -> membership
                        .lane(site, index)
                        .map(lane -> lane.report().sealed())
                        .orElse(0L))
                .min()
                .orElseThrow();
    }

    long counted(int site) {
        return generation.allParts().stream()
                .filter(part -> part.site() == site)
                .mapToLong(this::counted)
                .min()
                .orElse(0);
    }

    String laneName(int site, int index) {
        return topology.siteName(site) + "/" + index;
    }

    private long counted(Part part) {
        return membership.slices(part).stream()
                .mapToLong(twin -> twin.report().applied())
                .max()
                .orElse(0);
    }

    private String partName(Part part) {
        return "part " + topology.siteName(part.site()) + "/" + part.index();
    }

    private List<Status.Cause> recount() {
        List<Status.Cause> retired = record.retired().stream()
                .filter(site -> generation.parts(site) > 0)
                .map(site ->
                        new Status.Cause("site", topology.siteName(site), "retired; the other sites are recounting"))
                .toList();
        return retired.isEmpty() && record.newest().id() > generation.id() && membership.hasWatermarkStopped()
                ? List.of(new Status.Cause(
                        "recount",
                        "generation " + record.newest().id(),
                        "is catching up, and generation " + generation.id() + " has stopped"))
                : retired;
    }

    private List<Status.Cause> lanes() {
        List<Status.Cause> causes = new ArrayList<>();
        for (int site = 0; site < record.sites(); site++) {
            for (int index = 0; index < record.settings().lanesPerSite(); index++) {
                var lane = membership.lane(site, index);
                if (lane.isPresent() && !membership.isAlive(lane.get().node())) {
                    causes.add(new Status.Cause(
                            "node", lane.get().node(), "down; lane " + laneName(site, index) + " is being taken over"));
                } else if (lane.isEmpty() || lane.get().report().sealed() < now - slack) {
                    causes.add(new Status.Cause("lane", laneName(site, index), "not sealing epochs"));
                }
            }
        }
        return causes;
    }

    private List<Status.Cause> linksAndParts() {
        List<Status.Cause> parts = behind(membership::slices, SliceReport::applied, "slice");
        if (parts.isEmpty()) {
            parts = behind(membership::tallies, TallyReport::applied, "tally");
        }
        return parts.isEmpty()
                ? parts
                : Stream.concat(sickLinks().stream(), parts.stream()).toList();
    }

    private <T> List<Status.Cause> behind(
            Function<Part, List<Membership.From<T>>> twins, ToLongFunction<T> applied, String role) {
        List<Status.Cause> causes = new ArrayList<>();
        for (Part part : generation.allParts()) {
            var best = twins.apply(part).stream()
                    .max(Comparator.comparingLong(twin -> applied.applyAsLong(twin.report())));
            if (best.isEmpty()) {
                membership
                        .twins(part)
                        .forEach(node -> causes.add(
                                new Status.Cause("node", node, "not running the " + role + " of " + partName(part))));
            } else if (applied.applyAsLong(best.get().report()) < now - slack) {
                causes.add(new Status.Cause(
                        "node", best.get().node(), "the " + role + " of " + partName(part) + " is behind"));
            }
        }
        return causes;
    }

    private List<Status.Cause> sickLinks() {
        List<Status.Cause> causes = new ArrayList<>();
        for (int from = 0; from < record.sites(); from++) {
            for (int to = from + 1; to < record.sites(); to++) {
                int roundTripMillis = membership.roundTripMillis(from, to);
                boolean isSick = roundTripMillis < 0 || roundTripMillis > 2 * topology.roundTripMs(from, to) + 200;
                if (isSick && !record.isRetired(from) && !record.isRetired(to)) {
                    String detail =
                            roundTripMillis < 0 ? "down" : "choked: a round trip takes " + roundTripMillis + " ms";
                    causes.add(new Status.Cause("link", topology.siteName(from) + "-" + topology.siteName(to), detail));
                }
            }
        }
        return causes;
    }

    private List<Status.Cause> quorum() {
        return List.of(new Status.Cause("quorum", "registry", "the counts are ready, but T is not being published"));
    }
}
