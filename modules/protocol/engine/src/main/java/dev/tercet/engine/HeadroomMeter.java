package dev.tercet.engine;

import dev.tercet.api.Headroom;
import dev.tercet.api.Headroom.Capacity;
import dev.tercet.api.Headroom.Resource;
import dev.tercet.cluster.From;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Lead;
import dev.tercet.cluster.Report;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.platform.tuning.EngineTuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the cluster's {@link Headroom} from gossip. Each resource's use is taken to grow in step with the rate, and
 * the first to be full sets the capacity. It only informs people, and steers nothing (journal/headroom.md).
 */
final class HeadroomMeter {
    /** At a measured peak, about a tenth of the processors is still idle. */
    private static final double FULL_PROCESSORS = 0.9;

    /** A smaller rise of the processors' use may be noise. */
    private static final double LEAST_RISE = 0.04;

    /** While the leaders could take more than this, fixed costs may be most of what is in use, so there is no estimate. */
    private static final int MOST_GROWTH_OF_AN_ESTIMATE = 5;

    /**
     * Racing twins and small epochs use spare processors, and give them back as the rate rises. So with more room than this,
     * their estimate may be over a third too low.
     */
    private static final double MOST_GROWTH_OF_PROCESSORS = 1.3;

    private record Look(long millis, Map<String, Report> reports) {}

    /** @param growth how many times the present rate would fill it */
    private record Limit(Resource resource, String at, double growth) {}

    /** The least use of the busiest node's processors that has been seen, which shows their cost at any rate. */
    private record Quiet(long millis, double recordsPerS, double load) {}

    private record Effort(Part part, String node, double busy, long ownMillis) {}

    private final EngineTuning tuning;
    private final List<Look> looks = new ArrayList<>();
    private final Supplies disks;
    private final Supplies memories;
    private @Nullable Quiet quiet;

    HeadroomMeter(EngineTuning tuning) {
        this.tuning = tuning;
        this.disks = new Supplies(tuning);
        this.memories = new Supplies(tuning);
    }

    /** @param reports of the live nodes */
    void observe(long nowMillis, List<Report> reports) {
        looks.add(new Look(nowMillis, byNode(reports, report -> report)));
        disks.observe(nowMillis, () -> byNode(reports, report -> report.diskFreeBytes() - tuning.spareDiskBytes));
        memories.observe(nowMillis, () -> byNode(reports, HeadroomMeter::spareMemoryBytes));
        if (looks.removeIf(look -> look.millis < nowMillis - tuning.headroomMillis)) {
            double load = busiestNode().map(Map.Entry::getValue).orElse(1.0);
            if (quiet == null || load < quiet.load || nowMillis - quiet.millis > tuning.trendMillis) {
                quiet = new Quiet(nowMillis, recordsPerS(), load);
            }
        }
    }

    /** While counting has stopped, nodes are idle, which says nothing about what they could take. */
    Headroom withoutCapacity() {
        return new Headroom(Math.round(recordsPerS()), null, disks.firstToEnd(), memories.firstToEnd());
    }

    /** @param isOverloaded then the cluster is at its peak, whatever seems to be left */
    Headroom estimate(Topology topology, boolean isOverloaded) {
        double rate = recordsPerS();
        if (rate < 1) {
            return withoutCapacity();
        }
        Optional<Limit> counting = counting();
        boolean isLight = !isOverloaded
                && counting.filter(limit -> limit.growth <= MOST_GROWTH_OF_AN_ESTIMATE)
                        .isEmpty();
        Capacity capacity = Stream.of(processors(rate).stream(), counting.stream(), links(topology))
                .flatMap(Function.identity())
                .filter(limit -> Double.isFinite(limit.growth))
                .min(Comparator.comparingDouble(Limit::growth))
                .filter(limit -> !isLight || limit.resource == Resource.LINK)
                .map(limit -> {
                    double growth = isOverloaded ? 1 : Math.max(1, limit.growth);
                    int percent = (int) Math.round(100 / growth);
                    return new Capacity(
                            Math.round(rate * growth),
                            percent,
                            limit.resource == Resource.PROCESSORS && growth > MOST_GROWTH_OF_PROCESSORS,
                            limit.resource,
                            limit.at);
                })
                .orElse(null);
        return new Headroom(Math.round(rate), capacity, disks.firstToEnd(), memories.firstToEnd());
    }

    /** A lane's count starts again with each leader. */
    private double recordsPerS() {
        long records = 0;
        for (int at = 1; at < looks.size(); at++) {
            for (Report report : looks.get(at).reports.values()) {
                Report before = looks.get(at - 1).reports.getOrDefault(report.node(), report);
                for (LaneReport lane : report.lanes()) {
                    records += lane.records() - recordsOf(lane, before);
                }
            }
        }
        return records == 0 ? 0 : 1_000.0 * records / millis();
    }

    private static long recordsOf(LaneReport lane, Report before) {
        return before.lanes().stream()
                .filter(old -> old.site() == lane.site() && old.index() == lane.index() && old.term() == lane.term())
                .mapToLong(LaneReport::records)
                .sum();
    }

    private Optional<Limit> processors(double rate) {
        return busiestNode().filter(node -> node.getValue() > 0).map(node -> {
            double load = node.getValue();
            double ofTheRate = quiet != null && quiet.recordsPerS < rate / 2 && quiet.load < load
                    ? (load - quiet.load) * rate / (rate - quiet.recordsPerS)
                    : load;
            double growth = 1 + (FULL_PROCESSORS - load) / Math.clamp(ofTheRate, Math.min(LEAST_RISE, load), load);
            return new Limit(Resource.PROCESSORS, node.getKey(), growth);
        });
    }

    private Optional<Map.Entry<String, Double>> busiestNode() {
        return looks.stream()
                .flatMap(look -> look.reports.values().stream())
                .collect(Collectors.groupingBy(
                        Report::node,
                        LinkedHashMap::new,
                        Collectors.averagingDouble(report -> report.usage().processorPercent() / 100.0)))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue());
    }

    /** T follows each part's fastest leader. A team is busy together, for as long as its hardest worker makes it wait. */
    private Optional<Limit> counting() {
        Map<From<Part>, Lead> first = leads(looks.getFirst());
        Map<From<Part>, Lead> last = leads(looks.getLast());
        looks.forEach(look -> last.keySet().retainAll(leads(look).keySet()));
        Map<Part, Effort> fastest = new LinkedHashMap<>();
        last.forEach((leader, lead) -> {
            Lead before = Objects.requireNonNull(first.get(leader));
            double busy = (double) (lead.busyMillis() - before.busyMillis()) / millis();
            Effort effort = new Effort(leader.report(), leader.node(), busy, lead.ownMillis() - before.ownMillis());
            fastest.merge(effort.part, effort, (one, other) -> one.busy <= other.busy ? one : other);
        });
        return fastest.values().stream()
                .filter(effort -> effort.busy > 0)
                .max(Comparator.comparingDouble(Effort::busy))
                .flatMap(busiest -> fastest.values().stream()
                        .filter(mate -> mate.part.duty() == busiest.part.duty())
                        .max(Comparator.comparingLong(Effort::ownMillis))
                        .map(slowest -> new Limit(Resource.COUNTING, slowest.node, 1 / busiest.busy)));
    }

    private static Map<From<Part>, Lead> leads(Look look) {
        Map<From<Part>, Lead> leads = new LinkedHashMap<>();
        look.reports.forEach((node, report) -> report.graphs().stream()
                .filter(graph -> graph.lead().leads())
                .forEach(graph -> leads.put(new From<>(node, graph.part()), graph.lead())));
        return leads;
    }

    private Stream<Limit> links(Topology topology) {
        int sites = topology.sites().size();
        return IntStream.range(0, sites)
                .boxed()
                .flatMap(from -> IntStream.range(0, sites)
                        .filter(to -> to != from)
                        .mapToObj(to -> {
                            long bytes = topology.nodeNames(from).stream()
                                    .mapToLong(node -> sentBytes(node, to))
                                    .sum();
                            double mbitS = 8.0 * bytes / millis() / 1_000;
                            String name = topology.siteName(from) + " to " + topology.siteName(to);
                            return new Limit(
                                    Resource.LINK, name, topology.link(from, to).mbitS() / mbitS);
                        }));
    }

    private long sentBytes(String node, int to) {
        Report first = looks.getFirst().reports.get(node);
        Report last = looks.getLast().reports.get(node);
        return first == null
                        || last == null
                        || first.boot() != last.boot()
                        || to >= first.bytesSentBySite().size()
                ? 0
                : last.bytesSentBySite().get(to) - first.bytesSentBySite().get(to);
    }

    private long millis() {
        return Math.max(1, looks.getLast().millis - looks.getFirst().millis);
    }

    /** Caches and deltas take whatever is left, and give it back. */
    private static long spareMemoryBytes(Report report) {
        return report.memoryBudgetBytes()
                - report.memoryBytes()
                + report.usage().cacheBytes()
                + report.usage().deltaBytes();
    }

    private static <T> Map<String, T> byNode(List<Report> reports, Function<Report, T> value) {
        return reports.stream().collect(Collectors.toMap(Report::node, value, (one, _) -> one, LinkedHashMap::new));
    }
}
